package io.kestrel.operations.venue;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.oms.output.Closings;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Maintenance;
import io.kestrel.protocol.NodeMessage.SetTime;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.raft.GroupClock;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Has a venue take its hosts' clocks as the date, and then writes a closing, which overrules the dates that were ahead. */
public final class TimeSetter {
    private static final Duration CALL = Duration.ofSeconds(10);

    /** By then a leader's followers, and the groups that it sends to, have heard its date. */
    private static final Duration SPREAD = Duration.ofMillis(700);

    private static final int MOST_ROUNDS = 4;

    private final Cluster cluster;
    private final Consumer<String> progress;
    private final Maintenance maintenance;
    private final Map<String, SetTime.Done> answers = new HashMap<>();
    private final List<String> unsettled = new ArrayList<>();

    public TimeSetter(Cluster cluster, Consumer<String> progress) {
        this.cluster = cluster;
        this.progress = progress;
        maintenance = new Maintenance(cluster, progress);
    }

    /** A leader that dies can take its new date with it, so this goes on until a later round finds that nothing moves. */
    public void run() throws IOException {
        for (int round = 1; round == 1 || !unsettled.isEmpty(); round++) {
            if (round > MOST_ROUNDS) {
                throw new KestrelException(String.join("; ", unsettled) + "; run kestrel set-time again");
            }
            unsettled.clear();
            set(false);
            Await.until(SPREAD, () -> false);
            set(true);
        }
        for (int group = 1; group <= cluster.config().groups("oms"); group++) {
            close(group);
        }
    }

    /** Matching goes last, since it takes order management's date. */
    private void set(boolean matching) throws IOException {
        for (String group : cluster.config().replicatedGroups()) {
            if (Streams.kind(group).equals("matching") == matching) {
                try {
                    maintenance.askLeader(
                            group,
                            leader -> note(group, SetTime.Done.CODEC.decode(leader.control(SetTime::new, CALL))));
                } catch (KestrelException e) {
                    unsettled.add(group + " has not set its date: " + e.getMessage());
                }
            }
        }
    }

    private void note(String group, SetTime.Done done) {
        answers.put(group, done);
        if (Math.abs(done.movedMs()) > GroupClock.FOLLOWED_MS) {
            progress.accept(group + " has moved its date " + (done.movedMs() > 0 ? "forward" : "back") + " by "
                    + Math.abs(done.movedMs()) / 1_000 + " s");
            unsettled.add("the date of " + group + " keeps moving");
        }
    }

    private void close(int group) {
        long dateMs = requireNonNull(answers.get("oms-" + group)).dateMs();
        String date = "the date of oms-" + group + " is " + Instant.ofEpochMilli(dateMs);
        if (dateMs - System.currentTimeMillis() > Closings.MAX_SKEW_MS) {
            progress.accept(date + ", which is over a minute ahead of this host's clock, so no day was closed");
        } else {
            cluster.venue().groups().get(group - 1).within(CALL).closeDays(dateMs);
            progress.accept(date);
        }
    }
}
