package io.kestrel.gateway.session;

import io.kestrel.platform.Allowance;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the groups of a broker's accounts. It keeps a byte for each account, since every request needs the answer. */
final class RangePlacement {
    /** A logon goes through its key's range, which takes a millisecond for a million accounts. */
    private static final long LOGON_NS = 100_000_000;

    private static final int LOGON_BURST = 32;

    /** Twice the sessions that a key may have, since each may be replacing one. */
    private static final int MAX_OPEN_A_KEY = 32;

    /** What one key has taken of this loop. A revoked one must use up nothing of its successor's. */
    private final class Use {
        final Allowance logons = new Allowance(platform.nanoTime(), LOGON_BURST * LOGON_NS, LOGON_NS);
        final Set<RangeSession> open = new HashSet<>();
    }

    private final Platform platform;
    private final List<OmsGroup> groups;
    private final AccountPlacement placement;
    private final Map<Identity, Use> useByKey = new HashMap<>();

    /** Zero where it is not known. */
    private byte[] groupByAccount = {};

    /** Accounts whose group has had a recovery since it last named them. A new session waits until it is known where they are. */
    private final BitSet doubted = new BitSet();

    RangePlacement(Platform platform, List<OmsGroup> groups, AccountPlacement placement) {
        this.platform = platform;
        this.groups = groups;
        this.placement = placement;
    }

    /** For an account of a session that has been placed. */
    int groupOf(int account) {
        return Byte.toUnsignedInt(groupByAccount[account]);
    }

    /** Has the session join the groups that hold its key's range, so that the key claims all of it, or closes it. */
    void place(RangeSession session) {
        if (session.closed) {
            return;
        }
        Use use = useByKey.computeIfAbsent(session.identity, key -> new Use());
        long nowNs = platform.nanoTime();
        if (use.logons.isSpent(nowNs)) {
            session.later(use.logons.waitNs(nowNs), () -> place(session));
        } else if (use.open.size() >= MAX_OPEN_A_KEY) {
            session.close(CloseCause.UNAVAILABLE, "the key has too many logons here");
        } else {
            use.logons.spend(nowNs, LOGON_NS);
            use.open.add(session);
            if (session.keyRange().last() >= groupByAccount.length) {
                groupByAccount =
                        Arrays.copyOf(groupByAccount, session.keyRange().last() + 1);
            }
            if (joinOrFindUnknown(session) != 0 || (groups.size() > 1 && !session.closed)) {
                ask(session);
            }
        }
    }

    void forget(RangeSession session) {
        Use use = useByKey.get(session.identity);
        if (use != null) {
            use.open.remove(session);
        }
    }

    void doubt(OmsGroup recovered) {
        for (int account = 0; account < groupByAccount.length; account++) {
            if (groupOf(account) == recovered.number) {
                doubted.set(account);
            }
        }
    }

    /** It does not wait for a group that turns out to hold none of the range. */
    private void ask(RangeSession session) {
        List<OmsGroup> awaited = new ArrayList<>(groups);
        for (OmsGroup group : groups) {
            session.call(group, new OmsCall.GetVenue(), reply -> {
                awaited.remove(group);
                if (reply instanceof OmsReply.Venue venue) {
                    onVenue(session, group, venue, awaited.isEmpty());
                } else if (!session.hasJoined()) {
                    session.close(CloseCause.UNAVAILABLE, "order management did not describe its accounts");
                }
            });
        }
        joinWithout(awaited, session, groups.size());
    }

    private void onVenue(RangeSession session, OmsGroup group, OmsReply.Venue venue, boolean isLast) {
        boolean holdsAny = false;
        for (AccountRange held : venue.accounts()) {
            holdsAny |= learn(group, held, session.keyRange());
        }
        if (holdsAny && groups.size() > 1) {
            session.claim.ask(group);
        }
        int unknown = session.hasJoined() ? 0 : joinOrFindUnknown(session);
        if (unknown != 0 && isLast) {
            placement.refuse(session, unknown);
        }
    }

    /** A key whose claim is complete needs no lost group but those of the session's accounts. It tries again after each answer. */
    private void joinWithout(List<OmsGroup> awaited, RangeSession session, int awaitedBefore) {
        session.when(
                () -> session.hasJoined()
                        || (awaited.size() < awaitedBefore
                                && session.claim.isComplete()
                                && awaited.stream().noneMatch(group -> group.submitter.isInSight())),
                () -> {
                    if (!session.hasJoined() && joinOrFindUnknown(session, session.range()) != 0) {
                        joinWithout(awaited, session, awaited.size());
                    }
                });
    }

    /** Returns whether any of the wanted accounts is held. */
    private boolean learn(OmsGroup group, AccountRange held, AccountRange wanted) {
        long skipped = Math.max(0, wanted.first() - held.first() + held.stride() - 1L) / held.stride();
        int last = Math.min(held.last(), wanted.last());
        long first = held.first() + skipped * held.stride();
        for (long account = first; account <= last; account += held.stride()) {
            groupByAccount[(int) account] = (byte) group.number;
            doubted.clear((int) account);
        }
        return first <= last;
    }

    private int joinOrFindUnknown(RangeSession session) {
        return joinOrFindUnknown(session, session.keyRange());
    }

    /** Returns the first needed account whose group is not known, or else zero. */
    private int joinOrFindUnknown(RangeSession session, AccountRange needed) {
        AccountRange range = session.keyRange();
        boolean[] holds = new boolean[groups.size() + 1];
        for (int account = range.first(); account <= range.last(); account++) {
            int group = doubted.get(account) ? 0 : groupOf(account);
            if (group == 0 && needed.contains(account)) {
                return account;
            }
            holds[group] = true;
        }
        session.join(groups.stream().filter(group -> holds[group.number]).toList());
        return 0;
    }
}
