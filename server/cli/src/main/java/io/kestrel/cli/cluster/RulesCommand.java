package io.kestrel.cli.cluster;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelException;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.RuleVersions;
import io.kestrel.protocol.Rules;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "rules", description = "Show the versions of a group's rules, or start a newer one.")
public final class RulesCommand extends ClusterCommand {
    @Parameters(paramLabel = "GROUP")
    private String group;

    @Option(names = "--start", paramLabel = "VERSION", description = "Start this version, if every node knows it.")
    private @Nullable Integer version;

    @Override
    public void run(Cluster cluster) throws IOException {
        RuleVersions versions = new RuleVersions(cluster, group);
        if (version != null) {
            versions.start(version);
            System.out.println(group + " applies version " + version + " of its rules");
            return;
        }
        List<Rules> known = new ArrayList<>();
        List<String> lacking = new ArrayList<>();
        Map<String, Optional<Rules>> members = versions.byMember();
        try (Output out = new Output()) {
            out.row("node", "known", "started");
            members.forEach((member, answer) -> answer.ifPresentOrElse(
                    rules -> {
                        known.add(rules);
                        out.row(member, rules.known(), rules.started());
                    },
                    () -> {
                        lacking.add(member);
                        out.row(member, "", "");
                    }));
        }
        int common = known.stream()
                .mapToInt(Rules::known)
                .min()
                .orElseThrow(() -> new KestrelException("no member of " + group + " answered; see kestrel status"));
        if (known.stream().allMatch(rules -> rules.started() < common)) {
            lacking.addAll(versions.readersLacking(common));
            if (!lacking.isEmpty()) {
                System.err.println(RuleVersions.waitsFor(common, lacking));
            }
        }
    }
}
