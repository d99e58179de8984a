package io.kestrel.cli;

import io.kestrel.lab.load.Player;
import io.kestrel.operations.Cluster;
import java.io.DataInputStream;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "player", hidden = true, description = "Hold some of a load's connections. Only load starts this.")
final class PlayerCommand extends ClusterCommand {
    @Override
    void run(Cluster cluster) throws IOException {
        Player.play(cluster, new DataInputStream(System.in));
    }
}
