package io.kestrel.client;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Operates one order-management group, from any thread. A refusal or a timeout is a {@link KestrelException}. */
public final class OmsClient {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    private final GroupClient group;
    private final Identity identity;
    private final Duration timeout;

    OmsClient(GroupClient group, Identity identity) {
        this(group, identity, DEFAULT_TIMEOUT);
    }

    private OmsClient(GroupClient group, Identity identity, Duration timeout) {
        this.group = group;
        this.identity = identity;
        this.timeout = timeout;
    }

    /** The group has answered, and this call has changed nothing. After any other failure, a change may have been made. */
    public static final class Refused extends KestrelException {
        private static final long serialVersionUID = 1;

        public Refused(String cause) {
            super(cause);
        }
    }

    /** The same client with another limit on each call. */
    public OmsClient within(Duration limit) {
        return new OmsClient(group, identity, limit);
    }

    /**
     * Needs an admin key. After a timeout send the same one again. A change is refused if another to the same setting overtakes
     * it, so however late a copy arrives, it undoes nothing. A change of state returns once matching has made it, and
     * applies to the accounts of every group. A resume also waits until no other group has an earlier halt that could undo it.
     */
    public OmsReply.Done change(OmsChange change) {
        return change instanceof OmsChange.Transfer
                ? call(new OmsCall.Admin(identity, change), OmsReply.Done.class)
                : change(change, venue());
    }

    /** The same for a change that rests on an earlier {@link #venue}. It is refused if its setting has been changed since. */
    public OmsReply.Done change(OmsChange change, OmsReply.Venue seen) {
        OmsReply.Done done = changeAsOneOfAll(change, seen);
        if (change instanceof OmsChange.SetTrading trading
                && trading.state() == TradingState.OPEN
                && !trading.admissionFirst()) {
            TradingChange pending = new TradingChange(this, trading);
            // No call goes through older matching, so the first wait may end only because that has been upgraded.
            for (int rounds = seen.matching().stream()
                                    .allMatch(link -> link.unheard().isEmpty())
                            ? 1
                            : 2;
                    rounds > 0;
                    rounds--) {
                call(new OmsCall.CallRoll(trading.instrument()), OmsReply.Done.class);
                pending.awaitOtherGroups(timeout);
            }
            pending.require(pending.outcome(timeout));
        }
        return done;
    }

    /** The same for a caller that takes the change to every group itself, so that a resume need not wait for the others. */
    public OmsReply.Done changeAsOneOfAll(OmsChange change, OmsReply.Venue seen) {
        OmsReply.Done done = call(new OmsCall.Admin(identity, change, seen), OmsReply.Done.class);
        if (change instanceof OmsChange.SetTrading trading && !trading.admissionFirst()) {
            confirm(trading);
        }
        return done;
    }

    /** Waits, at most this long, until matching has the orders that the group admitted before a change of state. */
    public void drain(OmsChange.SetTrading change, Duration patience) {
        new TradingChange(this, change).unconfirmedAfter(patience);
    }

    /** Ends a change that was made with {@link OmsChange.SetTrading#admissionFirst}, and returns once matching has it. */
    public void finish(OmsChange.SetTrading change) {
        finish(change, Directive.SetState.ALONE);
    }

    /** The same for a change that goes through several groups. Give each of them the same random {@code command}, above 1. */
    public void finish(OmsChange.SetTrading change, long command) {
        call(new OmsCall.RestrictBooks(change.instrument(), command), OmsReply.Done.class);
        confirm(new OmsChange.SetTrading(change.instrument(), change.state()));
    }

    /** Waits until an instrument's matching group has carried out all that this group has sent it so far. */
    public void awaitMatching(int instrument) {
        List<String> awaited = new TradingChange(this, new OmsChange.SetTrading(instrument, TradingState.OPEN))
                .unconfirmedAfter(timeout);
        if (!awaited.isEmpty()) {
            throw new KestrelException("still waiting for " + awaited.get(0) + " after " + timeout.toSeconds()
                    + " s. It makes the change when it is back");
        }
    }

    private void confirm(OmsChange.SetTrading change) {
        TradingChange pending = new TradingChange(this, change);
        TradingState outcome = pending.outcome(timeout);
        if (change.state().isStricterThan(outcome)) {
            // The group had not heard of the last easing, and has now.
            call(new OmsCall.Admin(identity, change, venue()), OmsReply.Done.class);
            outcome = pending.outcome(timeout);
        }
        pending.require(outcome);
    }

    /** Of an instrument that is listed. */
    public OmsReply.Listing listing(int instrument) {
        return query(new OmsCall.GetInstruments(instrument - 1), OmsReply.Instruments.class).listings().stream()
                .filter(listing -> listing.instrument().id() == instrument)
                .findFirst()
                .orElseThrow(() -> new KestrelException("instrument " + instrument + " is not listed"));
    }

