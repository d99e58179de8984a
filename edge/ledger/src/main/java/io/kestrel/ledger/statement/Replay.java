package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Goes through one order-management group's entries in the order in which it applied them. For one use.
 *
 * <p>Each change names the last of the group's own trades before it. A {@link MakerFills maker's fill} comes right before
 * whatever first shows that the group had passed its result: an own trade, a mark or an opening.
 */
final class Replay {
    /** Hears of each change and trade. */
    interface Visitor {
        /** Something with this published time is next. */
        default void onTime(long timeMs) {}

        /** What follows comes after all the group's fills up to this result, whichever group published them. */
        default void onResult(int matchingGroup, long resultId) {}

        /** What follows may come after a change or an own trade that has not been posted. */
        default void onUnproved() {}

        /** Before its entries. */
        default void onFill(Trade fill) {}

        default void onEntry(Movement entry) {}

        /** The record lacks something here, or may. */
        default void onDoubt() {}

        /** Before the time of an opening's first change. */
        default void beforeOpening(Period period) {}

        /** What came before these balances has been skipped. All of it was dated before the time that was asked for. */
        default void onSkip(PeriodAccounts accounts) {}

        /** If not, it gets no entries of openings, nor their number. */
        default boolean comparesOpenings() {
            return true;
        }

        default boolean hasEnough() {
            return false;
        }

        /** After its entries. */
        default void onChange(Change change) {}

        /** After its entries. {@code gap} is what the period before it lacked, or null. */
        default void onOpening(Period period, long differences, @Nullable Lack gap) {}
    }

    /**
     * Why the balances are not known.
     *
     * @param fillable whether it is a gap that nobody agreed to, whose rows may yet turn up
     */
    record Lack(String text, boolean fillable) {}

    private final List<Outline> groups;
    private final Outline outline;
    private final Visitor visitor;
    private final RecordSource record;
    private final Trade trade = new Trade();
    private final UnsafeBuffer message = new UnsafeBuffer();

    /** By matching group, the last result that the group is known to have applied, with all its own trades up to it. */
    private final Long2LongHashMap settled = new Long2LongHashMap(0);

    private Messages changes;
    private Messages trades;
    private List<MakerFills> makerFills = List.of();

    // All up to these has been applied or passed over. The streams may have been read one further.
    private long doneChangeId;
    private long doneTradeId;

    private long seenTradeId;
    private long settledTradeId;
    private int periodsBegun;
    private int closings;
    private @Nullable PeriodAccounts accounts;
    private @Nullable PeriodAccounts opening;
    private boolean marked;
    private boolean metGap;
    private boolean metUnproved;
    private boolean metHole;
    private @Nullable Lack lack;
    private @Nullable Lack lackBeforeOpening;

    /** It reads nothing until it is {@link #moveTo moved to} a place. */
    Replay(RecordSource record, List<Outline> groups, Outline outline, Visitor visitor) {
        this.record = record;
        this.groups = groups;
        this.outline = outline;
        this.visitor = visitor;
        changes = messages(Streams.changes(outline.group), 0);
        trades = messages(Streams.trades(outline.group), 0);
    }

    /** Takes up the state of a replay that {@link #isResumable was resumable} there, or that had not begun, in order to play. */
    void takeUp(Place place, @Nullable PeriodAccounts there) {
        accounts = there;
        periodsBegun = place.periods();
        closings = place.closings();
        marked = place.marked();
        makerFills = List.of();
        settled.clear();
        settled.putAll(Place.mapOf(place.settled()));
    }

    /** The same, and reads the record from there. */
    void moveTo(Place place, @Nullable PeriodAccounts there) {
        takeUp(place, there);
        doneChangeId = place.changeId();
        doneTradeId = place.tradeId();
        seenTradeId = place.seenTradeId();
        settledTradeId = doneTradeId;
        changes = messages(Streams.changes(outline.group), doneChangeId);
        trades = messages(Streams.trades(outline.group), doneTradeId);
        makerFills = MakerFills.of(record, groups, outline, place);
    }

