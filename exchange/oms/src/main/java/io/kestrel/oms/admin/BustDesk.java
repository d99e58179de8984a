package io.kestrel.oms.admin;

import static io.kestrel.oms.tables.RefusedException.refuseIf;

import io.kestrel.oms.funds.Settlement;
import io.kestrel.oms.output.ChangeWriter;
import io.kestrel.oms.output.MatchingLink;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.tables.Busts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.RecordShare;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Bust;
import io.kestrel.protocol.Bust.Stage;
import io.kestrel.protocol.Bust.Status;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.Postings;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.TradeId;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.Notice;
import io.kestrel.state.Pool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** This group's part in a {@link Bust}: it reserves what its sides must give back, and then undoes their postings or lets go. */
public final class BustDesk {
    private static final Identity BY = new Identity(Scope.NODE, "bust", 1);

    /** In the order of a side's {@link Postings}. */
    private static final Change.Part[] PARTS = Change.Part.values();

    private final int group;
    private final int house;
    private final OmsState state;
    private final MatchingLink matching;
    private final ChangeWriter changes;
    private final Reporter reporter;
    private final Settlement settlement;

    private record Undoing(int account, int asset, long units, Change.Reversal reversal) {}

    public BustDesk(
            int group,
            OmsState state,
            MatchingLink matching,
            ChangeWriter changes,
            Reporter reporter,
            Settlement settlement) {
        this.group = group;
        this.state = state;
        this.matching = matching;
        this.changes = changes;
        this.reporter = reporter;
        this.settlement = settlement;
        house = AccountRange.houseOf(group);
    }

    /** For an operator. */
    void begin(Bust bust) {
        refuseIf(bust.buyer().omsGroup() != group, "a bust begins in the buyer's group");
        refuseIf(!isPossible(bust), "no trade can have had these terms");
        matching.requireRules5();
        refuseIf(
                state.venue.effectivePressure(bust.id().matchingGroup()) == Pressure.FULL,
                OmsChange.Transfer.OVERLOADED);
        Status earlier = state.busts.status(bust.id());
        refuseIf(earlier.hasBegun(), earlier.text());
        refuseIf(
                state.venue.hasRules6() && bust.id().generation() != Generations.of(state.accounts.reportsStart()),
                Bust.fromBeforeARestore(bust.id()));
        Status vote = reserve(bust);
        refuseIf(!vote.hasBegun(), vote.text());
        matching.direct(bust.id().matchingGroup(), new Directive.BustVote(bust, vote));
    }

    public void onStep(Notice.BustStep step, long timeMs) {
        Bust bust = step.bust();
        Status status = step.status();
        if (status.stage() == Stage.RESERVED) {
            matching.direct(bust.id().matchingGroup(), new Directive.BustVote(bust, reserve(bust)));
        } else if (state.busts.status(bust.id()).stage() != Stage.RESERVED) {
            state.venue.count(VenueTable.STRAY_RESULTS);
        } else {
            debts(bust).forEach(debt -> hold(debt, -debt.amount()));
            state.busts.set(bust.id(), status);
            boolean done = status.stage() == Stage.DONE;
            var entry = state.auditTrail.add(timeMs, BY, "bust trade " + bust.id(), done ? "" : status.text());
            if (done) {
                changes.write(entry, undo(bust));
                ownSides(bust).forEach(buys -> reporter.busted(bust, buys, postings(bust, buys), timeMs));
            }
        }
    }

    private boolean isPossible(Bust bust) {
        TradeId id = bust.id();
        return id.matchingGroup() > 0
                && id.matchingGroup() == state.venue.matchingGroup(bust.instrument())
                && id.resultId() > 0
                && bust.timeMs() > 0
                && bust.buyer().account() != bust.seller().account()
                && Stream.of(true, false)
                        .allMatch(buys -> bust.side(buys).order() > 0
                                && bust.postings(state.venue, buys).isPresent());
    }

    /** Reserves all that this group must give back, or nothing. */
    private Status reserve(Bust bust) {
        Optional<Status> refusal = obstacle(bust).or(() -> shortfall(bust));
        if (refusal.isEmpty()) {
            debts(bust).forEach(debt -> hold(debt, debt.amount()));
            state.busts.set(bust.id(), Status.RESERVED);
        }
        return refusal.orElse(Status.RESERVED);
    }

