package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Order-management groups of two accounts each, which settle one matching group's fills at their own pace, and publish what they do. */
final class ModelVenue {
    /** Nobody runs out. */
    private static final long FUNDS = 1_000_000_000;

    final int groups;
    final List<String> streams = new ArrayList<>();

    long nowMs;
    State state = new State();

    private final Random random;
    private final Map<String, NavigableMap<Long, Block>> published = new HashMap<>();
    private final Set<Balance> had = new HashSet<>();
    private int generation = 1;
    private int transfers;

    /** A holding's units right after an entry, or at any time if the reference is empty. */
    record Balance(int account, int asset, String reference, long units) {}

    /** What a backup or a standby's cut holds. */
    static final class State {
        final Map<String, Position> ends = new TreeMap<>();

        /** The IDs of the rows that have led to it. */
        final Map<String, List<Long>> ancestry = new TreeMap<>();

        private final Map<List<Integer>, Long> units = new HashMap<>();
        private final List<Trade> fills = new ArrayList<>();
        private final Map<Integer, Long> settled = new HashMap<>();
        private final Map<Integer, Boolean> owesMark = new HashMap<>();
        private long resultId;
        private long timeMs;

        private State copy() {
            var copy = new State();
            copy.ends.putAll(ends);
            ancestry.forEach((stream, ids) -> copy.ancestry.put(stream, new ArrayList<>(ids)));
            copy.units.putAll(units);
            copy.fills.addAll(fills);
            copy.settled.putAll(settled);
            copy.owesMark.putAll(owesMark);
            copy.resultId = resultId;
            return copy;
        }
    }

    ModelVenue(int groups, long nowMs, Random random) {
        this.groups = groups;
        this.nowMs = nowMs;
        this.random = random;
        eachGroup().forEach(group -> streams.addAll(List.of(Streams.changes(group), Streams.trades(group))));
        streams.forEach(stream -> state.ends.put(stream, Position.START));
        for (int account = 1; account <= 2 * groups; account++) {
            move(account, 0, FUNDS, "");
            move(account, 1, FUNDS, "");
        }
        eachGroup().forEach(group -> open(group, Change.Cause.START, List.of()));
    }

    int generation() {
        return generation;
    }

    /** Of every generation, by ID. */
    NavigableMap<Long, Block> rows(String stream) {
        return published.computeIfAbsent(stream, unused -> new TreeMap<>());
    }

    long lastId(String stream) {
        return requireNonNull(state.ends.get(stream)).id();
    }

    boolean hasHad(Balance balance) {
        return had.contains(balance);
    }

    void transfer() {
        int account = 1 + random.nextInt(2 * groups);
        long units = (random.nextBoolean() ? 1 : -1) * random.nextLong(1, 100_000);
        String key = "k" + transfers++;
        change(groupOf(account), new Change.Transferred(key, 0, 1, account, 0, units));
        move(account, 0, units, key);
    }

    void match() {
        int buyer = 1 + random.nextInt(2 * groups);
        match(buyer, 1 + (buyer + random.nextInt(2 * groups - 1)) % (2 * groups));
    }

    void match(int buyer, int seller) {
        matchUnsettled(buyer, seller);
        eachGroup().filter(group -> random.nextInt(4) > 0).forEach(this::settle);
    }

    /** The buyer is the taker. */
    void matchUnsettled(int buyer, int seller) {
        var fill = new Trade();
        fill.timeMs = nowMs;
        fill.generation = generation;
        fill.matchingGroup = 1;
        fill.resultId = ++state.resultId;
        fill.instrument = 1;
        fill.takerBuys = true;
        fill.buyer = buyer;
        fill.seller = seller;
        fill.price = random.nextLong(1, 300);
        fill.quantity = random.nextLong(1, 300);
        state.fills.add(fill);
    }

    void settleAll() {
        eachGroup().forEach(this::settle);
    }

    boolean isAtRest() {
        return eachGroup().mapToLong(this::settledBy).distinct().count() == 1;
    }

    void closeDays() {
        eachGroup().forEach(group -> {
            mark(group, new Change.Settled(1, settledBy(group)));
            mark(group, new Change.Closed());
        });
    }

    State save() {
        State saved = state.copy();
        saved.timeMs = nowMs;
        return saved;
    }

    void forceAdmission() {
        forceAdmission(1 + random.nextInt(groups));
    }

