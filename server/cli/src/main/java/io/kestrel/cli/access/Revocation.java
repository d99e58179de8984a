package io.kestrel.cli.access;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.OmsChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;

/** Revokes one subject's keys in all order-management groups and on the replicas at once, so that a lost group holds up no other. */
public final class Revocation {
    final SortedSet<Integer> serials = new ConcurrentSkipListSet<>();

    private final List<OmsClient> groups;
    private final Identity subject;
    private final Map<Integer, String> failures = new ConcurrentSkipListMap<>();
    private final Map<Integer, String> unconfirmed = new ConcurrentSkipListMap<>();
    private volatile boolean news;

    /** Tells the replicated groups, and returns a line for each that has failed. */
    public interface Replicas {
        List<String> revoke() throws IOException;
    }

    public Revocation(List<OmsClient> groups, Identity subject, Collection<Integer> known) {
        this.groups = groups;
        this.subject = subject;
        serials.addAll(known);
    }

    List<Identity> keys() {
        return serials.stream()
                .map(serial -> new Identity(subject.scope(), subject.subject(), serial))
                .toList();
    }

    /**
     * Returns a line for each group that has failed.
     *
     * @param searches whether to revoke the key that a trader last logged on with too
     */
    public List<String> run(boolean searches, Replicas replicas) throws IOException {
        var inOms = CompletableFuture.runAsync(() -> revokeInOms(searches), job -> new Thread(job).start());
        List<String> all = new ArrayList<>();
        try {
            all.addAll(replicas.revoke());
        } finally {
            inOms.join();
        }
        all.addAll(failures.values());
        all.addAll(unconfirmed.values());
        return all;
    }

    private void revokeInOms(boolean searches) {
        int known = serials.size();
        inEachGroup(searches);
        if (serials.size() > known && groups.size() > 1) {
            inEachGroup(false);
        }
    }

    /** Whether any group had yet to revoke one of the keys, as far as a run that searches has seen. */
    boolean isNews() {
        return news;
    }

    private void inEachGroup(boolean searches) {
        IntStream.range(0, groups.size())
                .filter(at -> !failures.containsKey(at))
                .mapToObj(
                        at -> CompletableFuture.runAsync(() -> revokeIn(at, searches), job -> new Thread(job).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void revokeIn(int at, boolean searches) {
        OmsClient group = groups.get(at);
        try {
            if (searches) {
                serials.addAll(Serials.lastUsed(group, subject));
                if (!Set.copyOf(group.revocations()).containsAll(keys())) {
                    news = true;
                }
            }
            for (Identity key : keys()) {
                StandbyStatus.unconfirmed(() -> group.change(new OmsChange.Revoke(key)))
                        .ifPresent(cause -> unconfirmed.put(at, "oms-" + (at + 1) + ": " + cause));
            }
        } catch (KestrelException e) {
            failures.put(at, "oms-" + (at + 1) + ": " + e.getMessage());
        }
    }
}
