package io.kestrel.oms.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.TestOms;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.DatedKey;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.OmsChange.Transfer;
import io.kestrel.protocol.OmsReply;
import io.kestrel.testkit.KnownBug;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From the fifth rules on, only a time inside a transfer's key lets it pass a crowded filter. */
class DatedKeysTest {
    private static final int ROOM_BYTES = 64_000;
    private static final int KEYS = ROOM_BYTES / 5 / TransferKeys.ROW_BYTES;
    private static final OmsReply DONE = new OmsReply.Done(false);

    private final TestOms oms = Exchange.underRules(4, 1, 1, 1).groupOf(1);

    @BeforeEach
    void leaveLittleRoom() {
        oms.apply(new OmsChange.SetCapacity(Capacity.RECORD_BYTES, ROOM_BYTES, false));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aKeyInACrowdedFilterIsNotPaidAgainUnderALaterTimeOfIssue(int firstRules) {
        oms.startRules(firstRules);
        for (int at = 0; at < 20 * KEYS; at++) {
            oms.apply(deposit("key " + at, ++oms.timeMs));
        }
        oms.startRules(5);

        for (int at = 0; at < 20 * KEYS; at++) {
            assertThat(oms.change(deposit("key " + at, oms.timeMs))).isNotEqualTo(DONE);
        }
    }

    @Test
    void datedKeysGoOnBesideAFloodOfPlainOnes() {
        oms.startRules(5);
        for (int at = 0; at < 15_000; at++) {
            oms.change(deposit("no time " + at, 0));
            assertThat(oms.change(dated("key " + at, ++oms.timeMs))).isEqualTo(DONE);
        }
    }

    @Test
    void datedKeysGoOnBesideThoseOfAFastClock() {
        assertThat(repliesBesideAFastClock(200)).containsOnly(DONE);
    }

    @Test
    void datedKeysGoOnThoughAFastClockFillsTheWholeTable() {
        Set<OmsReply> replies = repliesBesideAFastClock(1);
        KnownBug.expectFailure(
                "O7", "may have been used long ago", () -> assertThat(replies).containsOnly(DONE));
    }

    @Test
    void aKeyThatWasRefusedAsFromTheFutureStaysRefusedWhenItsTimeComes() {
        oms.startRules(5);
        for (int at = 0; at < 60_000; at++) {
            oms.apply(dated("key " + at, ++oms.timeMs));
        }
        long futureMs = oms.timeMs + 2 * TransferKeys.SKEW_MS;
        for (long timeMs : new long[] {oms.timeMs, futureMs}) {
            oms.timeMs = timeMs;
            for (int at = 0; at < 2 * KEYS; at++) {
                assertThat(oms.change(dated("early " + at, futureMs))).isInstanceOf(OmsReply.Failed.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noCopyIsPaidWhateverTheClocksDo(long seed) {
        oms.startRules(5);
        Random random = new Random(seed);
        List<String> sent = new ArrayList<>();
        oms.timeMs = 1_800_000_000_000L;
        for (int at = 0; at < 20_000; at++) {
            oms.timeMs += random.nextInt(1_000) == 0 ? random.nextLong(-500_000, 500_000) : random.nextInt(500);
            Transfer first = random.nextInt(4) == 0
                    ? deposit("plain " + at, oms.timeMs)
                    : dated("key " + at, oms.timeMs + random.nextLong(-90_000, 90_000));
            oms.change(first);
            sent.add(first.key());
            assertThat(oms.change(deposit(sent.get(random.nextInt(sent.size())), oms.timeMs)))
                    .isNotEqualTo(DONE);
        }
    }

    private Set<OmsReply> repliesBesideAFastClock(int oneIn) {
        oms.startRules(5);
        Set<OmsReply> replies = new HashSet<>();
        for (int at = 0; at < 30_000; at++) {
            if (at % oneIn == 0) {
                oms.change(dated("fast " + at, oms.timeMs + TransferKeys.SKEW_MS));
            }
            replies.add(oms.change(dated("key " + at, ++oms.timeMs)));
        }
        return replies;
    }

    private static Transfer dated(String reference, long timeMs) {
        return deposit(DatedKey.of(Instant.ofEpochMilli(timeMs), reference), timeMs);
    }

    private static Transfer deposit(String key, long issuedMs) {
        return new Transfer(key, List.of(new Movement(1, 0, 1)), issuedMs);
    }
}
