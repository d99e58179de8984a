package io.kestrel.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.stream.Positions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Each result is a trade whose maker is in the first group, and whose taker is in the second. */
class GroupEndsTest {
    @Test
    void itWaitsForTheTakersGroupToSettleWhatTheMakersHas() {
        var taken = new AtomicLong();
        var ends = new GroupEnds(group -> settled(group == 1 ? 3 : taken.getAndIncrement()), Duration.ofMinutes(1));

        assertThat(ends.await(List.of(1), List.of(1, 2)).writtenId("trades-2")).isEqualTo(3);
    }

    @Test
    void aTakersGroupThatStaysBehindHasNoKnownEnd() {
        var ends =
                new GroupEnds(group -> settled(group == 1 ? 3 : 2), Duration.ZERO).await(List.of(1, 2), List.of(1, 2));

        assertThat(ends.writtenId("trades-1")).isZero();
        assertThatThrownBy(() -> ends.writtenId("trades-2")).hasMessageContaining("oms-2 is behind");
    }

    @Test
    void onlyTheStatusAfterAnAnsweredQueryCounts() {
        var deposed = new GroupEnds.Replica<>(
                () -> completedFuture("leader, at 20"), () -> CompletableFuture.failedFuture(new TimeoutException()));
        var follower = new GroupEnds.Replica<>(() -> completedFuture("follower, at 20"), CompletableFuture::new);
        var applied = new AtomicLong(20);
        var elected = new GroupEnds.Replica<>(
                () -> completedFuture("leader, at " + applied), () -> completedFuture(applied.incrementAndGet()));
        Predicate<String> leads = status -> status.startsWith("leader");

        assertThat(GroupEnds.confirmedLeader(List.of(deposed, follower), leads)).isEmpty();
        assertThat(GroupEnds.confirmedLeader(List.of(deposed, follower, elected), leads))
                .contains("leader, at 21");
    }

    private static Optional<Positions> settled(long resultId) {
        var end = new Position(resultId, 0);
        return Optional.of(new Positions(
                List.of(new NodeStatus.Input("results-1", end, new Epoch("", 0, 0), 0)),
                List.of(new Positions.Output("trades-2", Position.START, end)),
                List.of(),
                0));
    }
}
