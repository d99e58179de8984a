package io.kestrel.oms;

import static io.kestrel.oms.RefusedException.refuseIf;
import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Instrument;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Applies operators' changes, and writes each into the audit trail. */
final class Administration {
    private static final Pattern SYMBOL = Pattern.compile("[A-Za-z0-9._/-]{1,32}");
    private static final Pattern POSITIVE_DECIMAL = Pattern.compile("(?=.*[1-9])[0-9]{1,18}(\\.[0-9]{1,18})?");
    private static final Pattern ACCOUNT_NUMBER = Pattern.compile("[1-9][0-9]{0,8}");
    private static final int MAX_SUBJECT_CHARS = 128;

    private final OmsState state;
    private final Treasury treasury;
    private final Sessions sessions;
    private final MatchingLink matching;

    Administration(OmsState state, Treasury treasury, Sessions sessions, MatchingLink matching) {
        this.state = state;
        this.treasury = treasury;
        this.sessions = sessions;
        this.matching = matching;
    }

    OmsReply onChange(OmsCall.Admin call, long timeMs) {
        Optional<OmsReply> earlier =
                call.change() instanceof Transfer transfer ? treasury.earlierReply(transfer) : Optional.empty();
        if (earlier.isPresent()) {
            return earlier.get();
        }
        String error = "";
        try {
            apply(call.change());
        } catch (RefusedException e) {
            error = requireNonNull(e.getMessage());
        }
        state.auditTrail.add(
                new AuditEntry(state.auditTrail.size() + 1L, timeMs, call.by(), AuditText.of(call.change()), error));
        return error.isEmpty() ? new OmsReply.Done(false) : new OmsReply.Failed(error);
    }

    void onForcedAdmission(long timeMs) {

        state.auditTrail.add(new AuditEntry(
                state.auditTrail.size() + 1L,
                timeMs,
                new Identity(Scope.NODE, "force-admission", 1),
                "went on from a forced member: changes made after the entry before this one may have been lost",
                ""));
    }

    private void apply(OmsChange change) {
        if (change instanceof Transfer transfer) {
            treasury.transfer(transfer);
        } else if (change instanceof SetSupplyCap supply) {
            treasury.setSupplyCap(supply.cap());
        } else if (change instanceof ListInstruments list) {
            list(list.instruments());
        } else if (change instanceof AddAccounts add) {
            addAccounts(add.accounts());
        } else if (change instanceof SetTrading trading) {
            int instrument = trading.instrument();
            refuseIf(
                    instrument != 0 && state.venue.matchingGroup(instrument) == 0,
                    "instrument " + instrument + " is not listed");
            state.venue.setState(instrument, trading.state());
        } else if (change instanceof StopAccount stop) {
            stop(stop);
        } else if (change instanceof SetLimits limits) {
            setLimits(limits);
        } else if (change instanceof Revoke revoke) {
            revoke(revoke.key());
        } else {
            int version = ((SetRules) change).version();
            refuseIf(
                    version < state.venue.rulesVersion(),
                    "the rules are at version " + state.venue.rulesVersion() + " and cannot go back");
        }
    }

    private void list(List<Instrument> instruments) {
        Map<Integer, Instrument> added = new LinkedHashMap<>();
        Set<String> symbols = new HashSet<>();
        for (Instrument instrument : instruments) {
            checkForm(instrument);
            int id = instrument.id();
            Instrument listed = state.venue.matchingGroup(id) != 0 ? state.venue.instrument(id) : added.get(id);
            if (listed == null) {
                String symbol = instrument.symbol();
                refuseIf(state.venue.hasSymbol(symbol) || !symbols.add(symbol), "the symbol " + symbol + " is taken");
                added.put(id, instrument);
            } else if (!listed.equals(instrument)) {
                throw new RefusedException("instrument " + id + " is listed already, as " + AuditText.of(listed));
            }
        }
        added.values().forEach(state.venue::list);
        matching.openStreams();
    }

    private static void checkForm(Instrument instrument) {
        String name = "instrument " + instrument.id();
        int group = instrument.matchingGroup();
        refuseIf(
                instrument.id() < 1 || instrument.id() > Instrument.MAX_ID,
                name + " is not from 1 to " + Instrument.MAX_ID);
        refuseIf(
                group < 1 || group > Instrument.MAX_MATCHING_GROUP,
                name + " needs a matching group from 1 to " + Instrument.MAX_MATCHING_GROUP);
        refuseIf(
                !SYMBOL.matcher(instrument.symbol()).matches(),
                name + " needs a symbol of 1 to 32 letters, digits or . _ / -");
        refuseIf(
                !POSITIVE_DECIMAL.matcher(instrument.tick()).matches()
                        || !POSITIVE_DECIMAL.matcher(instrument.lot()).matches(),
                name + " needs a tick and a lot that are positive decimals, such as 0.01");
    }

    private void addAccounts(AccountRange range) {
        refuseIf(
                range.first() < 1
                        || range.last() < range.first()
                        || range.last() > AccountRange.MAX_ACCOUNT
                        || range.stride() < 1,
                "accounts must rise from 1 to at most " + AccountRange.MAX_ACCOUNT + ", with a positive stride");
        List<AccountRange> placed = state.accounts.ranges();
        if (!placed.contains(range)) {
            refuseIf(
                    placed.size() >= Accounts.MAX_RANGES,
                    "this group holds its limit of " + Accounts.MAX_RANGES + " account ranges");
            state.accounts.place(range);
        }
    }

    private void stop(StopAccount stop) {
        int slot = slotOf(stop.account());
        state.accounts.setFlag(slot, Accounts.STOPPED, stop.stopped());
        if (stop.cancelOrders()) {
            matching.cancelOrders(slot);
        }
    }

    private void setLimits(SetLimits limits) {
        refuseIf(limits.ordersPerSecond() < 0 || limits.openOrders() < 0, "a limit is negative");
        if (limits.account() == 0) {
            state.venue.set(Venue.RATE_LIMIT, limits.ordersPerSecond());
            state.venue.set(Venue.ORDER_LIMIT, limits.openOrders());
        } else {
            int slot = slotOf(limits.account());
            state.accounts.setFlag(slot, Accounts.OWN_LIMITS, true);
            state.accounts.setDetail(slot, Accounts.RATE_LIMIT, limits.ordersPerSecond());
            state.accounts.setDetail(slot, Accounts.ORDER_LIMIT, limits.openOrders());
        }
    }

    private void revoke(Identity key) {
        boolean trades = key.scope() == Scope.TRADE;
        refuseIf(
                key.subject().length() > MAX_SUBJECT_CHARS,
                "a key's subject has at most " + MAX_SUBJECT_CHARS + " characters");
        refuseIf(
                trades && !ACCOUNT_NUMBER.matcher(key.subject()).matches(),
                "a trade key's subject is an account number");
        state.revocations.add(key);
        if (trades) {
            sessions.onKeyRevoked(Integer.parseInt(key.subject()), key.serial());
        }
    }

    private int slotOf(int account) {
        refuseIf(!state.accounts.isPlaced(account), "account " + account + " is not in this group");
        return state.accounts.open(account);
    }
}