    /** It may be asked for while an event is being announced, and is then before that. */
    Place place() {
        return new Place(
                doneChangeId,
                doneTradeId,
                Math.max(seenTradeId, trades.id()),
                periodsBegun,
                closings,
                marked,
                Place.listOf(settled),
                makerFills.stream()
                        .flatMap(fills -> fills.taken(settled.get(fills.matchingGroup)).stream())
                        .toList());
    }

    /** Whether its place, names and balances are all of its state, whoever reads the record. */
    boolean isResumable() {
        return accounts != null && opening == null && lack == null && !metGap && (marked || groups.size() == 1);
    }

    /** Whether it may still have to place a maker's fill by the funds at hand. */
    boolean needsFunds() {
        PeriodAccounts latest = latestAccounts();
        return groups.size() > 1 && !marked && latest != null && latest.period.mayHaveUnmarkedFills();
    }

    /**
     * Goes as far as both streams have been posted, or as the visitor wants.
     *
     * @return true if it has only paused, resumable, after a change whose ID passed the test
     */
    boolean runUntil(LongPredicate pause) {
        boolean whole = true;
        while (whole && !visitor.hasEnough() && changes.next(outline.lastChangeId)) {
            whole = step(true);
            if (whole && isResumable() && pause.test(doneChangeId)) {
                return true;
            }
        }
        if (visitor.hasEnough()) {
            return false;
        }
        visitor.onUnproved();
        if (whole) {
            settleOwnTrades(outline.lastTradeId);
        }
        if (accounts == null || opening != null || nextPeriod() != null) {
            notYet("the opening balances of oms-" + outline.group);
        } else {
            for (MakerFills fills : makerFills) {
                settleWhile(fills, fill -> true);
                requireFillsThrough(fills, Long.MAX_VALUE);
            }
        }
        return false;
    }

    /** Goes through the changes whose trades are all posted, and after the last change through the trades up to an ID. */
    void advance(long lastTradeId) {
        while (changes.next(outline.lastChangeId)) {
            if (!step(false)) {
                return;
            }
        }
        if (doneChangeId == outline.lastChangeId && isResumable()) {
            settleOwnTrades(lastTradeId);
        }
    }

    /** Applies a fill from a daybook, which has put it in its place. */
    void play(Trade fill) {
        settle(fill);
    }

    /** The same for a change. */
    void play(Change change) {
        apply(change, doneChangeId);
    }

    /** Makes up for the own trades that a daybook has left out. */
    void playSettled(int matchingGroup, long resultId) {
        settled.put(matchingGroup, resultId);
    }

    /** Whether no maker's fill up to this result can still be posted. Ask when the visitor hears of the result. */
    boolean hasMakerFillsThrough(int matchingGroup, long resultId) {
        for (MakerFills fills : makerFills) {
            if (fills.matchingGroup == matchingGroup && !fills.isCompleteThrough(resultId)) {
                return false;
            }
        }
        return true;
    }

    /** The bytes of the change that is being applied, unless it is played. */
    DirectBuffer message() {
        return message;
    }

    Visitor visitor() {
        return visitor;
    }

    int periodsBegun() {
        return periodsBegun;
    }

    int closings() {
        return closings;
    }

    /** Those of the last opening, whole or not. */
    @Nullable
    PeriodAccounts latestAccounts() {
        return opening == null ? accounts : opening;
    }

    @Nullable
    Period nextPeriod() {
        return periodsBegun < outline.periods.size() ? outline.periods.get(periodsBegun) : null;
    }

    /** No result has the ID before a generation's first. */
    static boolean isResult(long resultId) {
        return resultId != 0 && !Generations.isStart(resultId);
    }

    int group() {
        return outline.group;
    }

    /** Those of the last whole opening so far. */
    @Nullable
    PeriodAccounts accounts() {
        return accounts;
    }

    /** Whether rows before the next opening may be lost with their ledgers. */
    boolean hasMetUnproved() {
        return metUnproved;
    }

    /** Whether rows are known to be missing since the last opening, as opposed to IDs that a jump has passed over. */
    boolean hasMetHole() {
        return metHole;
    }

    /** Null if the balances so far are known. */
    @Nullable
    Lack lack() {
        return lack;
    }

