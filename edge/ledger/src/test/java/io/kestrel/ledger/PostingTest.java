package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.database.Mender;
import io.kestrel.ledger.database.Poster;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.record.Copies;
import io.kestrel.platform.Address;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostingTest {
    private static final String STREAM = "trades-1";

    @TempDir
    Path folder;

    @Test
    void aServerWhoseEveryAnswerTakesOverTwoSecondsIsStillACopy() throws Exception {
        assertThat(copyAfterARoundTripOf(Duration.ZERO, posting -> posting.copy("ledger-1")))
                .isPresent();

        Duration slow = Duration.ofMillis(2_500);
        assertThat(copyAfterARoundTripOf(slow, posting -> posting.copy("ledger-1")))
                .isEmpty();
        assertThat(copyAfterARoundTripOf(slow, Posting::lateCopy)).isPresent();
        assertThat(copyAfterARoundTripOf(Duration.ofNanos(LateCopies.OLDEST_NS), Posting::lateCopy))
                .isEmpty();
    }

    @Test
    void aLateCopyCountsOnlyForWhatItHeldTogetherWithTheOthers() {
        assertThat(safeIdAfter(LateCopies.OLDEST_NS, "server", 50)).isEqualTo(31);
        assertThat(safeIdAfter(LateCopies.OLDEST_NS - 1, "server", 50))
                .as("too soon")
                .isZero();
        assertThat(safeIdAfter(LateCopies.OLDEST_NS, "server", 7))
                .as("gone back")
                .isEqualTo(7);
        assertThat(safeIdAfter(LateCopies.OLDEST_NS, "restarted", 50)).isZero();
    }

    private static long safeIdAfter(long laterNs, String server, long lastId) {
        var late = new LateCopies(STREAM);
        assertThat(late.heldTogether(besideAFile("server", 31), 0, 0)).isEmpty();
        return TrimRelease.safeId(late.heldTogether(besideAFile(server, lastId), laterNs, laterNs), 2);
    }

    private static List<PostedExtents> besideAFile(String server, long lastId) {
        return List.of(new PostedExtents(
                List.of(new PostedExtents.Copy(STREAM, "file", 99)),
                List.of(),
                List.of(new PostedExtents.Copy(STREAM, server, lastId))));
    }

    private Optional<PostedExtents.Copy> copyAfterARoundTripOf(
            Duration trip, Function<Posting, Optional<PostedExtents.Copy>> kind) throws Exception {
        var node = new NodeConfig("ledger-1", NodeConfig.LEDGER, new Address("127.0.0.1", 1), folder);
        var keys = new Keys(Keys.newClusterSecret());
        try (EventLoop loop = EventLoop.server(node.name(), keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
                var tables = new Tables(Database.of(node), "cluster")) {
            var mender = new Mender(tables, new Copies(List.of()), STREAM);
            var posting =
                    new Posting(loop, STREAM, mender, new TrimRelease(new GeneratedBus(0, 0), STREAM, node.name()));
            var cursor = GeneratedBus.positionOf(31);
            return loop.call(() -> {
                long seenNs = loop.nanoTime() - trip.toNanos();
                posting.onProgress(new Poster.Progress(cursor, true, "server", seenNs, "", ""), OptionalLong.of(0));
                return kind.apply(posting);
            });
        }
    }
}
