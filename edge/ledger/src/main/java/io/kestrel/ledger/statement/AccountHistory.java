package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.TradeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pages of one account's fills, busts or transfers, in the order of its statements. Going from page to page skips and repeats nothing,
 * whichever ledger answers.
 *
 * @param closer asked only if nothing else proves the place of the latest entries
 */
public record AccountHistory(
        RecordSource ledgers, List<Daybook> daybooks, int omsGroups, DailyStatement.Closer closer, long nowMs) {
    /** A page covers so much time at most, which bounds the work of a quiet account's. */
    private static final long MOST_MINUTES = 31 * Draft.DAY_MS / Draft.MINUTE_MS;

    /** A minute that is so long ago can get no more entries. */
    private static final long SETTLED_MINUTES = Outline.SKEW_MS / Draft.MINUTE_MS;

    public sealed interface Item {}

    /** One side of a trade, in ticks and lots. A negative fee is a rebate. */
    public record Fill(
            TradeId id,
            long timeMs,
            Instrument instrument,
            boolean buy,
            boolean maker,
            long price,
            long lots,
            long order,
            Asset feeAsset,
            long feeUnits)
            implements Item {}

    /** A fill that was undone at this time. It stays among the fills. */
    public record Busted(long timeMs, Fill fill) implements Item {}

    public record Transfer(String key, long timeMs, Asset asset, long units) implements Item {}

    /** {@code next} also serves to ask for what has yet to happen. */
    public record Page<T>(List<T> items, Cursor next, boolean more) {}

    /**
     * Where a page starts: at the first entry from a time on, or after the named one, which is looked for from there. Minutes are cut
     * as days are, so they never fall. The time rests on no date that a closing can still overrule; only the hint does.
     */
    public record Cursor(long timeMs, String afterName, Optional<Hint> hint) {
        private static final Pattern TEXT =
                Pattern.compile("([0-9]{1,15})_([0-9bs.-]{0,80})(?:_([0-9]{1,15})_([0-9]{1,15})_([0-9]{1,15}))?");

        /**
         * A later time to look from, which holds unless one entry's date is overruled.
         *
         * @param datedMs that date. If it is in a later minute, the named entry is before the time
         * @param closedMs the time of the last closing before that entry, or zero
         */
        public record Hint(long timeMs, long datedMs, long closedMs) {}

        public Cursor(long timeMs, String afterName) {
            this(timeMs, afterName, Optional.empty());
        }

        public static Cursor from(long timeMs) {
            return new Cursor(timeMs, "");
        }

        public static Cursor parse(String text) {
            Matcher parts = TEXT.matcher(text);
            if (!parts.matches()) {
                throw new IllegalArgumentException("that is not the 'next' of an earlier page");
            }
            IntToLongFunction number = group -> Long.parseLong(parts.group(group));
            return new Cursor(
                    number.applyAsLong(1),
                    parts.group(2),
                    parts.group(3) == null
                            ? Optional.empty()
                            : Optional.of(
                                    new Hint(number.applyAsLong(3), number.applyAsLong(4), number.applyAsLong(5))));
        }

        @Override
        public String toString() {
            return timeMs + "_" + afterName
                    + hint.map(it -> "_" + it.timeMs + "_" + it.datedMs + "_" + it.closedMs)
                            .orElse("");
        }

        /** The same place without a hint, as the record now stands. */
        private Cursor resolvedIn(Outline outline) {
            return hint.filter(it -> it.datedMs <= outline.latestRightMs(outline.closingsThrough(it.closedMs)))
                    .map(it -> new Cursor(it.timeMs, it.datedMs - it.timeMs < Draft.MINUTE_MS ? afterName : ""))
                    .orElse(new Cursor(timeMs, afterName));
        }

        /** The same place, without the hint if a closing has confirmed that. */
        private Cursor confirmedIn(Outline outline) {
            return hint.filter(it -> {
                        int closings = outline.closingsThrough(it.closedMs);
                        return outline.isFinalAfter(closings) && it.datedMs <= outline.latestRightMs(closings);
                    })
                    .map(it -> resolvedIn(outline))
                    .orElse(this);
        }
    }

    /** Throws a {@link KestrelException} if the record lacks something that the page may have. */
    public <T extends Item> Page<T> page(int account, Class<T> kind, Cursor from, int limit) {
        return RecordView.withAny(ledgers, daybooks, omsGroups, readings -> {
            var first = new Pager<>(account, kind, from, limit);
            first.read(readings);
            if (!first.leftOut) {
                return first.page();
            }
            String refusal = closer.close();
            if (!refusal.isEmpty()) {
                if (first.items.isEmpty()) {
                    throw new KestrelException("the record does not yet prove the next entry's place: " + refusal);
                }
                return first.page();
            }
            var second = new Pager<>(account, kind, from, limit);
            second.read(readings);
            return second.page();
        });
    }

    private final class Pager<T extends Item> implements Replay.Visitor {
        final List<T> items = new ArrayList<>();
        boolean leftOut;

        private final int account;
        private final Class<T> kind;
        private final int limit;

        /** The named entry was not after this minute when it was given. */
        private final long namedMinute;

        private Cursor from;
        private long firstMinute;
        private long endMinute;
        private @Nullable RecordView reading;
        private @Nullable Outline outline;
        private @Nullable Replay replay;
        private List<Replay> takers = List.of();
        private Cursor next;
        private long nextMinute;
        private long minute = -1;

        // The entry that has set the minute: its date, and how many closings came before it.
        private long datedMs;
        private int datedClosings;

        private boolean hasSkipped;
        private boolean found;
        private boolean stopped;
        private boolean full;
        private boolean minutesMayRise;
        private boolean inFuture;

        /** A closing has confirmed a future time that is within the page, so all later entries are, whatever their own times. */
        private boolean isClosedAhead;

        /** Entries were taken to come before the page for want of a time, and no later entry has confirmed that. */
        private boolean passedOverLatest;

        Pager(int account, Class<T> kind, Cursor from, int limit) {
            this.account = account;
            this.kind = kind;
            this.limit = limit;
            namedMinute = from.hint.map(Cursor.Hint::timeMs).orElse(from.timeMs) / Draft.MINUTE_MS;
            next = from;
            startAt(from);
        }

        private void startAt(Cursor start) {
            from = start;
            firstMinute = start.timeMs / Draft.MINUTE_MS;
            nextMinute = firstMinute;
            endMinute = firstMinute + MOST_MINUTES < settledMinute() ? firstMinute + MOST_MINUTES : Long.MAX_VALUE;
        }

        void read(Supplier<RecordView> readings) {
            reading = readings.get();
            // After a restore an account can be in another group.
            Optional<Outline> holder = reading.outlines.stream()
                    .filter(group -> group.knows(account))
                    .max(Comparator.comparingInt(this::lastGenerationIn));
            if (holder.isPresent()) {
                outline = holder.get();
                next = from.confirmedIn(outline);
                startAt(from.resolvedIn(outline));
                takers = omsGroups == 1
                        ? List.of()
                        : reading.ends().stream()
                                .filter(end -> end.group() != holder.get().group)
                                .toList();
                replay = reading.replayOf(outline, this);
                reading.run(replay, account, firstMinute * Draft.MINUTE_MS, Integer.MAX_VALUE);
                require(replay.lack());
                leftOut |= passedOverLatest;
            }
        }

        Page<T> page() {
            if (passedOverLatest) {
                throw new KestrelException(
                        "the latest entries are from the future, so this host's clock or the venue's is wrong");
            }
            if (!found && !from.afterName.isEmpty()) {
                throw new IllegalArgumentException("the record has no entry that this page could follow");
            }
            // Otherwise whoever waits for a quiet account's next entry would have ever more to go through.
            long doneMinute = Math.min(Math.min(minute - 1, endMinute), settledMinute());
            boolean skips = !full && !leftOut && !minutesMayRise && doneMinute > nextMinute + 1;
            return new Page<>(items, skips ? cursorAt(doneMinute, "", next) : next, hasEnough() || leftOut);
        }

        /** Until a closing has judged the date that set the current minute, the place is only a hint, on a cursor that needs no such date. */
        private Cursor cursorAt(long atMinute, String afterName, Cursor sure) {
            long timeMs = atMinute * Draft.MINUTE_MS;
            return requireNonNull(outline).isFinalAfter(datedClosings)
                    ? new Cursor(timeMs, afterName)
                    : new Cursor(
                            sure.timeMs,
                            sure.afterName,
                            Optional.of(new Cursor.Hint(timeMs, datedMs, outline.closedMs(datedClosings))));
        }

        @Override
        public void onSkip(PeriodAccounts accounts) {
            hasSkipped = true;
        }

        @Override
        public boolean hasEnough() {
            return full || (minute >= endMinute && !minutesMayRise && (found || from.afterName.isEmpty()));
        }

        @Override
        public void onTime(long publishedMs) {
            int closings = requireNonNull(replay).closings();
            long timeMs = hasSkipped || minute >= 0
                    ? publishedMs
                    : requireNonNull(reading).firstTimeMs(requireNonNull(outline), publishedMs, closings);
            boolean overruled = timeMs > requireNonNull(outline).latestRightMs(closings);
            if (stopped || (overruled && outline.isFinalAfter(closings))) {
                return;
            }
            if (overruled && timeMs <= nowMs + Outline.SKEW_MS) {
                // Only the clocks' return speaks against it, and a reader's closing may void that.
                stopped = true;
                return;
            }
            // A closing has yet to judge such a time. Leaving it out means that an entry's minute can only rise.
            inFuture = overruled || timeMs > nowMs + Outline.SKEW_MS;
            minutesMayRise |= inFuture;
            isClosedAhead |= inFuture && timeMs / Draft.MINUTE_MS >= firstMinute && outline.isFinalAfter(closings);
            passedOverLatest &= inFuture || isClosedAhead;
            if (!inFuture && timeMs / Draft.MINUTE_MS > minute) {
                minute = timeMs / Draft.MINUTE_MS;
                datedMs = timeMs;
                datedClosings = closings;
            }
        }

        @Override
        public void onResult(int matchingGroup, long resultId) {
            for (Replay other : takers) {
                stopped |= Replay.isResult(resultId) && !other.hasPassed(matchingGroup, resultId);
            }
        }

        /** With one group, neither the order of fills nor that of transfers depends on what is still to be posted. */
        @Override
        public void onUnproved() {
            stopped |= omsGroups > 1;
        }

        /** The entry that the page should follow may be among those that a restore has left out. It then follows all of them. */
        @Override
        public void beforeOpening(Period period) {
            long openingMinute = period.start.timeMs() / Draft.MINUTE_MS;
            if (requireNonNull(replay).hasMetUnproved() && !from.afterName.isEmpty() && openingMinute >= firstMinute) {
                found |= openingMinute > namedMinute
                        || IntStream.rangeClosed(1, replay.periodsBegun())
                                .anyMatch(earlier -> from.afterName.startsWith(earlier + "."));
            }
        }

        @Override
        public void onOpening(Period period, long differences, Replay.@Nullable Lack gap) {
            require(minute >= firstMinute && gap != null && gap.fillable() ? gap : null);
        }

        @Override
        public void onFill(Trade fill) {
            if (fill.buyer == account) {
                offer(fill, true);
            }
            if (fill.seller == account) {
                offer(fill, false);
            }
        }

        @Override
        public void onChange(Change change) {
            if (change.event() instanceof Change.Transferred moved && moved.account() == account) {
                PeriodAccounts accounts = requireNonNull(replay).accounts();
                String id = change.number() + "-" + moved.index();
                if (accounts != null && moved.reversal().isEmpty()) {
                    var transfer =
                            new Transfer(moved.key(), change.timeMs(), accounts.asset(moved.asset()), moved.units());
                    offer(transfer, change.timeMs(), id);
                } else if (accounts != null && moved.reversal().get(0).part() == Change.Part.PAYMENT) {
                    Change.Reversal reversal = moved.reversal().get(0);
                    offer(
                            new Busted(change.timeMs(), sideOf(reversal.bust().trade(), reversal.buy(), accounts)),
                            change.timeMs(),
                            id);
                }
            }
        }

        private void offer(Trade fill, boolean buys) {
            PeriodAccounts accounts = requireNonNull(requireNonNull(replay).accounts());
            if (accounts.period.accounts.contains(account) && accounts.lists(fill)) {
                offer(sideOf(fill, buys, accounts), fill.timeMs, fill.id() + (buys ? "b" : "s"));
            }
        }

        private static Fill sideOf(Trade fill, boolean buys, PeriodAccounts accounts) {
            Instrument instrument = accounts.instrument(fill.instrument);
            boolean maker = buys != fill.takerBuys && !fill.auction;
            long fee = buys == fill.takerBuys ? fill.takerFee : fill.makerFee;
            Asset feeAsset = accounts.asset(buys == (fee >= 0) ? instrument.base() : instrument.quote());
            long order = buys ? fill.buyerRequest : fill.sellerRequest;
            return new Fill(
                    fill.id(), fill.timeMs, instrument, buys, maker, fill.price, fill.quantity, order, feeAsset, fee);
        }

        private void offer(Item item, long timeMs, String id) {
            if (!kind.isInstance(item) || hasEnough()) {
                return;
            }
            leftOut |= stopped;
            passedOverLatest |= (inFuture || isClosedAhead) && minute < firstMinute;
            if (stopped || minute < firstMinute) {
                return;
            }
            // A fill that a forced admission has lost is entered again in the next period.
            String name = requireNonNull(replay).periodsBegun() + "." + id;
            boolean wanted = found || (from.afterName.isEmpty() && (minute > firstMinute || isDue(timeMs)));
            found = wanted || name.equals(from.afterName);
            full = wanted && items.size() == limit;
            if (wanted && !full) {
                items.add(kind.cast(item));
            }
            if (found && !full) {
                long sureMinute = Math.min(minute, requireNonNull(outline).closedMs(datedClosings) / Draft.MINUTE_MS);
                next = cursorAt(minute, name, new Cursor(sureMinute * Draft.MINUTE_MS, name));
                nextMinute = minute;
            }
        }

        /** All of a whole minute is wanted, whatever the clocks said. */
        private boolean isDue(long timeMs) {
            return timeMs >= from.timeMs || from.timeMs % Draft.MINUTE_MS == 0;
        }

        private long settledMinute() {
            return nowMs / Draft.MINUTE_MS - SETTLED_MINUTES;
        }

        private int lastGenerationIn(Outline group) {
            return group.periods.stream()
                    .filter(period -> period.accounts.contains(account))
                    .mapToInt(period -> period.generation)
                    .max()
                    .orElse(0);
        }

        private void require(Replay.@Nullable Lack lack) {
            if (lack != null) {
                throw new KestrelException(lack.text());
            }
        }
    }
}
