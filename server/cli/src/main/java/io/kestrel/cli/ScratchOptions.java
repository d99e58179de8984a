package io.kestrel.cli;

import io.kestrel.lab.bench.ScratchCluster;
import io.kestrel.operations.Layout;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** The shape and place of a cluster that lasts for one command. */
final class ScratchOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Mixin
    private LayoutOptions layoutOptions;

    @Option(
            names = "--under",
            paramLabel = "DIR",
            description = "Where to put the cluster's folder, and so which disk to use. Default: ${DEFAULT-VALUE}.")
    private Path parent = Path.of(ScratchCluster.USUAL_PARENT);

    /** Takes free ports and this many accounts, unless the options say otherwise. */
    ScratchCluster create(int accounts) throws IOException {
        ParseResult given = command.commandLine().getParseResult();
        Layout layout = layoutOptions.toLayout();
        if (!given.hasMatchedOption("--port")) {
            layout.port(ScratchCluster.freePorts());
        }
        if (!given.hasMatchedOption("--accounts")) {
            layout.accounts(accounts);
        }
        return new ScratchCluster(parent, layout);
    }
}
