package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.client.Waiting;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.SetTrading;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Takes one change to every order-management group, in the order that its kind needs. */
public final class Broadcast {
    /** How long a restriction of the books waits for orders that were admitted before it, which it would cancel. */
    private static final Duration DRAIN = Duration.ofSeconds(5);

    private final List<OmsClient> groups;
    private final ExecutorService calls;

    public Broadcast(List<OmsClient> groups, ExecutorService calls) {
        this.groups = groups;
        this.calls = calls;
    }

    public void send(OmsChange change) {
        if (change instanceof SetTrading trading) {
            if (trading.state() == TradingState.OPEN || !restrict(trading)) {
                atOnce(1, first -> begin(first, trading, first.venue()));
                finishEasing(trading);
            }
            awaitCaches();
        } else if ((change instanceof OmsChange.SetLimits limits && limits.account() == 0)
                || change instanceof OmsChange.ReportTransfers
                || change instanceof OmsChange.SetFees) {
            atOnce(1, first -> first.change(change));
            spreadSettings();
        } else if (change instanceof OmsChange.OfMarket market) {
            atOnce(1, first -> first.change(market));
            if (!(market instanceof OmsChange.ClearBook)) {
                spreadSettings();
            }
            atOnce(1, first -> first.awaitMatching(market.instrument()));
        } else if (change instanceof OmsChange.Open open) {
            // Another group's resume must not reach the book ahead of the phase.
            atOnce(1, first -> {
                first.change(open);
                first.awaitMatching(open.instrument());
            });
            spreadSettings();
            finishEasing(new SetTrading(open.instrument(), TradingState.OPEN));
            awaitCaches();
        } else if (change instanceof OmsChange.Relist relist) {
            regainListings();
            groups.get(0).change(relist);
            atOnce(1, first -> first.awaitMatching(relist.instrument()));
            copyMarket();
        } else {
            atOnce(groups.size(), group -> group.change(change));
        }
    }

    /** Lets an instrument's orders in, once it is in this phase. */
    public void open(int instrument, Phase phase) {
        send(new OmsChange.Open(instrument, phase));
    }

    /** A closed one is halted in matching before any group but the first knows of it. One that is listed already keeps its state. */
    public void list(Instrument instrument, boolean closed) {
        regainListings();
        OmsClient first = groups.get(0);
        if (closed) {
            first.change(new OmsChange.ListClosed(instrument));
            first.awaitMatching(instrument.id());
        } else {
            first.change(new OmsChange.ListInstruments(List.of(instrument)));
        }
        copyMarket();
    }

    /** Must precede each new asset or listing, so that the first group gives out no number that it has lost in a forced admission. */
    void regainListings() {
        OmsClient first = groups.get(0);
        if (groups.size() > 1 && GroupSettings.mayHaveLostChanges(first)) {
            groups.stream().skip(1).forEach(group -> GroupListings.giveBack(group, first));
        }
    }

    /** Gives the other groups what they lack of the first group's assets, instruments and settings. */
    public void copyMarket() {
        inOthers(group -> GroupListings.copy(groups.get(0), group));
    }

    /** Every group asks for the state too, behind any halt that waits in it, so that none can land afterwards. */
    private void finishEasing(SetTrading trading) {
        atOnce(groups.size(), group -> {
            if (group.equals(groups.get(0))) {
                group.finish(trading);
            } else {
                followFirst(group, trading, first -> stateIn(first, trading) == trading.state());
            }
        });
    }

    private void spreadSettings() {
        inOthers(group -> GroupSettings.copy(groups.get(0), group));
    }

    private void inOthers(Consumer<OmsClient> step) {
        atOnce(groups.size(), group -> {
            if (!group.equals(groups.get(0))) {
                step.accept(group);
            }
        });
    }

    /**
     * Closes admission everywhere, and then the books. A lost group holds up neither for long. Returns false if some group has a
     * stricter state, which is left as it is.
     */
    private boolean restrict(SetTrading trading) {
        CountDownLatch draining = new CountDownLatch(groups.size());
        AtomicBoolean whole = new AtomicBoolean(true);
        long command = new SecureRandom().nextLong(Directive.SetState.ALONE + 1, Long.MAX_VALUE);
        atOnce(groups.size(), group -> {
            try {
                OmsReply.Venue seen = group.venue();
                if (trading.state() != TradingState.HALTED
                        && stateIn(group, trading).isStricterThan(trading.state())) {
                    whole.set(false);
                    return;
                }
                begin(group, trading, seen);
            } finally {
                draining.countDown();
            }
            awaitOthers(draining);
            group.finish(trading, command);
        });
        return whole.get();
    }

    private static void begin(OmsClient group, SetTrading trading, OmsReply.Venue seen) {
        group.change(new SetTrading(trading.instrument(), trading.state(), true, true), seen);
        group.drain(trading, DRAIN);
    }

    private static void awaitOthers(CountDownLatch draining) {
        try {
            boolean unused = draining.await(DRAIN.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KestrelException("interrupted while waiting for the cluster", e);
        }
    }

    /**
     * For what {@code Newcomers} copies from the first group, which must have it by now. Like it, this reads a group, then the first, and writes only if the
     * group has not changed since. So whichever of the two comes last has the first group's latest value.
     */
    private void followFirst(OmsClient group, OmsChange change, Predicate<OmsClient> stillHolds) {
        OmsReply.Venue seen = group.venue();
        if (!stillHolds.test(groups.get(0))) {
            throw new KestrelException(OmsChange.OVERTAKEN);
        }
        group.changeAsOneOfAll(change, seen);
    }

    /** A group that had yet to hear of the others' part in this change would have its next one refused. */
    private void awaitCaches() {
        Map<Integer, Long> newest = new ConcurrentHashMap<>();
        atOnce(
                groups.size(),
                group -> group.venue()
                        .matching()
                        .forEach(link -> newest.merge(link.group(), link.version(), Math::max)));
        atOnce(groups.size(), group -> {
            try {
                Await.until(
                        DRAIN,
                        () -> group.venue().matching().stream()
                                .allMatch(link -> link.version() == 0
                                        || link.version() >= newest.getOrDefault(link.group(), 0L)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static TradingState stateIn(OmsClient group, SetTrading trading) {
        return trading.instrument() == 0
                ? group.venue().state()
                : group.listing(trading.instrument()).ownState();
    }

    /** In the first so many groups. */
    private void atOnce(int count, Consumer<OmsClient> step) {
        var steps = groups.subList(0, count).stream()
                .map(group -> calls.submit(() -> step.accept(group)))
                .toList();
        List<String> failures = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            try {
                Waiting.forResult(steps.get(i));
            } catch (KestrelException e) {
                failures.add("oms-" + (i + 1) + ": " + e.getMessage());
            }
        }
        if (!failures.isEmpty()) {
            throw new KestrelException(String.join("\n", failures));
        }
    }
}
