package io.kestrel.operations.recovery;

import io.kestrel.oms.sessions.BrokerClaim;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Reader;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a range of a changes stream did, which a backup or a survivor lacks. */
final class LostChanges {
    static final int MOST_NAMED = 1000;

    /** One of a group's history. A restore frees numbers, so the time is part of its name. */
    record Entry(long number, long timeMs) {}

    private final String stream;
    private final List<String> lines = new ArrayList<>();
    private final Set<Identity> revoked = new LinkedHashSet<>();
    private final Set<Identity> claims = new LinkedHashSet<>();
    private final Set<Entry> entries = new HashSet<>();
    private long unnamed;
    private long closedMs;
    private long lastTimeMs;
    private long afterTradeId;

    LostChanges(LaterMessages remains, String stream, long afterId, long lastId) throws IOException {
        this.stream = stream;
        Reader message = new Reader();
        List<String> unread = remains.read(stream, afterId, lastId, block -> {
            Reader messages = new Reader().wrap(block.messages());
            for (long id = block.after().id() + 1; id <= lastId && messages.nextMessage(message); id++) {
                add(id, Change.CODEC.read(message));
            }
        });
        if (unnamed > 0) {
            lines.add(stream + ": " + unnamed + " more changes, through ID " + lastId);
        }
        unread.forEach(range -> lines.add(stream + ": " + range + ", which neither the bus nor a ledger can supply"));
    }

    /** A line for each transfer, revocation and other change, and for each part that nobody can supply. */
    List<String> lines() {
        return lines;
    }

    /** Of its changes in the group's history. */
    Set<Entry> entries() {
        return entries;
    }

    Set<Identity> revoked() {
        return revoked;
    }

    Set<Identity> claims() {
        return claims;
    }

    /** The time of its last closing, or the earlier date that an operator has set since. Zero if it has none. */
    long closedMs() {
        return closedMs;
    }

    /** The time of its last change. Zero if it has none. */
    long lastTimeMs() {
        return lastTimeMs;
    }

    /** The last trade before that change. */
    long afterTradeId() {
        return afterTradeId;
    }

    /** The list names these however long it is. */
    static boolean isBan(String action) {
        return action.startsWith("revoke") || BrokerClaim.keyIn(action).isPresent();
    }

    /** What has no number in the audit trail only restates what was there, so to lose it is to lose nothing. */
    private void add(long id, Change change) {
        closedMs = change.isClosing() ? change.timeMs() : Math.min(closedMs, change.timeMs());
        lastTimeMs = change.timeMs();
        afterTradeId = change.afterTradeId();
        if (change.event() instanceof Change.Revoked revocation) {
            revoked.add(revocation.key());
        } else if (change.event() instanceof Change.Operated operated && change.number() != 0) {
            entries.add(new Entry(change.number(), change.timeMs()));
            BrokerClaim.keyIn(operated.action()).ifPresent(claims::add);
            if (lines.size() < MOST_NAMED || isBan(operated.action())) {
                lines.add(stream + ": ID " + id + describe(change.timeMs(), operated.by(), operated.action()));
            } else {
                unnamed++;
            }
        }
    }

    /** A transfer's ID is its sender's text, which must not forge a line of the list. */
    static String describe(long timeMs, String by, String action) {
        return ", at " + Instant.ofEpochMilli(timeMs) + " by " + (by + ": " + action).replaceAll("\\p{Cc}", "?");
    }
}
