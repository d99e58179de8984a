package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Generations;
import io.kestrel.stream.Bookmarks;
import org.junit.jupiter.api.Test;

class BookmarksTest {
    private final Bookmarks log = new Bookmarks();

    @Test
    void fencesAreMissedWhicheverCopyOfTheTopicIsPutBack() {
        assertThat(place(150, 170)).isZero();
        assertThat(place(100, 104)).isEqualTo(16);
        assertThat(place(100, 120)).isZero();

        assertThat(place(130, 136)).isEqualTo(14);
    }

    @Test
    void skippedIdsAreNotMadeUpFor() {
        assertThat(place(150, 170)).isZero();
        assertThat(log.place(new Bookmarks.Mark("", 500, 175), true)).isZero();
        assertThat(place(600, 277)).isZero();
        assertThat(place(Generations.start(2) + 10, 291)).isZero();
    }

    @Test
    void aFenceThatWasReservedIsMadeUpForUnlessItIsFound() {
        assertThat(place(100, 102)).isZero();
        log.reserve("", 2);
        assertThat(place(150, 154)).isZero();
        log.reserve("", 2);
        log.reserve("", 2);

        assertThat(place(150, 156)).isEqualTo(2);
    }

    private long place(long id, long offset) {
        return log.place(new Bookmarks.Mark("", id, offset), false);
    }
}
