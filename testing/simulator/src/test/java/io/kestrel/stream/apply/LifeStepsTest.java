package io.kestrel.stream.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.OmsMachine;
import io.kestrel.oms.output.Opening;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.stream.LogCommand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LifeStepsTest {
    private static final Identity ADMIN = new Identity(Scope.ADMIN, "alice", 1);
    private static final Identity LEAKED = new Identity(Scope.READ, "leaked", 1);
    private static final List<LogCommand> STEPS = List.of(
            new LogCommand.MarkDateGuessed(),
            new LogCommand.StartEra(1_800_000_000),
            new LogCommand.Revoke(ADMIN, LEAKED),
            revocationOf(LEAKED));

    @Test
    void stepsWaitForAnOpeningThatPausesAndDoWhatTheyWouldAlone() {
        Interpreter alone = withALongOpening();
        for (LogCommand step : STEPS) {
            alone.apply(2, 2, step, applied -> {});
            finish(alone, new ArrayList<>());
        }
        Interpreter together = withALongOpening();
        List<Applied> done = new ArrayList<>();

        together.apply(2, 2, LogCommand.StartLife.of(STEPS), done::add);

        assertThat(together.machine.isPaused()).isTrue();
        assertThat(done).hasSize(2);
        finish(together, done);
        assertThat(done).hasSameSizeAs(STEPS);
        assertThat(together.positions()).isEqualTo(alone.positions());
        assertThat(together.digest()).isEqualTo(alone.digest());
    }

    private static Interpreter withALongOpening() {
        Interpreter oms = new Interpreter(outboxes -> new OmsMachine(1, outboxes));
        oms.apply(1, 1, new LogCommand.StartRules(OmsMachine.RULES_VERSION));
        finish(oms, new ArrayList<>());
        for (int serial = 1; serial <= Opening.SLICE_ROWS; serial++) {
            oms.apply(1, 1, revocationOf(new Identity(Scope.READ, "old", serial)));
        }
        return oms;
    }

    private static LogCommand revocationOf(Identity key) {
        return new LogCommand.Call(OmsCall.CODEC.encode(new OmsCall.Admin(ADMIN, new OmsChange.Revoke(key))));
    }

    private static void finish(Interpreter state, List<Applied> done) {
        while (state.machine.isPaused()) {
            state.resume(done::add);
        }
    }
}
