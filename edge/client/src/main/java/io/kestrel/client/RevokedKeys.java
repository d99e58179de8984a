package io.kestrel.client;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Follows an order-management group's list of revoked keys, for a process that is not a replica. What it has learnt
 * still holds while the group is away. Poll it on the loop, and ask it on any thread.
 */
public final class RevokedKeys implements Caller.Answer {
    private static final long EVERY_NS = 500_000_000;

    private final Platform platform;
    private final Caller caller;
    private final Set<Identity> revoked;
    /** Those that share these keys, this one included. */
    private final List<RevokedKeys> lists;

    /** Whether the group is known to have the revocations from before it was added. The first has them all. */
    private boolean setUp;

    private volatile boolean known;
    private volatile boolean vouches;
    private long askedNs;
    private volatile long knownNs;
    private int count;
    private long recovery;
    private @Nullable Identity last;
    private long nextAskNs;

    public RevokedKeys(Platform platform, List<Member> omsMembers, Key key) {
        this(platform, omsMembers, key, ConcurrentHashMap.newKeySet(), new CopyOnWriteArrayList<>());
    }

    /** Follows another group's list, and adds its keys to those of {@code first}, whose group may be lost. */
    public RevokedKeys(Platform platform, List<Member> omsMembers, Key key, RevokedKeys first) {
        this(platform, omsMembers, key, first.revoked, first.lists);
    }

    private RevokedKeys(
            Platform platform, List<Member> omsMembers, Key key, Set<Identity> revoked, List<RevokedKeys> lists) {
        this.platform = platform;
        this.lists = lists;
        setUp = lists.isEmpty();
        lists.add(this);
        this.revoked = revoked;
        this.caller = new Caller(platform, omsMembers, key);
        this.nextAskNs = platform.nanoTime();
    }

    /** Whether the whole list has been read at least once. */
    public boolean isKnown() {
        return known;
    }

    /** Whether every revocation that has succeeded is here, since each goes to every group. */
    public boolean isCurrent() {
        long nowNs = platform.nanoTime();
        return known
                && lists.stream().anyMatch(list -> list.vouches && nowNs - list.knownNs < Identity.REVOCATION_DELAY_NS);
    }

    /** Traders' keys are not kept: order management checks those itself, at each logon. */
    public boolean contains(Identity key) {
        return revoked.contains(key);
    }

    public List<Identity> all() {
        return List.copyOf(revoked);
    }

    public boolean poll(long nowNs) {
        caller.poll(nowNs);
        if (nowNs - nextAskNs >= 0 && caller.unanswered() == 0) {
            nextAskNs = nowNs + EVERY_NS;
            if (setUp) {
                ask();
            } else {
                caller.call(true, OmsCall.CODEC.encode(new OmsCall.GetVenue()), this);
            }
        }
        return false;
    }

    public void close() {
        caller.close();
    }

    @Override
    public void onReply(DirectBuffer body) {
        OmsReply reply = OmsReply.CODEC.decode(body);
        if (reply instanceof OmsReply.Venue venue) {
            // Setup gives a group its cap only after the revocations.
            setUp = venue.supplyCap() > 0;
            ask();
        }
        if (!(reply instanceof OmsReply.Revocations page)) {
            return;
        }
        List<Identity> keys = page.keys();
        boolean recovered = page.recovery() != recovery;
        recovery = page.recovery();
        if (count > 0 && (recovered || keys.isEmpty() || !keys.get(0).equals(last))) {
            // A recovery has shortened the list, or put it in another order.
            count = 0;
            ask();
            return;
        }
        keys.stream().filter(key -> !key.scope().isOfAccount()).forEach(revoked::add);
        count = skip() + keys.size();
        last = keys.isEmpty() ? null : keys.get(keys.size() - 1);
        if (page.more()) {
            ask();
        } else {
            knownNs = askedNs;
            vouches = setUp;
            known = true;
        }
    }

    @Override
    public void onRejected(String cause) {}

    private void ask() {
        askedNs = platform.nanoTime();
        caller.call(true, OmsCall.CODEC.encode(new OmsCall.GetRevocations(skip())), this);
    }

    /** Each page starts with the last key of the one before, which under earlier rules is all that shows that it is the same list. */
    private int skip() {
        return Math.max(0, count - 1);
    }
}