    /** The group goes on from a survivor that lacks a deposit. */
    void forceAdmission(int group) {
        move(2 * group, 0, -random.nextLong(100_000), "");
        open(group, Change.Cause.FORCED_ADMISSION, List.of());
    }

    /** Settles what was between the groups at a cut, in a generation of its own. */
    void settleInterim(State cut) {
        long resumeMs = nowMs;
        nowMs = cut.timeMs;
        startGeneration(cut);
        settleAll();
        nowMs = resumeMs;
    }

    /** A release up to 0.6.0 gives no ranges. A group that they do not name is added again. */
    void restore(State backup, List<Cutoff.Range> cutoff) {
        startGeneration(backup);
        state.resultId = Generations.start(generation);
        state.fills.clear();
        eachGroup().forEach(group -> {
            state.settled.put(group, state.resultId);
            boolean known =
                    cutoff.isEmpty() || cutoff.stream().anyMatch(range -> Streams.source(range.stream()) == group);
            open(group, known ? Change.Cause.RESTORE : Change.Cause.START, group == 1 ? cutoff : List.of());
        });
    }

    private void startGeneration(State from) {
        generation++;
        state = from.copy();
        streams.forEach(stream -> state.ends.put(stream, Generations.founding(generation)));
    }

    private void settle(int group) {
        for (Trade fill : state.fills) {
            if (fill.resultId > settledBy(group)) {
                state.settled.put(group, fill.resultId);
                settleSide(group, fill, fill.buyer, 1);
                settleSide(group, fill, fill.seller, -1);
                if (groupOf(fill.buyer) == group) {
                    append(Streams.trades(group), fill::write);
                } else if (groupOf(fill.seller) == group) {
                    state.owesMark.put(group, true);
                }
            }
        }
    }

    private void settleSide(int group, Trade fill, int account, int sign) {
        if (groupOf(account) == group) {
            move(account, 0, -sign * fill.price * fill.quantity, fill.id().toString());
            move(account, 1, sign * fill.quantity, fill.id().toString());
        }
    }

    private void move(int account, int asset, long units, String reference) {
        long after = state.units.merge(List.of(account, asset), units, Long::sum);
        had.add(new Balance(account, asset, reference, after));
        had.add(new Balance(account, asset, "", after));
    }

    private void open(int group, Change.Cause cause, List<Cutoff.Range> cutoff) {
        state.owesMark.remove(group);
        change(group, new Change.OpeningStarted(cause, cutoff.size()));
        cutoff.forEach(range -> change(group, range.line()));
        change(group, new Change.SettledThrough(1, settledBy(group)));
        change(group, new Change.Listed(new Instrument(1, "A-USD", "1", "1", 1, 1, 0), new Terms(1, 1, false)));
        for (int account = 2 * group - 1; account <= 2 * group; account++) {
            for (int asset = 0; asset < 2; asset++) {
                long units = requireNonNull(state.units.get(List.of(account, asset)));
                change(group, new Change.OpeningBalance(account, asset, units));
            }
        }
        change(group, new Change.OpeningEnded(4), new Change.MarksBegin());
    }

    private void mark(int group, Change.Mark mark) {
        change(group, new Change.Operated("oms", ""), mark);
    }

    private void change(int group, Change.Event event, Change.Mark... marks) {
        if (state.owesMark.remove(group) != null) {
            mark(group, new Change.Settled(1, settledBy(group)));
        }
        var change = new Change(nowMs, lastId(Streams.trades(group)), transfers, event, List.of(marks));
        append(Streams.changes(group), out -> Change.CODEC.write(change, out));
    }

    private void append(String stream, Consumer<Writer> message) {
        var out = new Writer();
        message.accept(out.beginMessage());
        out.endMessage();
        Block row = Block.of(requireNonNull(state.ends.get(stream)), 1, out.view());
        state.ends.put(stream, row.last());
        state.ancestry
                .computeIfAbsent(stream, unused -> new ArrayList<>())
                .add(row.last().id());
        rows(stream).put(row.last().id(), row);
    }

    private long settledBy(int group) {
        return state.settled.getOrDefault(group, 0L);
    }

    private IntStream eachGroup() {
        return IntStream.rangeClosed(1, groups);
    }

    private static int groupOf(int account) {
        return (account + 1) / 2;
    }
}
