package io.kestrel.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeatsTest {
    @Test
    void aFullPortTakesSeatsFromTheLargestHostUntilHostsAreEven() {
        Seats seats = new Seats(5);
        List<Seats.Seat> ousted = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            Seats.Seat[] seat = new Seats.Seat[1];
            seat[0] = requireNonNull(seats.take("greedy", () -> ousted.add(seat[0])));
        }

        assertThat(seats.take("greedy", () -> {})).isNull();
        assertThat(seats.take("other", () -> {})).isNotNull();
        Seats.Seat second = requireNonNull(seats.take("other", () -> {}));
        assertThat(seats.take("other", () -> {})).isNull();
        assertThat(ousted).hasSize(2);

        ousted.forEach(Seats.Seat::leave);
        assertThat(seats.taken()).isEqualTo(5);
        second.leave();
        assertThat(seats.take("greedy", () -> {})).isNotNull();
    }
}
