package io.kestrel.simulator.exchange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.buffer.Buffers;
import io.kestrel.stream.buffer.Cursor;
import io.kestrel.stream.buffer.MessageBuffer;
import io.kestrel.stream.serve.ReportSorter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The report with ID i is for account i % {@link #ACCOUNTS}, and each gateway wants one account. */
class ReportSorterTest {
    private static final int ACCOUNTS = 20;
    private static final int REPORTS = 400_000;

    private final World world = new World(1);
    private final List<MessageBuffer> started = new ArrayList<>();

    /** Where each block that was sorted ended. */
    private final Set<Long> blockEnds = new HashSet<>();

    @Test
    void gatewaysThatArriveTogetherFromDifferentPlacesShareOnePass() {
        MessageBuffer buffer = newBuffer();
        append(buffer, REPORTS);
        ReportSorter sorter = new ReportSorter(buffer, 0);
        List<Taker> takers = new ArrayList<>();
        for (int account = 0; account < ACCOUNTS; account++) {
            Taker taker = new Taker(buffer, account * 7_919L);
            takers.add(taker);
            sorter.open(
                    new NodeMessage.SubscribeAccounts(1, "reports-1", taker.afterId, List.of(account)), taker::take);
        }
        while (sorter.poll(0)) {}

        for (int account = 0; account < ACCOUNTS; account++) {
            int own = account;
            Taker taker = takers.get(account);
            assertThat(taker.ids)
                    .isEqualTo(LongStream.rangeClosed(taker.afterId + 1, REPORTS)
                            .filter(id -> id % ACCOUNTS == own)
                            .boxed()
                            .toList());
            assertThat(taker.position).isEqualTo(buffer.last());
        }
        // The stream is 2 MB, so one pass sorts 16 blocks.
        assertThat(blockEnds).hasSizeLessThan(20);
    }

    @Test
    void reportsThatWaitForTheRationSayUntilWhen() {
        MessageBuffer buffer = newBuffer();
        ReportSorter sorter = new ReportSorter(buffer, 0);
        Taker taker = new Taker(buffer, 0);
        sorter.open(new NodeMessage.SubscribeAccounts(1, "reports-1", 0, List.of(1)), taker::take);
        append(buffer, ACCOUNTS);
        sorter.poll(0);
        sorter.poll(0);
        assertThat(sorter.isHoldingBack()).isFalse();

        append(buffer, ACCOUNTS);
        sorter.poll(0);
        assertThat(sorter.isHoldingBack()).isTrue();
        assertThat(taker.ids).hasSize(1);

        sorter.poll(sorter.nextSendNs());
        assertThat(sorter.isHoldingBack()).isFalse();
        assertThat(taker.ids).hasSize(2);
    }

    @Test
    void anAccountsReportsFollowItToANewFeedWhileItsClosedOneIsClearedAway() {
        MessageBuffer buffer = newBuffer();
        ReportSorter sorter = new ReportSorter(buffer, 0);
        var request = new NodeMessage.SubscribeAccounts(
                1, "reports-1", 0, IntStream.range(0, 1_000).boxed().toList());
        Taker left = new Taker(buffer, 0);
        var closing = sorter.open(request, left::take);
        append(buffer, ACCOUNTS);
        for (int turn = 0; turn < 3; turn++) {
            sorter.poll(turn * World.MILLIS);
        }

        closing.close();
        closing.close();
        Taker taker = new Taker(buffer, ACCOUNTS);
        sorter.open(new NodeMessage.SubscribeAccounts(2, "reports-1", ACCOUNTS, List.of(0)), taker::take);
        for (int turn = 3; turn < 33; turn++) {
            append(buffer, ACCOUNTS);
            sorter.poll(turn * World.MILLIS);
        }

        assertThat(left.ids).hasSize(ACCOUNTS);
        assertThat(taker.ids)
                .isEqualTo(LongStream.rangeClosed(2, 31)
                        .mapToObj(i -> i * ACCOUNTS)
                        .toList());
    }

    private MessageBuffer newBuffer() {
        world.addHost(
                        "member",
                        (platform, disk, scratchpad) ->
                                started.add(new Buffers(platform, disk, "test", 1 << 20, 16 << 20).named("reports-1")))
                .start();
        world.runFor(World.SECONDS);
        return started.get(0);
    }

    private static void append(MessageBuffer buffer, int reports) {
        for (int i = 0; i < reports; i++) {
            long id = buffer.lastId() + 1;
            Writer report = new Writer();
            report.beginMessage().varint(id % ACCOUNTS).varint(id).endMessage();
            Block block = Block.of(buffer.last(), 1, report.view());
            buffer.append(block);
            buffer.release(block.last());
        }
    }

    private final class Taker {
        final long afterId;
        final List<Long> ids = new ArrayList<>();
        Position position;

        Taker(MessageBuffer buffer, long afterId) {
            this.afterId = afterId;
            position = requireNonNull(new Cursor(buffer, afterId).position());
        }

        void take(NodeMessage message) {
            Excerpt excerpt = ((NodeMessage.Picked) message).excerpt();
            assertThat(excerpt.after()).isEqualTo(position);
            position = excerpt.last();
            blockEnds.add(position.id());
            Reader picked = new Reader().wrap(excerpt.messages());
            Reader report = new Reader();
            for (long id = excerpt.after().id(); picked.remaining() > 0; ) {
                id += picked.varint();
                picked.nextMessage(report);
                assertThat(List.of(report.varint(), report.varint())).containsExactly(id % ACCOUNTS, id);
                ids.add(id);
            }
        }
    }
}