    /** Whether every maker's fill so far has been placed, if it has been posted. Ask right after a change. */
    boolean hasPlacedAll(Change change) {
        return opening == null
                && (groups.size() == 1
                        || (marked && change.marks().stream().noneMatch(mark -> mark instanceof Change.Settled)));
    }

    Long2LongHashMap settled() {
        return new Long2LongHashMap(settled);
    }

    /** Whether all of the group's own trades up to a result have been read. */
    boolean hasPassed(long matchingGroup, long resultId) {
        return settled.containsKey(matchingGroup)
                ? resultId <= settled.get(matchingGroup)
                : accounts != null
                        && Generations.of(resultId) < accounts.period.generation
                        && groups.get(0).hasJumpedOver(resultId);
    }

    /**
     * Applies the change that has been read, and the group's trades before it. Returns false if those have not all been posted.
     * On Kafka a restore's jump is posted only with the next trade, so a reader cannot wait for that.
     */
    private boolean step(boolean assumesJump) {
        doneChangeId = changes.id() - 1;
        message.wrap(changes.message.buffer(), changes.message.position(), changes.message.remaining());
        Change change = Change.CODEC.read(changes.message);
        Period next = nextPeriod();
        // Trades that were lost before they were published never come, and the next opening says where they end.
        long lastId = Math.min(change.afterTradeId(), next == null ? Long.MAX_VALUE : next.start.afterTradeId());
        settleOwnTrades(lastId);
        boolean whole = trades.id() >= lastId
                || (assumesJump && Generations.isStart(next == null ? lastId : next.start.afterTradeId()));
        if (whole) {
            apply(change, changes.id());
        }
        return whole;
    }

    private void settleOwnTrades(long lastId) {
        while (trades.next(lastId)) {
            doneTradeId = trades.id() - 1;
            trade.read(trades.message);
            if (accounts != null && Generations.of(trades.id()) > accounts.period.generation) {
                passUnprovedEnd();
            }
            settleMakerFills(trade.matchingGroup, trade.resultId - 1);
            settleUnmarkedFills(trade.timeMs, trade.matchingGroup, () -> canPay(trade));
            settle(trade);
            settledTradeId = trades.id();
            doneTradeId = settledTradeId;
            pass(trade.matchingGroup, trade.resultId);
        }
        doneTradeId = trades.id();
    }

    /** Whatever follows an unproved end, even what a promotion has settled before its opening, may have had other entries before it. */
    private void passUnprovedEnd() {
        if (metUnproved && lack == null) {
            Period next = nextPeriod();
            lack = new Lack(
                    "the record may lack entries that oms-" + outline.group + " applied before it was restored"
                            + (next == null ? "" : " at " + Instant.ofEpochMilli(next.start.timeMs()))
                            + ", and nothing proves otherwise",
                    false);
        }
    }

    private void apply(Change change, long id) {
        passUnprovedEnd();
        for (Change.Mark mark : change.marks()) {
            if (mark instanceof Change.Settled through) {
                settleMakerFills(through.matchingGroup(), through.resultId());
                pass(through.matchingGroup(), through.resultId());
            }
        }
        settleUnmarkedFills(change.timeMs(), 0, () -> accounts == null || accounts.canPay(change));
        Period starting = change.event() instanceof Change.OpeningStarted ? nextPeriod() : null;
        if (starting != null) {
            for (MakerFills fills : makerFills) {
                settleWhile(fills, starting::follows);
                requireFillsThrough(
                        fills,
                        starting.kind == Movement.Kind.RESTORE
                                ? Generations.start(starting.generation)
                                : starting.includedThrough(fills.matchingGroup));
            }
            visitor.beforeOpening(starting);
        }
        visitor.onTime(change.timeMs());
        if (starting != null) {
            startOpening(starting);
        } else if (opening != null && change.event() instanceof Change.OpeningEnded) {
            endOpening(opening);
        } else if (opening != null) {
            opening.apply(change);
        } else if (accounts != null && !(change.event() instanceof Change.OpeningBalance)) {
            // The balances of an opening whose start is lost would be added without entries, and falsify all later
            // days.
            accounts.apply(change);
        }
        marked |= change.marks().contains(new Change.MarksBegin());
        closings += change.isClosing() ? 1 : 0;
        doneChangeId = id;
        visitor.onChange(change);
    }

