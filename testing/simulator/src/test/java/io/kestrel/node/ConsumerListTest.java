package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.bus.BusMachine;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.OmsCall.NamedConsumer;
import io.kestrel.stream.MemoryOutbox;
import io.kestrel.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** During an upgrade, a leader of an earlier release changes the consumers and not their copy. */
class ConsumerListTest {
    private static final String STREAM = "trades-1";

    private final MemoryOutbox trades = new MemoryOutbox();
    private final BusMachine bus = new BusMachine(name -> trades);

    @Test
    void anOutdatedCopyGivesNoCursorToTheNextHolderOfAName() {
        List<NamedConsumer> copy = copyFromBeforeARetirement();
        apply(new BusCall.Register(STREAM, "risk"));
        bus.startRules(BusCall.Recall.RULES, 0);

        ConsumerList.missedBy(bus, copy).forEach(this::apply);

        assertThat(NewBus.cursorsOf(bus, STREAM)).containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void anOutdatedCopyUndoesNoRetirement() {
        List<NamedConsumer> copy = copyFromBeforeARetirement();

        List<BusCall> missed = ConsumerList.missedBy(bus, copy);

        KnownBug.expectFailure("R32", () -> assertThat(missed).isEmpty());
    }

    private List<NamedConsumer> copyFromBeforeARetirement() {
        bus.startRules(2, 0);
        apply(new BusCall.Register(STREAM, "risk"));
        trades.begin().u8(1);
        trades.end();
        apply(new BusCall.Commit(STREAM, "risk", 1));
        assertThat(NewBus.cursorsOf(bus, STREAM)).containsExactly(new BusCall.Cursor("risk", 1));
        List<NamedConsumer> copy = ConsumerList.of(bus);
        apply(new BusCall.Retire(STREAM, "risk"));
        return copy;
    }

    private void apply(BusCall call) {
        assertThat(BusCall.Cursors.CODEC
                        .decode(bus.onCommand(BusCall.CODEC.encode(call), 0))
                        .error())
                .isEmpty();
    }
}
