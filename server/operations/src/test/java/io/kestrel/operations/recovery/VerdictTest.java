package io.kestrel.operations.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.folder.StoppedFolder;
import io.kestrel.replication.folder.StoppedFolder.Standing;
import io.kestrel.requests.Reach;
import io.kestrel.stream.Positions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Draws a group's logs and what has happened to their disks, and reads every subset of them. Entry N writes ID N and revokes key N. */
class VerdictTest {
    private static final String OMS = "oms-1";
    private static final String CHANGES = Streams.changes(1);
    private static final int SEEDS = 3_000;

    /** @param publishedId how far the bus has got, which an outage may have stopped anywhere */
    private record World(List<String> members, List<Evidence> folders, long committedId, long publishedId) {
        Verdict reading(int subset) {
            List<Evidence> read = IntStream.range(0, folders.size())
                    .filter(member -> (subset >> member & 1) != 0)
                    .mapToObj(folders::get)
                    .toList();
            return new Verdict(
                    1,
                    Map.of(OMS, new Verdict.Group(members, List.of(CHANGES))),
                    read,
                    Map.of(CHANGES, publishedId),
                    Map.of());
        }

        int all() {
            return (1 << folders.size()) - 1;
        }
    }

    @Test
    void nothingConfirmedLiesBeyondAProvedEnd() {
        int proved = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            World world = draw(seed, true);
            for (int subset = 0; subset <= world.all(); subset++) {
                Verdict verdict = world.reading(subset);
                Optional<Evidence> end = verdict.end(OMS);
                assertThat(verdict.isAtRest()).isEqualTo(end.isPresent());
                if (end.isPresent()) {
                    proved++;
                    assertThat(end.get().lastId(CHANGES))
                            .as("seed %d, subset %d", seed, subset)
                            .isGreaterThanOrEqualTo(world.committedId);
                    assertThat(verdict.lastTimeMs()).isGreaterThanOrEqualTo(timeOf(world.committedId));
                }
            }
        }
        assertThat(proved).isGreaterThan(SEEDS);
    }

    @Test
    void everyBanAndIdOfEveryFolderThatWasReadIsKept() {
        for (int seed = 0; seed < SEEDS; seed++) {
            World world = draw(seed, true);
            for (int subset = 0; subset <= world.all(); subset++) {
                Verdict verdict = world.reading(subset);
                for (Evidence folder : verdict.folders()) {
                    assertThat(verdict.bans()
                                            .revoked()
                                            .containsAll(folder.answers().bans().revoked())
                                    && verdict.writtenId(OMS, CHANGES) >= folder.lastId(CHANGES))
                            .as("seed %d, subset %d", seed, subset)
                            .isTrue();
                }
            }
        }
    }

    /** Without uncommitted entries, since hiding one of those rightly moves the end. */
    @Test
    void hidingAFolderNeverGivesAStrongerClaim() {
        for (int seed = 0; seed < SEEDS; seed++) {
            World world = draw(seed, false);
            for (int subset = 0; subset <= world.all(); subset++) {
                Optional<Long> end = world.reading(subset).end(OMS).map(folder -> folder.lastId(CHANGES));
                for (int hidden = 0; hidden < world.folders.size(); hidden++) {
                    Optional<Evidence> fewer =
                            world.reading(subset & ~(1 << hidden)).end(OMS);
                    if (fewer.isPresent()) {
                        assertThat(end)
                                .as("seed %d, subset %d", seed, subset)
                                .contains(fewer.get().lastId(CHANGES));
                    }
                }
            }
        }
    }

    @Test
    void theBusAloneProvesNoEnd() {
        assertThat(new World(List.of("a"), List.of(), 5, 5).reading(0).end(OMS)).isEmpty();
    }

    @Test
    void anOldCopyOfTheOnlyMemberIsFoundOutByWhatWasPublished() {
        List<Evidence> old = List.of(folder("a", List.of("a"), 1, 3, Standing.UNPROVED));

        assertThat(new World(List.of("a"), old, 5, 4).reading(1).doubt(OMS)).contains("changes-1 went further");
    }

    @Test
    void orByTheRecordOfRequestsUnlessThatIsOfAnEarlierLife() {
        Evidence forced = folder("a", List.of("a"), Eras.firstTerm(7), 3, Standing.UNPROVED);
        Function<Long, Verdict> recordedInEra = era -> new Verdict(
                1,
                Map.of(OMS, new Verdict.Group(List.of("a"), List.of(CHANGES))),
                List.of(forced),
                Map.of(),
                Map.of(OMS, new Reach(new Recorded.Point(Epoch.FIRST_LIFE + era, 9), timeOf(9))));

        assertThat(recordedInEra.apply(7L).doubt(OMS)).contains("requests-1 went further");
        assertThat(recordedInEra.apply(7L).lastTimeMs()).isEqualTo(timeOf(9));
        assertThat(recordedInEra.apply(0L).end(OMS)).contains(forced);
    }

    @Test
    void aMajorityOfAnOldFilesMembersIsNotEnough() {
        List<Evidence> one = List.of(folder("a", List.of("a", "b", "c"), 1, 3, Standing.KEPT_PROMISES));

        assertThat(new World(List.of("a"), one, 5, 0).reading(1).end(OMS)).isEmpty();
    }

    @Test
    void aPlaceThatIsNeitherReadNorNamedIsRefusedByName() {
        Map<String, String> unread = Map.of("oms-1-b", "far", "ledger-2", "silent");

        assertThatThrownBy(() -> new LostPlaces(Set.of("oms-1-b")).requireAmong(unread, ""))
                .hasMessageContaining("ledger-2: silent")
                .hasMessageNotContaining("oms-1-b: far")
                .hasMessageContaining("--lost ledger-2,oms-1-b");
        new LostPlaces(unread.keySet()).requireAmong(unread, "");
    }

    /**
     * Any number of disks may have lost data visibly. An old copy that a reboot hides is within the fault model only while it and the
     * others are a minority.
     */
    private static World draw(int seed, boolean withUncommitted) {
        Random random = new Random(seed);
        int size = 1 + 2 * random.nextInt(3);
        List<String> members =
                IntStream.range(0, size).mapToObj(member -> "member-" + member).toList();
        int committedId = 1 + random.nextInt(8);
        boolean hidden = random.nextBoolean();
        List<Integer> order = new ArrayList<>(IntStream.range(0, size).boxed().toList());
        Collections.shuffle(order, random);
        List<Integer> faulty = order.subList(0, random.nextInt(1 + (hidden ? size / 2 : size)));
        List<Evidence> folders = new ArrayList<>();
        for (int member = 0; member < size; member++) {
            boolean acknowledged = 2 * member < size;
            int tail = withUncommitted ? random.nextInt(3) : 0;
            // A deposed leader's log may be the longest, in an earlier term.
            boolean deposed = !acknowledged && tail > 0;
            int lastId = acknowledged || deposed ? committedId + tail : random.nextInt(committedId + 1);
            Standing standing = random.nextInt(3) == 0 ? Standing.UNPROVED : Standing.KEPT_PROMISES;
            if (faulty.contains(member)) {
                lastId = random.nextInt(lastId + 1);
                standing = hidden && random.nextBoolean() ? Standing.UNPROVED : Standing.LOST_DATA;
            }
            folders.add(
                    folder(members.get(member), members, deposed || lastId < committedId ? 1 : 2, lastId, standing));
        }
        return new World(members, folders, committedId, random.nextInt(committedId + 1));
    }

    private static Evidence folder(String node, List<String> members, long term, int lastId, Standing standing) {
        List<Identity> revoked = IntStream.rangeClosed(1, lastId)
                .mapToObj(key -> new Identity(Scope.TRADE, "1", key))
                .toList();
        var end = new Positions.Output(CHANGES, Position.START, new Position(lastId, 0));
        return new Evidence(
                "cluster",
                0,
                OMS,
                node,
                1,
                new StoppedFolder.Summary(1, term, lastId, timeOf(lastId), members, standing, ""),
                new Positions(List.of(), List.of(end), List.of(), 0),
                new Evidence.Answers(new KeyBans(revoked, List.of()), 0, LostRefusals.Found.NOTHING, List.of()),
                List.of());
    }

    private static long timeOf(long id) {
        return 1_000 * id;
    }
}
