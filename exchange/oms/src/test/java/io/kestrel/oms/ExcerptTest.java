package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three groups trade on one book, and each is given only its own results. */
class ExcerptTest {
    private static final String RESULTS = "results-1";

    private final Exchange exchange = new Exchange(3, 1, 3);
    private final long[] lastNumbers = new long[4];

    @BeforeEach
    void fundAndLogIn() {
        for (int account = 1; account <= 3; account++) {
            int id = account;
            TestOms oms = exchange.groupOf(account);
            oms.apply(new OmsChange.Transfer(
                    "funds", List.of(new OmsChange.Movement(id, 0, 1_000), new OmsChange.Movement(id, 1, 1_000))));
            oms.submit(batch -> Submission.login(batch, id, 1L << 24, 1, 1, Submission.TAKE_OVER));
        }
    }

    @Test
    void resultsNameNoGroupUntilASecondIsHeardFrom() {
        order(1, true, TimeInForce.IOC);
        order(2, true, TimeInForce.IOC);
        order(1, true, TimeInForce.IOC);
        assertThat(decode(exchange.output(RESULTS).all()))
                .extracting(result -> result.to.group)
                .containsExactly(0, 2, 1);
        exchange.drain();
    }

    @Test
    void aFillGoesToBothItsGroupsAndNoOther() {
        order(2, false, TimeInForce.GTC);
        order(3, true, TimeInForce.IOC);
        assertThat(List.of(1, 2, 3))
                .map(group -> excerptFor(group).lastPickedId())
                .containsExactly(0L, 1L, 1L);
        exchange.drain();
        assertThat(exchange.groupOf(2).trades()).isEmpty();
        assertThat(exchange.groupOf(3).trades())
                .singleElement()
                .satisfies(trade -> assertThat(trade.resultId).isEqualTo(1));
    }

    @Test
    void aMakersFillWaitsForTheMakersOwnReceiptOnly() {
        order(2, false, TimeInForce.GTC);
        order(3, true, TimeInForce.IOC);
        TestOms maker = exchange.groupOf(2);
        assertThat(maker.offer(RESULTS, excerptFor(2))).isEqualTo(NodeMessage.Refusal.NOT_WANTED);
        exchange.deliver(Streams.receipts(1, 2), maker, 1);
        assertThat(maker.offer(RESULTS, excerptFor(2))).isNull();
    }

    @Test
    void anExcerptThatLacksAnyResultIsRefusedAndChangesNothing() {
        for (int account : new int[] {2, 3, 2, 3, 3, 2}) {
            order(account, true, TimeInForce.IOC);
        }
        TestOms oms = exchange.groupOf(2);
        exchange.deliver(Streams.receipts(1, 2), oms, 10);
        Excerpt whole = excerptFor(2);
        long digest = oms.machine.digest();
        for (int dropped = 0; dropped < 3; dropped++) {
            assertThat(oms.offer(RESULTS, without(whole, dropped))).isEqualTo(NodeMessage.Refusal.INCOMPLETE);
        }
        assertThat(oms.machine.digest()).isEqualTo(digest);
        assertThat(oms.offer(RESULTS, whole)).isNull();
    }

    @Test
    void aRangeWronglySaidToBeEmptyIsFoundOutByTheNextResult() {
        order(2, true, TimeInForce.IOC);
        order(2, true, TimeInForce.IOC);
        TestOms oms = exchange.groupOf(2);
        exchange.deliver(Streams.receipts(1, 2), oms, 10);
        TestStream results = exchange.output(RESULTS);
        assertThat(oms.offer(RESULTS, Excerpt.of(results.block(0, 1), 3, new Writer())))
                .isNull();
        assertThat(oms.offer(RESULTS, Excerpt.of(results.block(1, 2), 2, new Writer())))
                .isEqualTo(NodeMessage.Refusal.INCOMPLETE);
    }

    @Test
    void aGroupMayPassOverResultsOnlyUntilItsFirstOrder() {
        TestOms oms = exchange.groupOf(2);
        assertThat(oms.machine.mayPassOver(RESULTS)).isTrue();
        order(2, true, TimeInForce.GTC);
        assertThat(oms.machine.mayPassOver(RESULTS)).isFalse();
        exchange.drain();
        assertThat(oms.machine.mayPassOver(RESULTS)).isFalse();
    }

    private void order(int account, boolean buy, TimeInForce tif) {
        Request request = new Request();
        request.account = account;
        request.number = ++lastNumbers[account];
        request.instrument = 1;
        request.buy = buy;
        request.tif = tif;
        request.price = 10;
        request.quantity = 1;
        TestOms oms = exchange.groupOf(account);
        oms.submit(batch -> Submission.request(batch, 1, request));
        assertThat(exchange.match(oms, 1, 1)).isEqualTo(1);
    }

    private Excerpt excerptFor(int group) {
        return Excerpt.of(exchange.output(RESULTS).all(), group, new Writer());
    }

    private static List<Result> decode(Block block) {
        return TestStream.decode(block, in -> new Result().read(in));
    }

    private static Excerpt without(Excerpt whole, int index) {
        List<Result> kept = new ArrayList<>(decode(new Block(whole.after(), whole.last(), whole.messages())));
        kept.remove(index);
        Writer out = new Writer();
        for (Result result : kept) {
            result.write(out.beginMessage());
            out.endMessage();
        }
        return new Excerpt(
                whole.after(), whole.last(), whole.lastPickedId(), Checksum.extend(0, out.view()), out.view());
    }
}
