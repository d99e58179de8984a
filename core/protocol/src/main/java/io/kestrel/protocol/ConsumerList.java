package io.kestrel.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The consumers on one group of the built-in bus. {@code oms-1} owns the list, and the bus adopts each version whole. Only the
 * cursors and the ends change within a version, and only upwards.
 *
 * @param entries those that are retired are oldest first
 * @param version zero until both groups have rules 5. The bus then still owns the names, and {@code oms-1} has a copy
 * @param forgottenThrough the version of the latest retirement that is no longer listed
 * @param keepsEnds false until both groups have rules 6
 * @param ends by the streams' names
 * @param recoveries what restores and forced admissions of {@code oms-1} mean for the ends
 */
public record ConsumerList(
        List<Entry> entries,
        @Since(5) long version,
        @Since(5) long forgottenThrough,
        @Since(6) boolean keepsEnds,
        @Since(6) List<End> ends,
        @Since(6) Recoveries recoveries) {
    /** The version of the rules from which a list has a version. */
    public static final int RULES = 5;

    /** The version of the rules from which a list can keep ends. */
    public static final int RULES_OF_ENDS = 6;

    public static final ConsumerList NONE = new ConsumerList(List.of(), 0, 0);

    /** In place of a cursor: a bus that lacks this registration starts it at the trim point. */
    public static final long AT_THE_TRIM = -1;

    /** So many retirements are listed, to refuse the late copies of registrations. A copy that is older than those is refused too. */
    public static final int RETIRED_KEPT = 32;

    /** So that the list fits in a call, with the cluster's own. */
    private static final int MAX_CONSUMERS = 4_096;

    /**
     * One name on one stream.
     *
     * @param bornMs tells apart the registrations that the bus made under rules 4
     * @param registration see {@link BusCall.Holder}. Zero if the bus made it
     * @param changedIn the version in which the name was last registered or retired, even if it already was
     */
    public record Entry(
            String stream,
            String name,
            long committedId,
            long bornMs,
            boolean retired,
            @Since(5) long registration,
            @Since(5) long changedIn) {
        public Entry(String stream, String name, long committedId, long bornMs, boolean retired) {
            this(stream, name, committedId, bornMs, retired, 0, 0);
        }

        public Name key() {
            return new Name(stream, name);
        }

        /**
         * Whether {@code oms-1} keeps the cursor too. The cluster's own consumers send theirs again unasked. No sender refills a
         * guest's stream, so a cursor must not outlast the messages that it covers.
         */
        public boolean isCursorCopied() {
            return !BusCall.isReserved(name) && !BusCall.isGuestStream(stream);
        }

        private Entry at(long id) {
            return new Entry(stream, name, id, bornMs, retired, registration, changedIn);
        }
    }

    /** A consumer's name on one stream. */
    public record Name(String stream, String consumer) {}

    /**
     * How far a guest's stream has come. No publisher or reader is told of a later message, so a bus that has lost some knows from
     * this which IDs are used.
     */
    public record End(String stream, String publisher, Position last) {}

    /**
     * A recovery takes this list back. If the bus has gone back too, nobody knows the ends, or even which streams there were.
     *
     * @param latest the last {@link OmsReply.Consumers#recovery} that the list allows for
     * @param usedThroughId any guest's stream may have used the IDs through this one
     */
    public record Recoveries(long latest, long usedThroughId) {
        private Recoveries orLater(Recoveries other) {
            return new Recoveries(Math.max(latest, other.latest), Math.max(usedThroughId, other.usedThroughId));
        }
    }

    public ConsumerList(List<Entry> entries, long version, long forgottenThrough) {
        this(entries, version, forgottenThrough, false, List.of(), new Recoveries(0, 0));
    }

    /** What the first message of a guest's new stream follows. */
    public Position startOfGuests() {
        return new Position(recoveries.usedThroughId, 0);
    }

    /** For a guest's stream. */
    public Position endOf(String stream) {
        return ends.stream()
                .filter(end -> end.stream.equals(stream) && end.last.id() > recoveries.usedThroughId)
                .map(End::last)
                .findFirst()
                .orElseGet(this::startOfGuests);
    }

    /** This list, allowing for a {@link OmsReply.Consumers#recovery}. */
    public ConsumerList afterRecovery(long recovery, boolean busRemembers) {
        if (recovery <= recoveries.latest) {
            return this;
        }
        long highestId = ends.stream().mapToLong(end -> end.last.id()).reduce(recoveries.usedThroughId, Math::max);
        return with(new Recoveries(recovery, busRemembers ? 0 : Math.max(recovery, Eras.leap(highestId, 0))));
    }

    private ConsumerList with(Recoveries others) {
        return new ConsumerList(entries, version, forgottenThrough, keepsEnds, ends, recoveries.orLater(others));
    }

    /** This list, keeping ends, with the later of each stream's. */
    public ConsumerList reaching(List<End> others) {
        Map<String, End> latest = new TreeMap<>();
        Stream.concat(ends.stream(), others.stream())
                .forEach(end ->
                        latest.merge(end.stream, end, (own, other) -> other.last.id() > own.last.id() ? other : own));
        return new ConsumerList(entries, version, forgottenThrough, true, List.copyOf(latest.values()), recoveries);
    }

    /** The entries that are not retired. */
    public Map<Name, Entry> living() {
        Map<Name, Entry> living = new HashMap<>();
        entries.stream().filter(entry -> !entry.retired).forEach(entry -> living.put(entry.key(), entry));
        return living;
    }

    public ConsumerList withCursors(ToLongFunction<Entry> cursorOf) {
        return new ConsumerList(
                entries.stream()
                        .map(entry -> entry.retired ? entry : entry.at(cursorOf.applyAsLong(entry)))
                        .toList(),
                version,
                forgottenThrough,
                keepsEnds,
                ends,
                recoveries);
    }

    /** This list, with the other's later ends, and each cursor that is higher there for the same registration. */
    public ConsumerList raisedTo(ConsumerList other) {
        Map<Name, Entry> theirs = other.living();
        return (other.keepsEnds ? reaching(other.ends).with(other.recoveries) : this).withCursors(own -> {
            Entry same = theirs.get(own.key());
            return same != null && same.registration == own.registration && same.bornMs == own.bornMs
                    ? Math.max(own.committedId, same.committedId)
                    : own.committedId;
        });
    }

    public boolean isAheadOf(ConsumerList other) {
        return version == other.version ? !other.raisedTo(this).equals(other) : version > other.version;
    }

    /** The first version, of a list that has none. */
    public ConsumerList first(long nowMs) {
        return new ConsumerList(entries.stream().filter(entry -> !entry.retired).toList(), nextVersion(nowMs), 0)
                .withCursors(entry -> entry.isCursorCopied() ? entry.committedId : AT_THE_TRIM);
    }

    /** The time puts it above any versions that were lost, and that a backup may bring back. */
    private long nextVersion(long nowMs) {
        return Math.max(version + 1, nowMs);
    }

    /** Why the change is refused, or empty. */
    public String objection(BusCall.Registration change) {
        Name name = new Name(change.stream(), change.consumer());
        boolean registers = change instanceof BusCall.Register;
        long next = change.nextNumber();
        Entry last = entries.stream()
                .filter(entry -> entry.key().equals(name))
                .findFirst()
                .orElse(null);
        if (next > version + 1 || (next != 0 && next <= forgottenThrough && last == null && registers)) {
            return BusCall.Registration.TOO_OLD;
        }
        if (next != 0 && last != null && last.changedIn >= next && last.retired == registers) {
            return change.overtaken();
        }
        boolean grows = registers && (last == null || last.retired) && !BusCall.isReserved(name.consumer);
        return grows && living().size() >= MAX_CONSUMERS
                ? "a group of the bus has at most " + MAX_CONSUMERS + " consumers"
                : "";
    }

    /** The next version. {@code number} goes to the registration if that is new. */
    public ConsumerList after(BusCall.Registration change, long number, long nowMs) {
        long next = nextVersion(nowMs);
        Name name = new Name(change.stream(), change.consumer());
        Entry held = living().get(name);
        List<Entry> all = new ArrayList<>(entries);
        all.removeIf(entry -> entry.key().equals(name));
        if (change instanceof BusCall.Retire) {
            all.add(new Entry(name.stream, name.consumer, 0, 0, true, 0, next));
        } else if (held == null) {
            all.add(new Entry(name.stream, name.consumer, AT_THE_TRIM, 0, false, number, next));
        } else {
            all.add(new Entry(
                    name.stream, name.consumer, held.committedId, held.bornMs, false, held.registration, next));
        }
        List<Entry> retired = all.stream().filter(Entry::retired).toList();
        if (retired.size() <= RETIRED_KEPT) {
            return new ConsumerList(List.copyOf(all), next, forgottenThrough, keepsEnds, ends, recoveries);
        }
        all.remove(retired.get(0));
        return new ConsumerList(List.copyOf(all), next, retired.get(0).changedIn, keepsEnds, ends, recoveries);
    }
}
