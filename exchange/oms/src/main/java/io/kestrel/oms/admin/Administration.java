package io.kestrel.oms.admin;

import static io.kestrel.oms.tables.RefusedException.refuseIf;
import static java.util.Objects.requireNonNull;

import io.kestrel.oms.output.ChangeWriter;
import io.kestrel.oms.output.MatchingLink;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.sessions.Logins;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.Occupancy;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.RecordShare;
import io.kestrel.oms.tables.RefusedException;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.AddAccounts;
import io.kestrel.protocol.OmsChange.ListInstruments;
import io.kestrel.protocol.OmsChange.Revoke;
import io.kestrel.protocol.OmsChange.SetLimits;
import io.kestrel.protocol.OmsChange.SetRules;
import io.kestrel.protocol.OmsChange.SetSupplyCap;
import io.kestrel.protocol.OmsChange.SetTrading;
import io.kestrel.protocol.OmsChange.StopAccount;
import io.kestrel.protocol.OmsChange.Transfer;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.AuditEntry;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.RollCall;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Applies operators' changes, and writes each into the audit trail and the changes stream. */
public final class Administration {
    private static final Pattern ACCOUNT_NUMBER = Pattern.compile("[1-9][0-9]{0,8}");
    private static final int MAX_SUBJECT_CHARS = 128;
    private static final Identity FIRST_GROUP = new Identity(Scope.NODE, "oms-1", 1);

    private final OmsState state;
    private final Treasury treasury;
    private final Logins sessions;
    private final MatchingLink matching;
    private final ChangeWriter changes;
    private final Reporter reporter;
    private final RecentChanges recent;
    private final BustDesk busts;
    private final MarketDesk markets;

    public Administration(
            OmsState state,
            Treasury treasury,
            Logins sessions,
            MatchingLink matching,
            ChangeWriter changes,
            Reporter reporter,
            BustDesk busts) {
        this.busts = busts;
        this.reporter = reporter;
        this.state = state;
        this.treasury = treasury;
        this.sessions = sessions;
        this.matching = matching;
        this.changes = changes;
        this.recent = new RecentChanges(state);
        markets = new MarketDesk(state, matching, reporter);
    }

    public OmsReply onChange(OmsCall.Admin call, long timeMs) {
        boolean ordered = state.venue.hasRules4() && !(call.change() instanceof Transfer);
        Optional<OmsReply> earlier = call.change() instanceof Transfer transfer
                ? treasury.replyWithoutChange(transfer, call.payer(), timeMs)
                : ordered ? recent.earlierReply(call) : Optional.empty();
        if (earlier.isPresent()) {
            return earlier.get();
        }
        boolean reserves = call.change() instanceof Transfer transfer && treasury.onlyReserves(transfer);
        String action = AuditText.of(call.change()) + (reserves ? "the key is kept for another group" : "");
        AuditEntry entry;
        try {
            if (ordered) {
                recent.requireNotOvertaken(call);
            }
            List<Change.Event> effects = apply(call.change(), call.clearedBy(), timeMs);
            entry = state.auditTrail.add(timeMs, call.by(), action, "");
            if (!reserves) {
                publish(entry, effects);
            }
        } catch (RefusedException e) {
            entry = state.auditTrail.add(timeMs, call.by(), action, requireNonNull(e.getMessage()));
        }
        if (ordered) {
            recent.add(call, entry);
        }
        return entry.error().isEmpty() ? new OmsReply.Done(false) : new OmsReply.Failed(entry.error());
    }

    public void onForcedAdmission(long timeMs) {
        AuditEntry entry = state.auditTrail.add(
                timeMs,
                new Identity(Scope.NODE, "force-admission", 1),
                "went on from a forced member: changes made after the entry before this one may have been lost",
                "");
        publish(entry, List.of());
    }

    /** Counts another group's resume as a change here, so that it overtakes a halt which is still on its way to this group. */
    public void onResumeElsewhere(RollCall call, long timeMs) {
        var resume = new OmsCall.Admin(
                new Identity(Scope.NODE, "oms-" + call.asker(), 1),
                new SetTrading(call.instrument(), TradingState.OPEN));
        AuditEntry entry = state.auditTrail.add(timeMs, resume.by(), "note " + AuditText.of(resume.change()), "");
        recent.add(resume, entry);
        publish(entry, List.of());
    }

