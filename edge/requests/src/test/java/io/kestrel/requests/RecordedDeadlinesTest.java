package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Release;
import io.kestrel.protocol.Request;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordedDeadlinesTest {
    @Test
    void eachIsCountedFromItsRequestsTimeWhateverTheTickShows(@TempDir Path folder) {
        var venue = new TestVenue(1, Release.RULES);
        long number = 0;
        for (long tickMs : new long[] {0, venue.timeMs, venue.timeMs + (1L << 35), 0}) {
            venue.tickMs = tickMs;
            Request order = new Request();
            order.account = 1;
            order.number = ++number;
            order.instrument = 1;
            order.price = 90;
            order.quantity = 1;
            order.deadlineMs = Math.max(venue.timeMs, tickMs) + 1_000 * number;
            venue.sendAsItIs(order);
        }
        long sentMs = venue.timeMs;
        venue.drain();

        assertThat(new TestCopy(venue, folder, TestVenue.groupOf(1)).catchUp().rows(1, PartTable.REQUESTS))
                .map(row -> List.of(RequestTable.TIME.of(row), RequestTable.DEADLINE_AFTER_MS.of(row)))
                .containsExactly(
                        List.of(sentMs, 1_000L),
                        List.of(sentMs, 2_000L),
                        List.of(sentMs, 3_000L),
                        List.of(sentMs, 4_000L));
    }
}
