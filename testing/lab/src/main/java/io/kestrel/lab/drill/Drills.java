package io.kestrel.lab.drill;

import java.util.List;
import java.util.function.Function;

/** Every drill. */
public final class Drills {
    private static final List<String> WHOLE = List.of("cluster");
    private static final List<String> GROUPS = List.of("matching-1", "oms-1", "bus-1");
    private static final List<String> BACKLOGS = List.of("results-1", "trades-2", "orders-1-1");
    private static final List<String> FENCED = List.of("results-1", "trades-2", "orders-1-1", "receipts-1-1");

    public static final List<Exercise> ALL = List.of(
            plain(
                    "bus-outage",
                    "The receiver is away for 30 s, and the backlog streams from disk.",
                    BACKLOGS,
                    stream -> new Outage(stream, Outage.Twist.NONE)),
            plain(
                    "refill-failover",
                    "The same, with the leader killed in the refill.",
                    BACKLOGS,
                    stream -> new Outage(stream, Outage.Twist.KILL_IN_REFILL)),
            plain(
                    "refill-from-peer",
                    "The same, with a new leader whose segments are damaged or missing.",
                    BACKLOGS,
                    stream -> new Outage(stream, Outage.Twist.DAMAGED_SEGMENTS)),
            plain(
                    "fills-without-bus",
                    "The bus is dead for 30 s, and matching's leader dies halfway. Fills go on.",
                    WHOLE,
                    target -> new FillsWithoutBus()),
            plain(
                    "woken-leader",
                    "A frozen leader wakes with 50,000 messages that are already refilled.",
                    FENCED,
                    WokenLeader::new),
            plain(
                    "cut-off-leader",
                    "A leader is cut off from its peers, but not from its receiver.",
                    FENCED,
                    stream -> new CutOffLeader(Flow.of(stream))),
            plain("trim-race", "Trims race failovers and snapshot transfers.", GROUPS, TrimRace::new),
            plain(
                    "stalled-consumer",
                    "A consumer stalls while leaders lose their disks.",
                    List.of("results-1", "trades-1"),
                    stream -> new StalledConsumer(Flow.of(stream))),
            plain("trimmed-read", "A range is trimmed while it is being read.", GROUPS, TrimmedRead::new),
            plain("lost-tail", "The bus loses its tail, within the trim margin.", WHOLE, target -> new LostTail(true)),
            plain(
                    "lost-trimmed-tail",
                    "The bus loses its tail, beyond the trim margin.",
                    WHOLE,
                    target -> new LostTail(false)),
            plain("soak", "Disk use stays flat over 30 minutes of steady trading.", WHOLE, target -> new Soak()),
            plain(
                    "bad-disks",
                    "A node returns on an empty, old, foreign, torn or damaged disk.",
                    GROUPS,
                    BadDisks::new),
            plain("rollback", "An old disk and a sleeper make a majority that missed commits.", GROUPS, Rollback::new),
            plain("any-majority", "A whole group crashes, and a bare majority is started.", GROUPS, AnyMajority::new),
            plain(
                    "power-cut",
                    "Every node loses power, the second time with old disks.",
                    WHOLE,
                    target -> new PowerCut()),
            plain(
                    "large-state",
                    "Restarts and a rebuild are timed with a million accounts and two million orders.",
                    List.of("oms-1", "matching-1"),
                    LargeState::new),
            onDisk("full-disk", "A leader's disk fills.", FailingDisk.Trouble.FULL),
            onDisk("failed-sync", "A leader's writes and syncs fail.", FailingDisk.Trouble.FAILED),
            onDisk("stuck-sync", "A leader's syncs never return.", FailingDisk.Trouble.STUCK),
            plain("partitions", "One-way and partial partitions around a leader.", GROUPS, Partitions::new),
            new Exercise("clock-jump", "Wall clocks jump ten years each way.", GROUPS, Need.FAKETIME, ClockJump::new),
            plain(
                    "two-leaders",
                    "Several groups lose their leaders together.",
                    List.of("matching-1+oms-1", "matching-1+bus-1", "oms-1+bus-1", "matching-1+oms-1+bus-1"),
                    groups -> new Deaths.Leaders(List.of(groups.split("\\+", -1)))),
            plain("gateway-death", "Gateways are killed and frozen.", WHOLE, target -> new Deaths.Gateways()),
            plain("sweep", "A leader is killed partway through one order's 200,000 results.", GROUPS, Sweep::new),
            plain(
                    "flood",
                    "Requests fall due over ten times faster than they can be served.",
                    WHOLE,
                    target -> new Flood()),
            plain(
                    "greedy",
                    "One key takes all that it can, and the others' p99 is compared.",
                    Bystander.TARGETS,
                    Bystander::new),
            plain("choke", "The link to matching carries a tenth of the load for 30 s.", WHOLE, target -> new Choke()),
            plain(
                    "budget",
                    "The bus or the ledger is away until a disk budget runs out.",
                    List.of("bus-1", "ledger"),
                    Budget::new));

    private Drills() {}

    public static Exercise named(String name) {
        return ALL.stream()
                .filter(exercise -> exercise.name().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("there is no drill " + name + "; see kestrel drill list"));
    }

    private static Exercise plain(String name, String summary, List<String> targets, Function<String, Drill> drill) {
        return new Exercise(name, summary, targets, Need.NOTHING, drill);
    }

    private static Exercise onDisk(String name, String summary, FailingDisk.Trouble trouble) {
        return new Exercise(name, summary, GROUPS, Need.ROOT, group -> new FailingDisk(group, trouble));
    }
}
