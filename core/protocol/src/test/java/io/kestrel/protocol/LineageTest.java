package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.Lineage.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineageTest {
    private final Lineage founded = Lineage.foundedBy(7).withReign(new Mark(1, 1));
    private final Lineage changed = founded.withChange(new Mark(1, 2));

    @Test
    void aCommittedChangeRulesOutWhateverLacksItUntilAnAdmissionIsForced() {
        assertThat(changed.outdates(founded, 900)).isTrue();
        assertThat(changed.outdates(founded.withChange(new Mark(1, 3)), 1)).isTrue();
        assertThat(changed.outdates(founded, Eras.firstTerm(1))).isFalse();
        assertThat(changed.outdates(Lineage.foundedBy(8), 1)).isFalse();
    }

    @Test
    void itRulesOutNoSuccessorHoweverFarAhead() {
        Lineage later = changed;
        for (int id = 10; id < 100; id++) {
            assertThat(changed.outdates(later, 1)).isFalse();
            assertThat(founded.outdates(later, 1)).isFalse();
            assertThat(later.covers(changed)).isTrue();
            later = later.withChange(new Mark(1, id));
            assertThat(later.outdates(changed, 1)).isTrue();
        }
        assertThat(later.changes()).hasSize(32);
    }

    @Test
    void anUncommittedChangeProvesOnlyTheOneBeforeAndOnlyInItsOwnEra() {
        long forcedTerm = Eras.firstTerm(1);
        Lineage proof = changed.withChange(new Mark(1, 3))
                .withReign(new Mark(forcedTerm, 4))
                .settled();

        assertThat(proof.outdates(founded, 2)).isTrue();
        assertThat(proof.outdates(changed, 2)).isFalse();
        assertThat(proof.outdates(founded, forcedTerm + 1)).isFalse();
    }

    @Test
    void aChangeThatAnElectionMadeProvesNothing() {
        Mark reign = new Mark(2, 3);

        assertThat(changed.withReign(reign).withChange(reign).settled()).isEqualTo(Lineage.NONE);
    }

    @Test
    void aLeaderThatAForcedAdmissionGaveUpIsNoFork() {
        Lineage other = founded.withReign(new Mark(2, 9));
        Lineage forced = changed.withReign(new Mark(Eras.firstTerm(1), 3));

        assertThat(changed.disowns(other)).isTrue();
        assertThat(forced.continues(other)).isFalse();
        assertThat(forced.disowns(other)).isFalse();
    }

    @Test
    void aCountWithoutItsMarksIsRefused() {
        assertThatThrownBy(() -> new Lineage(7, 2, List.of(), List.of())).hasMessage("a lineage of 2 changes names 0");
    }
}
