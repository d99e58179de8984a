package io.kestrel.oms;

import io.kestrel.platform.Crew;
import io.kestrel.state.FreeLists;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Applies part of an entry on several threads, with the very writes and output that one would make. See docs/partitions.md.
 *
 * <ol>
 *   <li>The caller deals the items out by their accounts' partitions.
 *   <li>Each thread applies its own, through a fork of the state. What they would write to anything common is postponed. An item that
 *       needs more is left, and with it the rest of its partition.
 *   <li>The caller merges: in the order of the log, it carries out what was postponed, and applies what was left.
 * </ol>
 */
final class Partitions implements Crew.Job {
    /** A deal's items and output stay in the second cache. */
    private static final int MOST_ITEMS = 4_096;

    /** Applies to the whole state. */
    final Clerk clerk;

    final Work.Deal deal = new Work.Deal();

    private final OmsState state;
    private final Function<OmsState, Clerk> clerks;
    private final byte[] handOfPartition = new byte[FreeLists.PARTITIONS];
    private final byte[] handOfItem = new byte[MOST_ITEMS];
    private Hand[] hands = new Hand[0];
    private Crew crew = Crew.NONE;
    private Function<Clerk, Work> kind = Clerk::requests;
    private int threads;
    private int size;

    private long dealtItems;
    private long leftItems;

    Partitions(OmsState state, Function<OmsState, Clerk> clerks) {
        this.state = state;
        this.clerks = clerks;
        clerk = clerks.apply(state);
    }

    void employ(Crew helpers) {
        crew = helpers;
    }

    /** Whether about this many items are better dealt out. Balances that have overflowed share a table. */
    boolean areWorthDealing(int items) {
        return threadsFor(items) > 1;
    }

    private int threadsFor(int items) {
        return state.venue.hasRules5() && state.holdings.overflowed() == 0 && state.amends.coversAllTotals()
                ? crew.threadsFor(items)
                : 1;
    }

    /** Starts a deal, if {@link #areWorthDealing}. It may be dropped. */
    boolean begin(int items) {
        int offered = threadsFor(items);
        if (offered == 1) {
            return false;
        }
        if (offered != threads) {
            shareAmong(offered);
        }
        size = 0;
        for (int hand = 0; hand < threads; hand++) {
            hands[hand].items.clear();
        }
        return true;
    }

    private void shareAmong(int offered) {
        threads = offered;
        while (hands.length < threads) {
            hands = Arrays.copyOf(hands, hands.length + 1);
            hands[hands.length - 1] = new Hand();
        }
        // The caller also deals and merges, so any odd partitions go to the others.
        for (int partition = 0; partition < handOfPartition.length; partition++) {
            handOfPartition[partition] = (byte) (threads - 1 - partition % threads);
        }
    }

    int size() {
        return size;
    }

    boolean hasRoomFor(int items) {
        return size + items <= MOST_ITEMS;
    }

    /** Deals the next item to its account's thread. */
    void add(int slot, int detail, long first, long second) {
        byte hand = handOfPartition[FreeLists.partitionOf(slot)];
        handOfItem[size++] = hand;
        hands[hand].items.add(slot, detail, first, second);
    }

    /** Applies what has been dealt. Set the fields of {@link #deal} first. */
    void apply(Function<Clerk, Work> ofKind) {
        kind = ofKind;
        deal.size = size;
        state.memory.setForked(true);
        crew.run(threads, this);
        state.memory.setForked(false);
        for (int hand = 0; hand < threads; hand++) {
            hands[hand].join();
        }
        merge();
        dealtItems += size;
    }

    @Override
    public boolean advance(int part) {
        return hands[part].advance();
    }

    private void merge() {
        Work whole = kind.apply(clerk);
        whole.begin(deal);
        Hand[] all = hands;
        for (int at = 0; at < size; at++) {
            Hand hand = all[handOfItem[at]];
            if (!hand.postponed.carryOutItem()) {
                applyLeft(whole, hand);
            }
            hand.merged++;
        }
    }

    /** Its rules may count the orders and amends, and must not see those that come after it. */
    private void applyLeft(Work whole, Hand hand) {
        int laterOrders = 0;
        int laterAmends = 0;
        for (int other = 0; other < threads; other++) {
            laterOrders += hands[other].unmerged(hands[other].orders);
            laterAmends += hands[other].unmerged(hands[other].amends);
        }
        state.addToCounts(-laterOrders, -laterAmends);
        whole.prepare(hand.items, hand.merged, 1);
        whole.apply(0);
        state.addToCounts(laterOrders, laterAmends);
        leftItems++;
    }

    /** How many items forks have applied since this process started. */
    long sharedItems() {
        return dealtItems - leftItems;
    }

    /** How many they have left to the merge. */
    long leftItems() {
        return leftItems;
    }

    /** One thread's part of a deal. */
    private final class Hand {
        final Items items = new Items(MOST_ITEMS);
        final Postponed postponed = new Postponed();

        // The fork's counts before each item, and after the last.
        final int[] orders = new int[MOST_ITEMS + 1];
        final int[] amends = new int[MOST_ITEMS + 1];

        int merged;

        private final OmsState fork = new OmsState(state, postponed);
        private final Clerk ownClerk = clerks.apply(fork);
        private int applied;

        @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
        private int fetched;

        /** A bit for each partition that has had an item left. */
        private int stopped;

        boolean advance() {
            Work work = kind.apply(ownClerk);
            if (applied == 0) {
                items.fetch();
                fetched = deal.entry.fetch();
                fork.open();
                postponed.clear();
                stopped = 0;
                work.begin(deal);
                noteCounts(0);
            }
            int count = Math.min(Run.MESSAGES, items.size - applied);
            if (count > 0) {
                work.prepare(items, applied, count);
                applyRun(work, applied, count);
                applied += count;
            }
            return applied < items.size;
        }

        private void applyRun(Work work, int first, int count) {
            for (int at = 0; at < count; at++) {
                int partition = 1 << FreeLists.partitionOf(items.slot(first + at));
                boolean local = (stopped & partition) == 0 && work.isLocal(at);
                if (local) {
                    work.apply(at);
                } else {
                    stopped |= partition;
                }
                postponed.endItem(local);
                noteCounts(first + at + 1);
            }
        }

        private void noteCounts(int item) {
            orders[item] = fork.orders.count();
            amends[item] = fork.amends.count();
        }

        int unmerged(int[] counts) {
            return counts[items.size] - counts[merged];
        }

        void join() {
            postponed.fetch();
            state.join(fork);
            applied = 0;
            merged = 0;
        }
    }
}
