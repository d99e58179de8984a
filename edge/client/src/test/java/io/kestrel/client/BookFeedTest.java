package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class BookFeedTest implements BookFeed.Listener {
    private static final int CHANGES = 20_000;

    private final ScriptedGroup group = new ScriptedGroup();
    private final BookFeed feed = new BookFeed(group, 1, ScriptedGroup.MEMBERS, ScriptedGroup.KEY);
    private final List<Long> prices = new ArrayList<>();

    @Override
    public void onSnapshot(Book book) {}

    @Override
    public void onChange(long streamId, BookChange change) {
        prices.add(change.price);
    }

    @Override
    public void onGap(String cause) {
        throw new AssertionError(cause);
    }

    @Test
    void aLargeDeliveryIsPassedOnOverManyTurns() {
        ScriptedGroup.Node stream = followEmptyBook();
        Writer out = new Writer();
        BookChange change = new BookChange();
        change.instrument = 1;
        change.lots = 1;
        for (change.price = 1; change.price <= CHANGES; change.price++) {
            change.write(out.beginMessage());
            out.endMessage();
        }
        stream.say(new NodeMessage.Messages(1, Block.of(Position.START, CHANGES, out.view())));

        int before = 0;
        do {
            assertThat(prices.size() - before).isBetween(1, 2_048);
            before = prices.size();
        } while (feed.poll(0));
        assertThat(prices).isEqualTo(LongStream.rangeClosed(1, CHANGES).boxed().toList());
    }

    /** Returns the link of the feed's subscription. */
    private ScriptedGroup.Node followEmptyBook() {
        feed.follow(1, this);
        feed.poll(0);
        List<ScriptedGroup.Node> links = group.dialled();
        // The caller's links to the three members, and then the subscription's.
        ScriptedGroup.Node calls = group.elect(links.get(0));
        ScriptedGroup.Node stream = group.elect(links.get(3));
        DirectBuffer empty = BookCall.Page.CODEC.encode(new BookCall.Page(0, List.of(), false));
        for (var heard = calls.heard(); !heard.isEmpty(); heard = calls.heard()) {
            heard.forEach(call -> calls.say(new NodeMessage.Reply(((NodeMessage.Call) call).call(), empty)));
        }
        return stream;
    }
}
