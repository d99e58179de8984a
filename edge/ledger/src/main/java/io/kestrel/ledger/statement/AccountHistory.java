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
     * as days are, so they never fall.
     */
    public record Cursor(long timeMs, String afterName) {
        private static final Pattern TEXT = Pattern.compile("([0-9]{1,15})_([0-9bs.-]{0,80})");

        public static Cursor from(long timeMs) {
            return new Cursor(timeMs, "");
        }

        public static Cursor parse(String text) {
            Matcher parts = TEXT.matcher(text);
            if (!parts.matches()) {
                throw new IllegalArgumentException("that is not the 'next' of an earlier page");
            }
            return new Cursor(Long.parseLong(parts.group(1)), parts.group(2));
        }

        @Override
        public String toString() {
            return timeMs + "_" + afterName;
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
        private final Cursor from;
        private final int limit;
        private final long firstMinute;
        private final long endMinute;
        private @Nullable Outline outline;
        private @Nullable Replay replay;
        private List<Replay> takers = List.of();
        private Cursor next;
        private long minute = -1;
        private boolean found;
        private boolean stopped;
        private boolean full;
        private boolean minutesMayRise;
        private boolean inFuture;

        /** Entries were taken to come before the page for want of a time, and no later entry has confirmed that. */
        private boolean passedOverLatest;

        Pager(int account, Class<T> kind, Cursor from, int limit) {
            this.account = account;
            this.kind = kind;
            this.from = from;
            this.limit = limit;
            next = from;
            firstMinute = from.timeMs / Draft.MINUTE_MS;
            endMinute = firstMinute + MOST_MINUTES < settledMinute() ? firstMinute + MOST_MINUTES : Long.MAX_VALUE;
        }

        void read(Supplier<RecordView> readings) {
            RecordView reading = readings.get();
            // After a restore an account can be in another group.
            Optional<Outline> holder = reading.outlines.stream()
                    .filter(group -> group.knows(account))
                    .max(Comparator.comparingInt(this::lastGenerationIn));
            if (holder.isPresent()) {
                outline = holder.get();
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
            boolean skips = !full && !leftOut && !minutesMayRise && doneMinute > next.timeMs / Draft.MINUTE_MS + 1;
            return new Page<>(
                    items, skips ? new Cursor(doneMinute * Draft.MINUTE_MS, "") : next, hasEnough() || leftOut);
        }

        @Override
        public boolean hasEnough() {
            return full || (minute >= endMinute && !minutesMayRise && (found || from.afterName.isEmpty()));
        }

        @Override
        public void onTime(long timeMs) {
            int closings = requireNonNull(replay).closings();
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
            passedOverLatest &= inFuture;
            minute = inFuture ? minute : Math.max(minute, timeMs / Draft.MINUTE_MS);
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
                found |= openingMinute > firstMinute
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
            passedOverLatest |= inFuture && minute < firstMinute;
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
                next = new Cursor(minute * Draft.MINUTE_MS, name);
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
