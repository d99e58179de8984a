package io.kestrel.matching.book;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Release;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Rights;
import io.kestrel.protocol.Rules;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import org.agrona.DirectBuffer;

/** Which version of the matching rules is in force. It changes only through the log, so at one place on all replicas. */
public final class RulesVersion {
    public static final int KNOWN = Release.RULES;

    private final LongArray started;

    public RulesVersion(Memory memory) {
        started = memory.array(1);
    }

    /** Why a call may not enter the log, or empty. */
    public static String objection(Identity caller, boolean query, DirectBuffer body) {
        if (query || !Rights.ADMINS.include(caller.scope())) {
            return "a matching group takes only market data calls and an admin key's change of rules; orders and queries go to order management";
        }
        Rules.Start start = Rules.Start.CODEC.decode(body);
        if (!start.by().equals(caller)) {
            return "a change of rules must name the key that makes it";
        }
        return start.version() > KNOWN ? "this release knows the matching rules up to version " + KNOWN : "";
    }

    public Rules rules() {
        return new Rules(KNOWN, started());
    }

    public int started() {
        return (int) Math.max(1, started.get(0));
    }

    public boolean has(Feature feature) {
        return feature.isIn(started.get(0));
    }

    public boolean isFirst() {
        return started.get(0) <= 1;
    }

    public boolean hasRules3() {
        return started.get(0) >= 3;
    }

    public boolean hasRules4() {
        return started.get(0) >= 4;
    }

    public boolean hasRules5() {
        return started.get(0) >= 5;
    }

    public boolean hasRules6() {
        return started.get(0) >= 6;
    }

    /** The version never falls. */
    public void start(int version) {
        started.set(0, Math.max(started.get(0), version));
        requireKnown();
    }

    /** A newer leader may start rules that this replica lacks. Going on under the old ones would diverge. */
    public void requireKnown() {
        if (started.get(0) > KNOWN) {
            throw new IllegalStateException("the log uses version " + started.get(0)
                    + " of the matching rules, but this program knows only " + KNOWN + "; upgrade this node");
        }
    }
}