    /** Matching has passed on the first group's settings. */
    public void onSettings(Settings settings, long timeMs) {
        if (markets.isNews(settings)) {
            state.settings.setVersion(settings.instrument(), settings.version());
            // A forced admission restates every instrument's, which would crowd the history out.
            if (!settings.equals(state.settings.of(settings.instrument()))) {
                List<Change.Event> effects = markets.take(settings, timeMs);
                publish(state.auditTrail.add(timeMs, FIRST_GROUP, "take " + AuditText.of(settings), ""), effects);
            }
        }
    }

    private void publish(AuditEntry entry, List<Change.Event> effects) {
        if (state.venue.hasRules2()) {
            changes.write(entry, effects);
        }
    }

    /** Applies one change, and returns what a ledger needs to know of it. */
    private List<Change.Event> apply(OmsChange change, List<Integer> clearedBy, long timeMs) {
        if (change instanceof Transfer transfer) {
            List<Change.Event> moved = treasury.transfer(transfer, clearedBy, timeMs);
            transfer.movements().forEach(movement -> reporter.transferred(movement, timeMs));
            return moved;
        } else if (change instanceof ListInstruments list) {
            return markets.list(list.instruments(), timeMs);
        } else if (change instanceof OmsChange.ListClosed closed) {
            return markets.listClosed(closed, timeMs);
        } else if (change instanceof OmsChange.CopyListings copy) {
            return markets.copy(copy, timeMs);
        } else if (change instanceof OmsChange.CopySettings copy) {
            return markets.copy(copy, timeMs);
        } else if (change instanceof OmsChange.Relist relist) {
            return markets.relist(relist, timeMs);
        } else if (change instanceof OmsChange.Open open) {
            markets.open(open, timeMs);
        } else if (change instanceof OmsChange.SeedLastPrices seed) {
            markets.seed(seed);
        } else if (change instanceof OmsChange.AddAsset add) {
            return new ListingDraft(state).name(add);
        } else if (change instanceof Revoke revoke) {
            revoke(revoke.key());
            return List.of(ChangeWriter.revoked(revoke.key()));
        } else if (change instanceof SetSupplyCap supply) {
            treasury.setSupplyCap(supply.cap());
        } else if (change instanceof OmsChange.ClearAlarm clear) {
            long strays = state.venue.get(VenueTable.STRAY_RESULTS);
            refuseIf(
                    strays > clear.strayResults(),
                    "there are now " + strays + " contradictions, not " + clear.strayResults());
            state.venue.clearAlarms();
        } else if (change instanceof AddAccounts add) {
            addAccounts(add.accounts());
        } else if (change instanceof SetTrading trading) {
            markets.setTrading(trading, timeMs);
        } else if (change instanceof StopAccount stop) {
            stop(stop);
        } else if (change instanceof OmsChange.SetShared mode) {
            setShared(mode, timeMs);
        } else if (change instanceof SetLimits limits) {
            setFor(
                    limits.account(),
                    () -> limits.equals(new SetLimits(
                            0, defaults().ordersPerSecond(), defaults().openOrders())),
                    () -> setLimits(limits));
        } else if (change instanceof OmsChange.SetFees fees) {
            matching.requireRules5();
            setFor(
                    fees.account(),
                    () -> fees.rates().equals(List.of(defaults().fees())),
                    () -> state.fees.set(fees, this::slotOf));
        } else if (change instanceof OmsChange.OfMarket market) {
            return markets.change(market, timeMs);
        } else if (change instanceof OmsChange.BustTrade trade) {
            busts.begin(trade.bust());
        } else if (change instanceof OmsChange.ReportTransfers report) {
            setFor(
                    0,
                    () -> report.on() == defaults().reportsTransfers(),
                    () -> state.venue.setReportsTransfers(report.on()));
        } else if (change instanceof OmsChange.SetCapacity set) {
            refuseIf(!state.venue.hasRules2(), "capacities need version 2 of the rules");
            state.capacities.set(set.table(), set.rows(), set.ignoreMemory());
        } else if (change instanceof SetRules rules) {
            refuseIf(
                    rules.version() < state.venue.rulesVersion(),
                    "the rules are at version " + state.venue.rulesVersion() + " and cannot go back");
        } else {
            throw new NoOtherCase(change);
        }
        return List.of();
    }

    /** Sets a default for all accounts, or one account's own. */
    private void setFor(int account, BooleanSupplier holds, Runnable setting) {
        if (account == 0 && markets.isLeftToFirst(0)) {
            MarketDesk.requireAsFirst(holds.getAsBoolean());
            return;
        }
        setting.run();
        if (account == 0) {
            matching.settings.onChanged(0);
        }
    }

