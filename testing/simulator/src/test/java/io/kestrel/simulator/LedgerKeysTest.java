package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Caller;
import io.kestrel.client.KestrelException;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Writer;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** What an intruder at one ledger can release. */
class LedgerKeysTest {
    private static final String TRADES = "trades-1";

    private final Scenario scenario = new Scenario(3);
    private final long tailId =
            scenario.output(scenario.awaitLeader("bus-1"), TRADES).last().id();
    private int calls;

    @Test
    void anotherLedgersCursorMovesOnlyAsFarAsAMajorityAsks() {
        long startId = register("ledger-1");
        register("ledger-2");
        register("ledger-3");
        scenario.trade(200);
        scenario.waitSeconds(1);

        assertThat(commit("ledger-1", "ledger-1", tailId + 5)).isEqualTo(tailId + 5);
        assertThat(commit("ledger-1", "ledger-3", tailId + 5)).isEqualTo(startId);
        assertThat(commit("ledger-1", "ledger-3", tailId + 5)).isEqualTo(startId);
        assertThat(commit("ledger-2", "ledger-3", tailId + 2)).isEqualTo(tailId + 2);
    }

    @Test
    void theOnlyCursorDoesNotMoveWhereTwoCopiesAreNeeded() {
        long startId = register("ledger-1");
        scenario.trade(200);
        scenario.waitSeconds(1);

        assertThat(commit("ledger-1", "ledger-1", tailId + 5)).isEqualTo(startId);
    }

    @Test
    void aLedgerRetiresNoCursorAndMakesUpNone() {
        register("ledger-1");
        register("ledger-2");
        BusCall.Cursors seen = onBus("ledger-1", new BusCall.Describe(TRADES));

        for (BusCall call : new BusCall[] {
            new BusCall.Retire(TRADES, "ledger-2").after(seen),
            new BusCall.Retire(TRADES, "ledger-1").after(seen),
            new BusCall.Register(TRADES, "ledger-9"),
            new BusCall.Register("results-1", "ledger-1"),
            new BusCall.Register("prices", "ledger-1")
        }) {
            assertThatThrownBy(() -> onBus("ledger-1", call)).hasMessageContaining("only its own cursor");
        }
    }

    @Test
    void norAStreamOfAGroupThatDoesNotExist() {
        assertThatThrownBy(() -> onBus("ledger-1", new BusCall.Register("trades-77", "ledger-1")))
                .hasMessageContaining("no group that publishes trades-77");
    }

    @Test
    void requestsAreReleasedOnlyAsFarAsAMajorityAsks() {
        var record = (OmsReply.RequestRecord) onOms("ledger-1", new OmsCall.GetRequestRecord());

        onOms("ledger-1", new OmsCall.ReleaseRequests(record.end()));
        onOms("ledger-1", new OmsCall.ReleaseRequests(record.end()));
        assertThat(recordedId()).isZero();

        onOms("ledger-2", new OmsCall.ReleaseRequests(new Recorded.Point(record.life(), record.lastId() - 1)));
        assertThat(recordedId()).isEqualTo(record.lastId() - 1);
    }

    private long recordedId() {
        return ((OmsMachine) scenario.awaitLeader("oms-1").machine()).recordedId();
    }

    private long register(String ledger) {
        return cursorAfter(ledger, new BusCall.Register(TRADES, ledger));
    }

    private long commit(String ledger, String cursor, long id) {
        return cursorAfter(ledger, new BusCall.Commit(TRADES, cursor, id));
    }

    private long cursorAfter(String ledger, BusCall call) {
        BusCall.Cursors answer = onBus(ledger, call);
        assertThat(answer.error()).isEmpty();
        return answer.consumers().stream()
                .filter(cursor -> cursor.consumer().equals(call.consumer()))
                .findFirst()
                .orElseThrow()
                .id();
    }

    private BusCall.Cursors onBus(String ledger, BusCall call) {
        return BusCall.Cursors.CODEC.decode(
                send(ledger, "bus-1", call instanceof BusCall.Describe, BusCall.CODEC.encode(call)));
    }

    private OmsReply onOms(String ledger, OmsCall call) {
        return OmsReply.CODEC.decode(send(ledger, "oms-1", call instanceof OmsCall.Query, OmsCall.CODEC.encode(call)));
    }

    private DirectBuffer send(String ledger, String group, boolean query, DirectBuffer body) {
        var answer = new CompletableFuture<DirectBuffer>();
        var key = new Key(new Identity(Scope.LEDGER, ledger, 1), "");
        scenario.world
                .addHost("caller-" + ++calls, (platform, disk, scratchpad) -> {
                    var caller = new Caller(platform, scenario.group(group).members(), key);
                    caller.call(query, body, new Caller.Answer() {
                        @Override
                        public void onReply(DirectBuffer reply) {
                            answer.complete(Writer.copyOf(reply));
                        }

                        @Override
                        public void onRejected(String cause) {
                            answer.completeExceptionally(new KestrelException(cause));
                        }
                    });
                    platform.add(nowNs -> {
                        caller.poll(nowNs);
                        return false;
                    });
                })
                .start();
        return scenario.await(answer);
    }
}