    /** What was lacking does no harm from here on, since an opening states everything. */
    private void startOpening(Period period) {
        periodsBegun++;
        opening = new PeriodAccounts(period, visitor::onEntry);
        marked = false;
        metGap = false;
        metUnproved = false;
        metHole = false;
        if (period.lacksPast && lack == null) {
            // An empty ledger cannot tell a restore's jump from the start of a group that was added after one.
            lack = new Lack(
                    "the balances depend on all that oms-" + outline.group + " applied before "
                            + Instant.ofEpochMilli(period.start.timeMs()) + ", which no ledger that could be read has",
                    true);
        }
        lackBeforeOpening = accounts == null && !period.lacksPast ? null : lack;
        lack = null;
    }

    private void endOpening(PeriodAccounts opened) {
        long differences = visitor.comparesOpenings() ? opened.enterOpening(accounts) : 0;
        // A survivor that had not seen a restore's opening writes that one again, in place of its own.
        boolean mayGoBack = opened.period.kind == Movement.Kind.FORCED_ADMISSION
                || (accounts != null && accounts.period.generation == opened.period.generation);
        accounts = opened;
        opening = null;
        settled.entrySet().removeIf(last -> Generations.of(last.getValue()) < opened.period.generation);
        if (mayGoBack) {
            goBackTo(opened.period);
        }
        opened.period.included.forEach(this::pass);
        visitor.onOpening(opened.period, differences, lackBeforeOpening);
    }

    /** A survivor settles again the results that only the lost members had reached. */
    private void goBackTo(Period period) {
        settled.clear();
        makerFills = MakerFills.of(record, groups, outline, Place.START);
        for (MakerFills fills : makerFills) {
            fills.dropWhile(fill -> period.follows(fill) || fill.generation < period.generation);
        }
    }

    private void settleMakerFills(int matchingGroup, long lastResultId) {
        for (MakerFills fills : makerFills) {
            if (fills.matchingGroup == matchingGroup) {
                settleWhile(fills, fill -> fill.resultId <= lastResultId);
                requireFillsThrough(fills, lastResultId);
            }
        }
        visitor.onResult(matchingGroup, lastResultId);
    }

    /** The takers' own day may end before their gap, or begin after an opening that makes up for it. */
    private void requireFillsThrough(MakerFills fills, long resultId) {
        PeriodAccounts latest = latestAccounts();
        if (latest != null && resultId > latest.period.includedThrough(fills.matchingGroup)) {
            fills.missingThrough(resultId, latest.period).ifPresent(gap -> {
                visitor.onDoubt();
                metHole = true;
                noteLack(gap.stream(), gap.missing());
            });
        }
    }

    private void settleWhile(MakerFills fills, Predicate<Trade> due) {
        while (fills.peek() != null && due.test(requireNonNull(fills.peek()))) {
            Trade fill = requireNonNull(fills.peek());
            settleUnmarkedFills(fill.timeMs, fills.matchingGroup, () -> canPay(fill));
            settleNext(fills);
        }
    }

    /**
     * Before marks began, the record does not say where a maker's fill came among the changes and the other matching
     * groups' fills. It goes by its time, but keeps to the order of results, and waits or hurries where funds would be lacking.
     */
    private void settleUnmarkedFills(long beforeMs, int exceptMatchingGroup, BooleanSupplier nextIsFunded) {
        while (!marked && opening == null) {
            MakerFills earliest = null;
            long earliestMs = Long.MAX_VALUE;
            for (MakerFills fills : makerFills) {
                Trade fill = fills.matchingGroup == exceptMatchingGroup ? null : fills.peek();
                if (fill != null
                        && fill.timeMs < earliestMs
                        && isUnmarked(fill)
                        && fills.precedesOwnTrades(fill, settledTradeId)
                        && canPay(fill)) {
                    earliest = fills;
                    earliestMs = fill.timeMs;
                }
            }
            if (earliest == null || (earliestMs > beforeMs && nextIsFunded.getAsBoolean())) {
                return;
            }
            settleNext(earliest);
        }
    }

