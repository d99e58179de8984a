package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.stream.MemoryOutbox;
import io.kestrel.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** A restore gives a group that is younger than the backup no state, and the term of another. */
class YoungGroupTest {
    private static final long TIME_MS = 1_800_000_000_000L;

    @Test
    void aBorrowedEraIsNoForcedAdmission() {
        OmsMachine young = new OmsMachine(2, stream -> new MemoryOutbox());
        young.startGeneration(2);
        young.startRules(young.rules().known(), TIME_MS);
        young.startEra(TIME_MS / 1_000, TIME_MS);

        var trail = (OmsReply.AuditTrail)
                OmsReply.CODEC.decode(young.onQuery(OmsCall.CODEC.encode(new OmsCall.GetAuditTrail(0))));

        KnownBug.expectFailure("R27", () -> assertThat(trail.toString()).doesNotContain("force-admission"));
    }
}
