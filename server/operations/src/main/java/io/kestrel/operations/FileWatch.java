package io.kestrel.operations;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.ConfigException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.protocol.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Tells a running process of nodes that are added to the cluster's file, moved or removed. Other edits wait for its restart. */
public final class FileWatch {
    private static final long EVERY_NS = 500_000_000;

    private final Path file;
    private final Consumer<String> log;
    private final List<Consumer<ClusterConfig>> listeners = new ArrayList<>();
    private ClusterConfig config;
    private String text = "";
    private Consumer<String> onOvertaken = cause -> {};

    public FileWatch(Cluster cluster, Consumer<String> log) {
        this.file = cluster.file();
        this.config = cluster.config();
        this.log = log;
    }

    /** Add every listener before {@link #start}. */
    public void onGrowth(Executor loop, Consumer<ClusterConfig> listener) {
        listeners.add(grown -> loop.execute(() -> listener.accept(grown)));
    }

    /** The listener must end the process. It would otherwise serve again, from a folder that its next start sets aside. */
    public void onOvertaken(Consumer<String> listener) {
        onOvertaken = listener;
    }

    public void start() {
        Threads.start("file-watch", () -> {
            while (true) {
                LockSupport.parkNanos(EVERY_NS);
                look();
            }
        });
    }

    void look() {
        try {
            String now = Files.readString(file);
            if (!now.equals(text)) {
                text = now;
                adopt(ClusterFile.parse(now, file));
            }
        } catch (IOException e) {
            if (!text.isEmpty()) {
                log.accept("cannot read the cluster's file, so this process would not start again: " + e);
            }
            text = "";
        } catch (ConfigException e) {
            log.accept("ignoring the edited file: " + e.getMessage());
        }
    }

    private static List<Member> membersOf(ClusterConfig config) {
        return config.nodes().stream().map(NodeConfig::member).toList();
    }

    private void adopt(ClusterConfig edited) {
        if (edited.sites().moves().size() > config.sites().moves().size() + 1) {
            onOvertaken.accept("the venue has moved twice since this node started, so it must start again");
        }
        if (!edited.sites().moves().equals(config.sites().moves())) {
            throw new ConfigException("it is from before or after a move to another site");
        }
        List<String> added = new ArrayList<>(edited.replicatedGroups());
        added.removeAll(config.replicatedGroups());
        Ledgers.all(edited).forEach(ledger -> added.add(ledger.name()));
        Ledgers.all(config).forEach(ledger -> added.remove(ledger.name()));
        if (!edited.id().equals(config.id()) || !edited.replicatedGroups().containsAll(config.replicatedGroups())) {
            throw new ConfigException("it is of another cluster, or lacks a group");
        }
        if (edited.generation() < config.generation()) {
            throw new ConfigException("its generation is below " + config.generation());
        }
        for (String stream : config.publishedStreams()) {
            if (!edited.busOf(stream).equals(config.busOf(stream))) {
                throw new ConfigException(stream + " cannot move from " + config.busOf(stream));
            }
        }
        if (!added.isEmpty()) {
            log.accept("the cluster has grown by " + String.join(", ", added));
        }
        // A link that is first opened later must start from members that are still there, and a majority counts only
        // those.
        if (!membersOf(edited).equals(membersOf(config))) {
            config = edited;
            listeners.forEach(listener -> listener.accept(edited));
        }
    }
}