    private boolean isUnmarked(Trade fill) {
        Map<Long, Long> unmarked = accounts == null ? null : accounts.period.unmarked;
        Period next = nextPeriod();
        return unmarked != null
                ? fill.resultId <= unmarked.getOrDefault((long) fill.matchingGroup, 0L)
                : next == null || next.follows(fill);
    }

    private boolean canPay(Trade fill) {
        return accounts == null || accounts.period.follows(fill) || accounts.canPay(fill);
    }

    private void settleNext(MakerFills fills) {
        Trade fill = requireNonNull(fills.peek());
        boolean held = accounts != null && accounts.period.holdsASideOf(fill);
        requireFillsThrough(fills, fill.resultId);
        if (held) {
            visitor.onResult(fill.matchingGroup, fill.resultId - 1);
            settle(fill);
        }
        fills.remove(held);
    }

    private void settle(Trade fill) {
        if (accounts == null || accounts.period.follows(fill)) {
            return;
        }
        visitor.onTime(fill.timeMs);
        if (!accounts.lists(fill)) {
            notYet("the listing of instrument " + fill.instrument + " in trade " + fill.id());
        }
        requireFunded(fill.buyer, fill);
        requireFunded(fill.seller, fill);
        visitor.onFill(fill);
        accounts.settle(fill);
    }

    private void requireFunded(int account, Trade fill) {
        for (Outline group : groups) {
            if (group.knows(account)) {
                return;
            }
        }
        notYet("the funds of account " + account + " in trade " + fill.id());
    }

    private void pass(long matchingGroup, long resultId) {
        if (lack == null && resultId > settled.get(matchingGroup)) {
            settled.put(matchingGroup, resultId);
        }
    }

    private Messages messages(String stream, long afterId) {
        return new Messages(record, stream, afterId, missing -> onGap(stream, missing));
    }

    private void onGap(String stream, Piece.Missing missing) {
        visitor.onDoubt();
        metGap = true;
        Gap gap = missing.gap();
        boolean beforeOpening = gap.to().id() <= openedAfter(stream);
        boolean restore = gap.cause().isRestore();
        // A group that is added after a restore starts with a jump too. Its first opening says whether it had a past.
        boolean passedOver = gap.isJump() && (restore || beforeOpening || periodsBegun == 0);
        metHole |= !passedOver;
        metUnproved |= gap.cause() == Gap.Cause.UNPROVED && !beforeOpening;
        if (!passedOver || (restore && !missing.unanswered().isEmpty())) {
            noteLack(stream, missing);
        }
    }

    private void noteLack(String stream, Piece.Missing missing) {
        Gap gap = missing.gap();
        boolean restore = gap.cause().isRestore();
        if (lack != null && lack.fillable) {
            return;
        }
        if (restore && !missing.unanswered().isEmpty()) {
            lack = new Lack(
                    "the balances depend on what followed ID " + gap.from().id() + " of " + stream
                            + " before a restore, which a ledger that does not answer may have: "
                            + missing.unanswered(),
                    true);
        } else if (gap.isJump()) {
            lack = new Lack(
                    "the balances depend on what followed ID " + gap.from().id() + " of " + stream
                            + " before a restore, and no ledger that could be read says which of that counts."
                            + " Start every ledger. If that does not help, restore the record from a backup that was taken after that restore."
                            + " If 0.6.0 or earlier made it, empty any ledger that has rows inside the others' gap",
                    true);
        } else {
            lack = new Lack(
                    "the balances depend on " + gap.range() + " of " + stream
                            + (restore ? ", which a restore has left out" : ", which no ledger that could be read has"),
                    !restore);
        }
    }

    /** The trades' jump may be read only after the opening that follows it. */
    private long openedAfter(String stream) {
        PeriodAccounts latest = latestAccounts();
        return latest == null || !Streams.kind(stream).equals("trades") ? 0 : latest.period.start.afterTradeId();
    }

    private void notYet(String what) {
        visitor.onDoubt();
        if (lack == null) {
            lack = new Lack("no ledger that could be read has posted " + what + " yet", false);
        }
    }
}