    /**
     * Applies a transfer in this group, and its key once in the whole venue. Every other group clears the key first, so all
     * must answer. After a timeout send the same one again.
     *
     * @param groups all order-management groups, in any order, with or without this one
     */
    public OmsReply.Done transfer(OmsChange.Transfer transfer, List<OmsClient> groups) {
        var keyAlone = new OmsChange.Transfer(transfer.key(), List.of(), transfer.issuedMs());
        List<OmsClient> others =
                groups.stream().filter(other -> !other.group.equals(group)).toList();
        int payer = others.isEmpty() ? 0 : venue().group();
        List<Integer> clearedBy = new ArrayList<>();
        for (OmsClient other : others) {
            String name = "another group";
            try {
                int number = other.venue().group();
                name = "oms-" + number;
                if (number != payer) {
                    other.call(new OmsCall.Admin(other.identity, keyAlone, payer, List.of()), OmsReply.Done.class);
                    clearedBy.add(number);
                }
            } catch (KestrelException e) {
                return earlierPayment(transfer, name, e);
            }
        }
        return call(new OmsCall.Admin(identity, transfer, 0, clearedBy), OmsReply.Done.class);
    }

    /** Releases before 0.3.0 paid keys that other groups will not clear, such as one key in each group. */
    private OmsReply.Done earlierPayment(OmsChange.Transfer transfer, String other, KestrelException failure) {
        String cause = other + " did not clear the key: " + failure.getMessage()
                + "\nThis attempt moved nothing; kestrel history shows whether an earlier one did";
        var uncertain = new KestrelException(cause, failure);
        try {
            return call(new OmsCall.Admin(identity, transfer, venue().group(), List.of()), OmsReply.Done.class);
        } catch (KestrelException e) {
            if (e instanceof Refused && failure instanceof Refused) {
                throw new Refused(cause);
            }
            uncertain.addSuppressed(e);
            throw uncertain;
        }
    }

    /** Ends the days before this time for good. A read key is enough. */
    public OmsReply.DaysClosed closeDays(long nowMs) {
        return call(new OmsCall.CloseDays(nowMs), OmsReply.DaysClosed.class);
    }

    /** The date that the group gives its entries now. A read key is enough. */
    public OmsReply.Date date() {
        if (venue().rulesVersion() < OmsCall.GetDate.RULES) {
            throw new Refused("asking for the venue's date needs version " + OmsCall.GetDate.RULES
                    + " of the rules; finish the upgrade first");
        }
        return call(new OmsCall.GetDate(), OmsReply.Date.class);
    }

    /** See {@link OmsCall.CopyClaim}. */
    public void copyClaim(Identity brokerKey) {
        call(new OmsCall.CopyClaim(brokerKey), OmsReply.Done.class);
    }

    /** Sees everything that was committed before the call. */
    public <R extends OmsReply> R query(OmsCall.Query query, Class<R> replyType) {
        return call(query, replyType);
    }

    public OmsReply.Venue venue() {
        return query(new OmsCall.GetVenue(), OmsReply.Venue.class);
    }

    /** The rates of an account's next order, or the default for 0. */
    public OmsReply.Fees fees(int account) {
        return query(new OmsCall.GetFees(account), OmsReply.Fees.class);
    }

    /** Every asset that has been named or used by a listing, by ID. */
    public List<Asset> assets() {
        List<Asset> all = new ArrayList<>();
        for (boolean more = true; more; ) {
            int fromId = all.isEmpty() ? 0 : all.get(all.size() - 1).id() + 1;
            OmsReply.Assets page = query(new OmsCall.GetAssets(fromId), OmsReply.Assets.class);
            all.addAll(page.assets());
            more = page.more();
        }
        return all;
    }

    /** Every revoked key, oldest first. */
    public List<Identity> revocations() {
        return KeyBans.revokedIn(page -> query(page, OmsReply.Revocations.class));
    }

    /** Visits every page. Pages are read at different moments, so they add up only while nothing trades. */
    public void balances(OmsCall.GetBalances range, Consumer<OmsReply.Balance> visitor) {
        for (OmsCall.GetBalances next = range; ; ) {
            OmsReply.Balances page = query(next, OmsReply.Balances.class);
            page.balances().forEach(visitor);
            if (!page.more()) {
                return;
            }
            next = next.after(page);
        }
    }

    private <R extends OmsReply> R call(OmsCall call, Class<R> replyType) {
        // Encoding would turn each such half into "?", and so make one key of several.
        if (call instanceof OmsCall.Admin admin
                && admin.change() instanceof OmsChange.Transfer transfer
                && !StandardCharsets.UTF_8.newEncoder().canEncode(transfer.key())) {
            throw new IllegalArgumentException("a transfer's key has half of a character (a lone surrogate)");
        }
        OmsReply reply =
                OmsReply.CODEC.decode(group.call(call instanceof OmsCall.Query, OmsCall.CODEC.encode(call), timeout));
        if (reply instanceof OmsReply.Failed failed) {
            throw new Refused(failed.cause());
        }
        return replyType.cast(reply);
    }
}
