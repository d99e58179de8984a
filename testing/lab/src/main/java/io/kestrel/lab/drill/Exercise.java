package io.kestrel.lab.drill;

import io.kestrel.client.Waiting;
import io.kestrel.lab.bench.ScratchCluster;
import io.kestrel.lab.bench.Trial;
import io.kestrel.lab.bench.TrialScene;
import io.kestrel.lab.check.Disruption;
import io.kestrel.lab.check.Stage;
import io.kestrel.lab.tape.Tape;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A drill in the catalogue.
 *
 * @param targets the groups or streams that it can be aimed at, the usual one first
 */
public record Exercise(String name, String summary, List<String> targets, Need need, Function<String, Drill> drill) {
    private static final Duration RAMP = Duration.ofSeconds(2);

    /** Runs it on a fresh cluster and returns the evidence. Throws if a promise broke or the situation was not reached. */
    public List<String> run(String target, Settings settings, Consumer<String> log) throws IOException {
        Drill chosen = drill.apply(target);
        DrillPlan plan = new DrillPlan(settings);
        chosen.plan(plan);
        Tape tape = plan.toTape();
        Evidence evidence = new Evidence(log, settings.timed());
        int port = settings.port() > 0 ? settings.port() : ScratchCluster.freePorts();
        try (ScratchCluster scratch =
                        new ScratchCluster(settings.parent(), plan.toLayout().port(port));
                Rig rig = new Rig(scratch.cluster(), plan, evidence)) {
            chosen.equip(rig);
            Waiting.forResult(scratch.inBackground("start", () -> rig.start(rig.everyNode())));
            chosen.stock(rig);
            Trial.Findings findings = new Trial(scratch, tape, log)
                    .allow(plan.refusals)
                    .endWithScript()
                    .script(scene -> {
                        rig.enter(scene);
                        scene.sleepUntil(RAMP);
                        chosen.play(rig);
                    })
                    .run();
            describe(findings, evidence);
            chosen.judge(rig, findings);
        }
        return evidence.lines();
    }

    private static void describe(Trial.Findings findings, Evidence evidence) {
        List<TrialScene.Mark> faults = findings.faults();
        for (int i = 0; i < faults.size(); i++) {
            long untilUs = i + 1 < faults.size() ? faults.get(i + 1).tapeUs() : Long.MAX_VALUE;
            evidence.add(
                    "longest bus silence after \"%s\": %,d ms",
                    faults.get(i).what(),
                    Disruption.silenceUs(findings.record(), faults.get(i).tapeUs(), untilUs) / 1_000);
        }
        evidence.add(
                "the record is right: %,d requests, %,d results, %,d trades",
                findings.record().count(Stage.ANSWER),
                findings.record().count(Stage.BUS),
                findings.record().count(Stage.TRADE));
    }
}