    private Settings.OfVenue defaults() {
        return (Settings.OfVenue) state.settings.of(0);
    }

    private void addAccounts(AccountRange range) {
        refuseIf(
                range.first() < 1
                        || range.last() < range.first()
                        || range.last() > AccountRange.MAX_ACCOUNT
                        || range.stride() < 1,
                "accounts must rise from 1 to at most " + AccountRange.MAX_ACCOUNT + ", with a positive stride");
        List<AccountRange> placed = state.accounts.ranges();
        if (state.venue.hasRules5()) {
            if (placed.stream().noneMatch(held -> held.covers(range))) {
                List<AccountRange> merged = AccountRange.merged(
                        Stream.concat(placed.stream(), Stream.of(range)).toList());
                requireRoomForRanges(merged.size());
                state.accounts.replaceRanges(merged);
            }
        } else if (!placed.contains(range)) {
            requireRoomForRanges(placed.size() + 1);
            state.accounts.place(range);
        }
    }

    private static void requireRoomForRanges(int count) {
        refuseIf(
                count > Accounts.MAX_RANGES,
                "this group holds its limit of " + Accounts.MAX_RANGES + " account ranges");
    }

    private void stop(StopAccount stop) {
        int slot = slotOf(stop.account());
        state.accounts.setFlag(slot, Accounts.STOPPED, stop.stopped());
        if (stop.cancelOrders()) {
            matching.cancelOrders(slot);
        }
    }

    private void setShared(OmsChange.SetShared mode, long timeMs) {
        int slot = slotOf(mode.account());
        refuseIf(!sessions.setShared(slot, mode.shared()), "this group has no room for another account that trades");
        if (mode.forgetsFuture()) {
            state.shared.forgetFuture(slot, timeMs);
        }
    }

    private void setLimits(SetLimits limits) {
        refuseIf(limits.ordersPerSecond() < 0 || limits.openOrders() < 0, "a limit is negative");
        if (limits.account() == 0) {
            state.venue.set(VenueTable.RATE_LIMIT, limits.ordersPerSecond());
            state.venue.set(VenueTable.ORDER_LIMIT, limits.openOrders());
        } else {
            int slot = slotOf(limits.account());
            state.accounts.setFlag(slot, Accounts.OWN_LIMITS, true);
            state.accounts.setDetail(slot, Accounts.RATE_LIMIT, limits.ordersPerSecond());
            state.accounts.setDetail(slot, Accounts.ORDER_LIMIT, limits.openOrders());
        }
    }

    private void revoke(Identity key) {

        refuseIf(
                key.subject().length() > MAX_SUBJECT_CHARS,
                "a key's subject has at most " + MAX_SUBJECT_CHARS + " characters");
        boolean broker = key.scope() == Scope.BROKER;
        refuseIf(broker && AccountRange.ofSubject(key.subject()).isEmpty(), AccountRange.BROKERS_SUBJECT);
        refuseIf(
                !broker
                        && key.scope().isOfAccount()
                        && !ACCOUNT_NUMBER.matcher(key.subject()).matches(),
                "a " + key.scope().name().toLowerCase(Locale.ROOT) + " key's subject is an account number");
        if (!state.revocations.contains(key)) {
            RecordShare.REVOCATIONS.refuseBeyond(state.revocations.bytes(), state, "revoked keys");
            if (state.venue.hasRules3() && key.reachesReplicas()) {
                state.revocations.reserveShared(key);
            }
        }
        state.revocations.add(key);
        if (key.scope() == Scope.TRADE) {
            sessions.onKeyRevoked(Integer.parseInt(key.subject()), key.serial());
        } else if (broker) {
            sessions.brokers.onKeyRevoked(key);
        } else if (key.scope() == Scope.WATCH) {
            reporter.shutOut(Report.Kind.SESSION_ENDED, Integer.parseInt(key.subject()), 0, Outcome.REVOKED_KEY);
        } else if (state.venue.hasRules6()) {
            sessions.onRetired(key);
        }
    }

    private int slotOf(int accountId) {
        refuseIf(!state.accounts.isPlaced(accountId), "account " + accountId + " is not in this group");
        new Occupancy(state).requireRoomForAccount(accountId);
        return state.accounts.open(accountId);
    }
}
