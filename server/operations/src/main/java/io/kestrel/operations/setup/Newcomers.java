package io.kestrel.operations.setup;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.client.OmsClient;
import io.kestrel.client.Waiting;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.GroupSettings;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.Venue;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TradingState;
import io.kestrel.replication.raft.GroupClock;
import io.kestrel.stream.apply.MachineAdapter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Brings groups that were added late up to what the others were told, before they are given anything to do. */
final class Newcomers {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int CALLS_AT_ONCE = 256;

    /** A group refuses a change that rests on a reading from thousands of changes ago. */
    private static final int CHANGES_PER_READING = 1_024;

    private final Cluster cluster;
    private final Venue venue;
    private final Maintenance maintenance;

    Newcomers(Cluster cluster) {
        this.cluster = cluster;
        this.venue = cluster.venue();
        this.maintenance = new Maintenance(cluster, progress -> {});
    }

    /** A group that has sent no order has no results so far, and a trim, a jump or a repair may bar its way. Any other ignores this. */
    void startReading() throws IOException {
        for (BusCall.Register consumer : Setup.consumers(cluster.config())) {
            if (!Streams.kind(consumer.consumer()).equals("oms")) {
                continue;
            }
            BusCall.Cursors stream = cluster.bus().call(new BusCall.Describe(consumer.stream()), TIMEOUT);
            if (stream.tail().id() > 0) {
                maintenance.askLeader(
                        consumer.consumer(),
                        leader -> leader.control(
                                call -> new NodeMessage.StartReading(call, consumer.stream(), stream.tail()), TIMEOUT));
            }
        }
    }

    void requireSameDates() {
        requireSameDates(venue.groups());
    }

    /**
     * A group that has yet to get its share of the supply has taken its date from its own hosts. If that were behind, it would book entries
     * on days that are closed. It has the first group's rules by now.
     */
    static void requireSameDates(List<OmsClient> groups) {
        OmsClient first = groups.get(0);
        for (OmsClient group : groups.subList(1, groups.size())) {
            OmsReply.Venue own = group.venue();
            if (own.supplyCap() == 0
                    && Math.min(own.rulesVersion(), first.venue().rulesVersion()) >= OmsCall.GetDate.RULES) {
                long beforeMs = first.date().timeMs();
                long ownMs = group.date().timeMs();
                long afterMs = first.date().timeMs();
                if (ownMs < beforeMs - GroupClock.FOLLOWED_MS || ownMs > afterMs + GroupClock.FOLLOWED_MS) {
                    throw new KestrelException("the date of oms-" + own.group() + " is " + Instant.ofEpochMilli(ownMs)
                            + ", but that of oms-1 is " + Instant.ofEpochMilli(afterMs)
                            + "; correct the clocks that are wrong, and run kestrel set-time and kestrel setup");
                }
            }
        }
    }

    /** An order-management group without accounts takes the first group's halts, limits, rules and fees. */
    void copySettings() {
        copySettings(venue.groups());
    }

    static void copySettings(List<OmsClient> groups) {
        for (OmsClient group : groups.subList(1, groups.size())) {
            for (boolean more = true; more; ) {
                more = copySomeSettings(groups.get(0), group);
            }
        }
    }

    /**
     * A halt may have reached either group and not yet the other. So no state is eased, and the group refuses a setting that has
     * changed there since it was read. A copy sets only admission, and never reaches matching. Returns whether more may be left.
     */
    private static boolean copySomeSettings(OmsClient source, OmsClient group) {
        OmsReply.Venue own = group.venue();
        if (!own.accounts().isEmpty()) {
            return false;
        }
        OmsReply.Venue first = source.venue();
        if (own.state().compareTo(first.state()) < 0) {
            group.change(new OmsChange.SetTrading(0, first.state(), true), own);
        }
        if (own.rulesVersion() < first.rulesVersion()) {
            group.change(new OmsChange.SetRules(first.rulesVersion()));
        }
        GroupSettings.copy(source, group);
        Map<Integer, OmsReply.Listing> listings = new HashMap<>();
        Venue.instrumentsOf(group)
                .forEach(listing -> listings.put(listing.instrument().id(), listing));
        List<OmsChange> lacking = Venue.instrumentsOf(source).stream()
                .flatMap(listing ->
                        lacking(listing, listings.get(listing.instrument().id())))
                .limit(CHANGES_PER_READING)
                .toList();
        lacking.forEach(change -> group.change(change, own));
        return lacking.size() == CHANGES_PER_READING;
    }

    private static Stream<OmsChange> lacking(OmsReply.Listing source, OmsReply.@Nullable Listing own) {
        return source.ownState().isStricterThan(own == null ? TradingState.OPEN : own.ownState())
                ? Stream.of(new OmsChange.SetTrading(source.instrument().id(), source.ownState(), true))
                : Stream.empty();
    }

    /**
     * A key that any group knows to be revoked must work in none. Older rules took revocations that no group can be
     * given: of subjects that no key can have, and of more keys than a group holds. Those must not keep the venue shut.
     */
    void copyRevocations() throws IOException {
        List<Identity> revoked = revocationsOf(venue.groups());
        for (OmsClient group : venue.groups()) {
            Set<Identity> known = Set.copyOf(group.revocations());
            // A copy needs no confirmation, since the setup after a promotion would make it again.
            revoked.stream()
                    .filter(key -> !known.contains(key))
                    .forEach(key -> warnIfFull(
                            key, () -> StandbyStatus.unconfirmed(() -> group.change(new OmsChange.Revoke(key)))));
        }
        revokeOnReplicas(cluster.config().replicatedGroups(), revoked);
    }

    void copyRevocationsToTheBus() throws IOException {
        revokeOnReplicas(
                cluster.config().replicatedGroups().stream()
                        .filter(group -> Streams.kind(group).equals("bus"))
                        .toList(),
                revocationsOf(venue.groups().subList(0, 1)));
    }

    private static List<Identity> revocationsOf(List<OmsClient> groups) {
        return groups.stream()
                .flatMap(group -> group.revocations().stream())
                .distinct()
                .filter(key -> Identity.isSubject(key.subject()))
                .toList();
    }

    private void revokeOnReplicas(List<String> groups, List<Identity> revoked) throws IOException {
        List<Identity> shared =
                revoked.stream().filter(Identity::reachesReplicas).toList();
        for (String group : groups) {
            for (int from = 0; from < shared.size(); from += CALLS_AT_ONCE) {
                List<Identity> some = shared.subList(from, Math.min(shared.size(), from + CALLS_AT_ONCE));
                maintenance.askLeader(group, leader -> revokeOn(leader, some));
            }
        }
    }

    private static void revokeOn(NodeClient leader, List<Identity> keys) {
        Map<Identity, CompletableFuture<DirectBuffer>> calls = new LinkedHashMap<>();
        keys.forEach(key -> calls.put(key, leader.controlAsync(call -> new NodeMessage.Revoke(call, key), TIMEOUT)));
        calls.forEach((key, call) -> warnIfFull(key, () -> Waiting.forResult(call)));
    }

    private static void warnIfFull(Identity key, Runnable revocation) {
        try {
            revocation.run();
        } catch (KestrelException e) {
            if (!String.valueOf(e.getMessage())
                    .contains("its limit of " + MachineAdapter.MAX_REVOKED + " revoked keys")) {
                throw e;
            }
            System.err.println("warning: serial " + key.serial() + " of " + key.subject()
                    + " is not revoked everywhere: " + e.getMessage());
        }
    }
}