    private Optional<Status> obstacle(Bust bust) {
        int account = bust.side(bust.buyer().omsGroup() == group).account();
        Status earlier = state.busts.status(bust.id());
        if (earlier.hasBegun() || !isPossible(bust)) {
            return Optional.of(new Status(Stage.NOT_HELD, account));
        } else if (settlement.settledThrough(bust.id().matchingGroup())
                < bust.id().resultId()) {
            return Optional.of(new Status(Stage.NOT_SETTLED, account));
        } else if (earlier.stage() == Stage.UNASKED
                && ListingDraft.bytes(state) + Busts.ROW_BYTES > RecordShare.LISTINGS.bytes(state.capacities)) {
            return Optional.of(new Status(Stage.NO_ROOM, account));
        }
        return undoings(bust).stream()
                .filter(one -> one.account != house || one.reversal.part() != Change.Part.FEE)
                .filter(one -> !state.accounts.isPlaced(one.account) || holding(one.account, one.asset) == Pool.NONE)
                .map(one -> new Status(Stage.NOT_HELD, one.account))
                .findFirst();
    }

    private Optional<Status> shortfall(Bust bust) {
        return debts(bust).stream()
                .map(debt -> new Status(Stage.SHORT, debt.account(), debt.asset(), debt.amount() - reservable(debt)))
                .filter(status -> status.units() > 0)
                .findFirst();
    }

    private long reservable(Movement debt) {
        if (debt.account() == house) {
            return state.house.available(debt.asset());
        }
        int holding = holding(debt.account(), debt.asset());
        return Math.min(state.holdings.available(holding), Long.MAX_VALUE - state.holdings.frozen(holding));
    }

    /** Negative units are let go. */
    private void hold(Movement debt, long units) {
        if (debt.account() == house) {
            state.house.freeze(debt.asset(), units);
        } else {
            state.holdings.unfreeze(holding(debt.account(), debt.asset()), -units);
            state.busts.addFrozen(debt.asset(), units);
        }
        state.holdings.raiseVersion();
    }

    private List<Change.Event> undo(Bust bust) {
        List<Undoing> all = undoings(bust);
        List<Change.Event> moved = new ArrayList<>();
        for (Undoing one : all) {
            if (one.account == house) {
                state.house.credit(one.asset, one.units);
            } else {
                state.holdings.credit(holding(one.account, one.asset), one.units);
            }
            moved.add(new Change.Transferred(
                    "bust " + bust.id(),
                    moved.size(),
                    all.size(),
                    one.account,
                    one.asset,
                    one.units,
                    List.of(one.reversal)));
        }
        state.holdings.raiseVersion();
        return moved;
    }

    /** What each holding loses in all, if it does. */
    private List<Movement> debts(Bust bust) {
        record Holding(int account, int asset) {}
        Map<Holding, Long> owed = new LinkedHashMap<>();
        undoings(bust).forEach(one -> owed.merge(new Holding(one.account, one.asset), -one.units, Long::sum));
        return owed.entrySet().stream()
                .filter(debt -> debt.getValue() > 0)
                .map(debt -> new Movement(debt.getKey().account, debt.getKey().asset, debt.getValue()))
                .toList();
    }

    /** The opposite of each posting that the trade made in this group. Credits come first, so that no balance dips below zero. */
    private List<Undoing> undoings(Bust bust) {
        List<Undoing> all = new ArrayList<>();
        ownSides(bust).forEach(buys -> {
            Postings postings = postings(bust, buys);
            for (int at = 0; at < postings.count(); at++) {
                all.add(new Undoing(
                        bust.side(buys).account(),
                        postings.asset(at),
                        -postings.units(at),
                        new Change.Reversal(bust, buys, PARTS[at])));
            }
            if (postings.houseUnits() != 0) {
                all.add(new Undoing(
                        house,
                        postings.houseAsset(),
                        -postings.houseUnits(),
                        new Change.Reversal(bust, buys, Change.Part.FEE)));
            }
        });
        all.sort(Comparator.comparing(one -> one.units < 0));
        return all;
    }

    /** True stands for the buyer's. */
    private Stream<Boolean> ownSides(Bust bust) {
        return Stream.of(true, false).filter(buys -> bust.side(buys).omsGroup() == group);
    }

    private Postings postings(Bust bust, boolean buys) {
        return bust.postings(state.venue, buys).orElseThrow();
    }

    private int holding(int account, int asset) {
        return state.holdings.find(state.accounts.slot(account), asset);
    }
}
