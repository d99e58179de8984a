package io.kestrel.lab.drill;

import io.kestrel.lab.bench.Trial;
import io.kestrel.lab.check.Stage;
import io.kestrel.lab.check.Waits;
import io.kestrel.lab.tape.Workload;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The bus is dead, and matching's leader dies halfway. Order management settles every result all the same. */
final class FillsWithoutBus implements Drill {
    private static final Flow RESULTS = Flow.of(Streams.results(1));
    private static final Flow TRADES = Flow.of(Streams.trades(1));
    private static final Duration SAMPLE_GAP = Duration.ofMillis(50);

    private long lengthUs;
    private long awayUs;
    private long backUs;
    private long levelUs;

    @Override
    public void plan(DrillPlan plan) {
        plan.rate = plan.settings.rateOr(Outage.EXCHANGE_RATE);
        // A book that grows would fill its table in a long run, with or without the bus.
        plan.mix = Workload.Mix.STEADY;
        int seconds = plan.settings.scaled(30);
        plan.seconds = seconds + 20;
        lengthUs = seconds * 1_000_000L;
    }

    @Override
    public void play(Rig rig) throws IOException {
        Lookout look = rig.look;
        List<String> bus = look.members(RESULTS.receiver());
        look.awaitTrading();
        rig.kill(bus);
        awayUs = rig.scene().tapeUs();
        long firstId = settledId(look);
        long longestUs = longestSettlingUs(rig, awayUs + lengthUs / 2);
        String old = rig.killLeader(RESULTS.producer());
        long killedUs = rig.scene().tapeUs();
        look.successor(RESULTS.producer(), old);
        long electionUs = rig.scene().tapeUs() - killedUs;
        longestUs = Math.max(longestUs, electionUs + settlingUs(rig));
        longestUs = Math.max(longestUs, longestSettlingUs(rig, awayUs + lengthUs));
        long count = settledId(look) - firstId;
        rig.evidence.require(count > 0, "oms-1 settled %,d results without the bus", count);
        rig.evidence.within("the longest that one waited, with the election", longestUs, Duration.ofSeconds(1));

        backUs = rig.scene().tapeUs();
        rig.scene().note("start " + RESULTS.receiver());
        rig.start(bus);
        look.leader(RESULTS.receiver());
        // The second round is of what arose during the first.
        for (Flow flow : List.of(RESULTS, TRADES, RESULTS, TRADES)) {
            long lastId = look.stream(flow.stream()).lastId();
            look.await("the refill of " + flow.stream(), () -> look.receivedId(flow) >= lastId);
        }
        levelUs = rig.scene().tapeUs();
        rig.evidence.within(
                "from the start of the bus until it had every result and trade",
                levelUs - backUs,
                Duration.ofSeconds(8));
        look.awaitHealthy(bus);
        rig.bringBack(List.of(old));
        look.awaitTrading();
    }

    @Override
    public void judge(Rig rig, Trial.Findings findings) {
        rig.evidence.add(
                "the answers' p99 was %,d us in the outage, and %,d us until the bus was level",
                Waits.of(findings.record(), Stage.ANSWER, awayUs, backUs).p99Us(),
                Waits.of(findings.record(), Stage.ANSWER, backUs, levelUs).p99Us());
    }

    private static long longestSettlingUs(Rig rig, long untilUs) throws IOException {
        long longestUs = 0;
        do {
            longestUs = Math.max(longestUs, settlingUs(rig));
            rig.idle(SAMPLE_GAP);
        } while (rig.scene().tapeUs() < untilUs);
        return longestUs;
    }

    /** How long the results that exist now take to be settled and reported, with the time that asking takes. */
    private static long settlingUs(Rig rig) throws IOException {
        long startUs = rig.scene().tapeUs();
        long madeId = rig.look.stream(RESULTS.stream()).lastId();
        rig.look.await("results to be settled without the bus", () -> settledId(rig.look) >= madeId);
        return rig.scene().tapeUs() - startUs;
    }

    private static long settledId(Lookout look) throws IOException {
        return look.input(TRADES.producer(), RESULTS.stream()).tail().id();
    }
}
