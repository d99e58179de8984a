package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Epoch;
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

    @Test
    void eachNewLifeLeapsOnceBeyondWhatItKnowsToBeLostEvenIfItsLeaderIsInterrupted() {
        long forced = Epoch.FIRST_LIFE + 1;
        assertThat(place(100, 110)).isZero();
        assertThat(log.place(new Bookmarks.Mark("", 100, 110, Epoch.FIRST_LIFE), false))
                .isZero();

        assertThat(log.place(new Bookmarks.Mark("", 100, 104, forced), false)).isEqualTo(4102);
        log.reserve("", 2);
        assertThat(log.place(new Bookmarks.Mark("", 100, 2106, forced), false)).isEqualTo(2102);
        assertThat(log.place(new Bookmarks.Mark("", 100, 4208, forced), false)).isZero();

        assertThat(log.place(new Bookmarks.Mark("", 100, 4208, 2 * Epoch.FIRST_LIFE), false))
                .isEqualTo(4096);
    }

    private long place(long id, long offset) {
        return log.place(new Bookmarks.Mark("", id, offset), false);
    }
}
