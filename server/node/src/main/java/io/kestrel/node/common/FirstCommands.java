package io.kestrel.node.common;

import io.kestrel.node.port.KnownRevocations;
import io.kestrel.protocol.Eras;
import io.kestrel.stream.LogCommand;
import java.util.ArrayList;
import java.util.List;

/** What a new leader logs before anything else, so that no trader is told anything new under an old number. */
public record FirstCommands(CommonParts node, Program program) {
    /** An entry has room for so many. Any more follow it. */
    private static final int MOST_REVOCATIONS = 4_096;

    public void log(KnownRevocations revocations, RulesSurvey rules) {
        node.preparation().dropWhatIsFrom(revocations::inWholeLog);
        long era = Eras.of(node.replica().term());
        List<LogCommand> lost = lostRevocations();
        List<LogCommand> commands = founding();
        if (node.replica().isEraUnstarted() || node.adapter().machine().awaitsLife(era)) {
            List<LogCommand> fitting = lost.subList(0, Math.min(lost.size(), MOST_REVOCATIONS));
            commands.addAll(lifeStart(era, rules));
            commands.addAll(fitting);
            fitting.clear();
            propose(LogCommand.StartLife.of(commands));
            program.onLeadWon();
        } else {
            // Members may be of the previous release, so these are entries of their own.
            commands.forEach(this::propose);
            program.onLeadWon();
            rules.overdue().ifPresent(this::propose);
            propose(new LogCommand.StartEra(era, List.of(), node.preparation().claims()));
        }
        lost.forEach(this::propose);
    }

    private List<LogCommand> founding() {
        List<LogCommand> commands = new ArrayList<>(program.foundingCommands());
        long generation = node.config().generation();
        if (generation > 1
                && !program.visibleStreams().isEmpty()
                && node.adapter().isBlank()) {
            commands.add(new LogCommand.StartGeneration(generation, program.visibleStreams()));
        }
        return commands;
    }

    /** The streams move first, since new rules may write. The opening comes last, since it must show a guessed date. */
    private List<LogCommand> lifeStart(long era, RulesSurvey rules) {
        Preparation preparation = node.preparation();
        List<LogCommand> steps = new ArrayList<>();
        steps.add(new LogCommand.GoOnFrom(preparation.published()));
        preparation.exchanges().forEach(lost -> steps.add(new LogCommand.GoOnAfter(lost)));
        rules.overdue().ifPresent(steps::add);
        if (node.replica().clock().isGuess()) {
            steps.add(new LogCommand.MarkDateGuessed());
        }
        steps.add(new LogCommand.StartEra(era, List.of(), preparation.claims()));
        if (preparation.isForked()) {
            steps.add(new LogCommand.DoubtAllReports());
        }
        return steps;
    }

    private List<LogCommand> lostRevocations() {
        List<LogCommand> commands = new ArrayList<>();
        for (LogCommand.Revoke revoke : node.preparation().revocations()) {
            if (revoke.key().reachesReplicas() && !node.adapter().revoked().contains(revoke.key())) {
                commands.add(revoke);
            }
            program.revocationIfLost(revoke).ifPresent(commands::add);
        }
        return commands;
    }

    private void propose(LogCommand command) {
        node.proposer().propose(command, applied -> {});
    }
}
