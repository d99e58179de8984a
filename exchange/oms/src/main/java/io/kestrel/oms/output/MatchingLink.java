package io.kestrel.oms.output;

import static io.kestrel.oms.tables.RefusedException.refuseIf;
import static java.util.Objects.requireNonNull;

import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.FeeSchedules;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OpenOrders;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.LostExchange;
import io.kestrel.protocol.machine.Receipt;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;
import io.kestrel.stream.Outboxes;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Writes requests to the matching groups' orders streams. */
public final class MatchingLink {
    /** Beyond this many, asking every book is cheaper than reading an account's orders for their instruments. */
    private static final int FEW_ORDERS = 5_000;

    static final int MAX_NAMED_ORDERS = 50_000;

    /** With more orders than this being cancelled, any matching group is taken to have some. */
    public static final int MAX_CANCELLING_READ = 64;

    public final TradingStates states;
    public final SettingsPublisher settings;
    public final Protection protection;
    public final RollCalls rolls;
    public final IdleReceipts idleReceipts;

    private final int omsGroup;
    private final OmsState state;
    private final Outboxes outboxes;

    private final @Nullable Outbox[] orders = new Outbox[Instrument.MAX_MATCHING_GROUP + 1];
    private final Request amend = new Request();
    private final Writer rewritten = new Writer();
    private final Request cancel = new Request();
    /** How often that cancel has been sent. */
    private int parts;

    /** Whether the first of those to be acknowledged answers it. */
    private boolean sendsCopies;

    /** The matching groups that it has gone to. */
    private final BitSet sentTo = new BitSet();

    /**
     * By matching group: the version of the rules that its latest receipt named, or 4 for any before the fifth. Until its first
     * receipt it is 4 if this group has been upgraded, and otherwise zero.
     */
    private final LongArray rules;

    final MatchingClocks clocks;

    private long cancelWork;

    public MatchingLink(int omsGroup, OmsState state, Outboxes outboxes) {
        this.omsGroup = omsGroup;
        this.state = state;
        this.outboxes = outboxes;
        states = new TradingStates(state, this);
        settings = new SettingsPublisher(omsGroup, state, states);
        protection = new Protection(state, this);
        rules = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        clocks = new MatchingClocks(state);
        rolls = new RollCalls(omsGroup, state, states);
        idleReceipts = new IdleReceipts(state);
    }

    /** Whether both this group and that one are known to have started the fifth rules, so that it can read a prefix. */
    boolean hasRules5(int group) {
        return rules.get(group) >= 5;
    }

    /** Call it before the receipt's requests are answered. */
    public void onReceipt(int group, Receipt receipt, long timeMs) {
        if (state.venue.hasRules5() && rules.get(group) != Math.max(4, receipt.rules())) {
            boolean wasBefore6 = isBefore6(group);
            rules.set(group, Math.max(4, receipt.rules()));
            if (wasBefore6 && !isBefore6(group)) {
                settings.handOver(group);
            }
        }
        if (hasRules5(group) && receipt.timeMs() != 0) {
            clocks.onReceipt(group, receipt.count(), receipt.timeMs(), timeMs);
        }
    }

    /** Has a group send a receipt, which shows its time. */
    public void askTime(int group, long timeMs) {
        if (state.venue.hasRules6() && state.venue.matchingGroups().contains(group)) {
            clocks.onQuestion(group, timeMs);
            states.greet(group);
        }
    }

    public void callRoll(int instrument) {
        for (int group : state.venue.matchingGroups()) {
            if ((instrument == 0 || state.venue.matchingGroup(instrument) == group) && !isBefore6(group)) {
                rolls.call(group, instrument);
            }
        }
    }

    /** A notice may have been delayed, so only the answer to a question can lower the estimate. */
    public void doubtTimeOf(int group) {
        clocks.doubt(group);
    }

    public boolean needsTicks() {
        return states.needsTicks() || state.venue.matchingGroups().stream().anyMatch(clocks::needsQuestion);
    }

    public void onTick(long timeMs) {
        states.onTick(timeMs);
        state.venue.matchingGroups().stream().filter(clocks::needsQuestion).forEach(group -> askTime(group, timeMs));
    }

    /** Whether a group may be under earlier rules than the fifth, and so would drop a request that has a prefix. */
    public boolean isOlder(int group) {
        return rules.get(group) == 4;
    }

    /** Whether a group may be under earlier rules than the sixth, and so would pass over a directive's newer fields. */
    public boolean isBefore6(int group) {
        return rules.get(group) != 0 && rules.get(group) < 6;
    }

    /** Whether a request would need a prefix, for its fees or its deadline, that its group may be unable to read. */
    public boolean cannotCarry(int group, Incoming request, long accountAddress) {
        return isOlder(group)
                && (ratesFor(request, accountAddress) != 0
                        || (request.deadlineMs != 0 && request.hasPrice() != 0 && state.venue.hasRules6()));
    }

    public long deadlinesAheadMs(int group) {
        return clocks.mostAheadMs(group);
    }

    /** The fee rates that would go to matching with a request. */
    public long ratesFor(Incoming request, long accountAddress) {
        return state.fees.ratesOf(accountAddress) & -request.entersOrder();
    }

    /** For a setting that matching must enforce. */
    public void requireRules5() {
        for (int group : state.venue.matchingGroups()) {
            refuseIf(
                    isOlder(group),
                    "matching-" + group + " has not started version 5 of its rules; finish the upgrade first");
        }
    }

    public void startRules5(int rulesBefore) {
        protection.startRules5();
        state.venue.matchingGroups().forEach(this::handOver);
        // After an upgrade every group counts as older until it has answered, even one that has no instrument yet.
        if (rulesBefore > 1 || !state.venue.matchingGroups().isEmpty()) {
            IntStream.rangeClosed(1, Instrument.MAX_MATCHING_GROUP).forEach(group -> rules.set(group, 4));
            state.venue.matchingGroups().forEach(states::greet);
        }
    }

    /** Tells a group what it enforces from the fifth rules on. Either side may start them first, so both starts come here. */
    public void handOver(int group) {
        states.handOver(group);
        protection.handOver(group);
    }

    /** After a listing, which may have given a matching group its first instrument. */
    public void openNewStreams() {
        List<Integer> added = state.venue.matchingGroups().stream()
                .filter(group -> orders[group] == null)
                .toList();
        openStreams();
        added.stream().filter(this::isOlder).forEach(states::greet);
        added.forEach(settings::handOver);
        if (!added.isEmpty()) {
            states.passOnVenue();
        }
    }

    /** For a setting that every group keeps. Matching hears it from one of them, and so in one order. */
    public void directIfFirst(int instrument, Directive directive) {
        if (omsGroup == 1) {
            direct(state.venue.matchingGroup(instrument), directive);
        }
    }

    public void direct(int group, Directive directive) {
        // After a forced admission, it may go to a group whose only listing has been lost.
        Outbox outbox = outboxes.named(Streams.orders(omsGroup, group));
        Directive.CODEC.write(directive, outbox.begin(), state.venue.rulesVersion());
        outbox.end();
        state.sent.add(group, Pool.NONE, 0);
        if (state.venue.hasRules6() && directive instanceof Directive.Restrict wish && wish.onlyAsks()) {
            idleReceipts.onQuestion(group);
        }
    }

    /** A survivor of that group lacks questions, and so their settings, and perhaps has not answered the last. */
    public void onQuestionsLost(int group) {
        settings.handOver(group);
        states.onLostAnswers(group, 0);
    }

    /** Counts lost directives as sent, and those that lost receipts answered as acknowledged. */
    public void goOnAfter(LostExchange lost, long unsent) {
        int group = lost.span().matchingGroup();
        SentRequests sent = state.sent;
        sent.open(group);
        for (long added = 0; added < unsent; added++) {
            sent.add(group, Pool.NONE, 0);
        }
        long unanswered = outboxes.named(Streams.orders(omsGroup, group)).lastId() - lost.answeredId();
        while (sent.waiting(group) > Math.max(0, unanswered)) {
            sent.answer(group, 1, lost.sequence());
        }
        states.onLostAnswers(group, unsent);
    }

    /** How far a group's receipts have acknowledged its orders stream. A query must make no stream. */
    public long answeredId(int group) {
        return state.sent.lastAnswered(group) == 0
                ? 0
                : outboxes.named(Streams.orders(omsGroup, group)).lastId() - state.sent.waiting(group);
    }

    /** Makes sure that there is an orders stream for each matching group that has an instrument. */
    public void openStreams() {
        for (int group : state.venue.matchingGroups()) {
            orders[group] = outboxes.named(Streams.orders(omsGroup, group));
            state.sent.open(group);
        }
    }

    /** Sends a trader's request on, in the bytes that it came in unless it is an amend, behind a prefix made from its fields. Returns its place among all sent to the group. */
    public long forward(int group, Incoming request, byte[] batch, long accountAddress, long timeMs) {
        Outbox outbox = requireNonNull(orders[group]);
        if (request.deadlineMs != 0) {
            // A group that has yet to answer is new, and has the newest rules, unless it counts as older.
            boolean mayExpire = request.hasPrice() != 0 && (hasRules5(group) || state.venue.hasRules6());
            request.deadlineMs = mayExpire ? clocks.translate(group, request.deadlineMs, timeMs) : 0;
        }
        long rates = ratesFor(request, accountAddress);
        request.makerRate = FeeSchedules.maker(rates);
        request.takerRate = FeeSchedules.taker(rates);
        Writer out = outbox.begin();
        if (request.action() == Incoming.AMEND) {
            writeAmend(request, out);
        } else if (request.isMarket() && (request.cash != request.price || request.cappedLots != 0)) {
            writeWithCash(request, out, Accounts.hasAny(accountAddress, Accounts.MARKS_ORDERS));
        } else if (Accounts.hasAny(accountAddress, Accounts.MARKS_ORDERS)) {
            request.writePrefix(out);
            out.u8(batch[request.start] | Directive.PROTECTED)
                    .bytes(batch, request.start + 1, request.end - request.start - 1);
        } else {
            request.writePrefix(out);
            out.bytes(batch, request.start, request.end - request.start);
        }
        outbox.end();
        return state.sent.add(group, request.slot, request.number);
    }

    private void writeAmend(Incoming request, Writer out) {
        request.copyTo(amend);
        amend.tif = request.targetIsPostOnly ? TimeInForce.POST : amend.tif;
        amend.options = request.targetsSelfTrade;
        amend.write(out);
    }

    /** For a market buy that has left its cash or its quantity to this group. */
    private void writeWithCash(Incoming request, Writer out, boolean marked) {
        request.copyTo(amend);
        amend.price = request.cash;
        if (request.cappedLots != 0) {
            amend.quantity = request.cappedLots;
            amend.options |= Request.CAPPED;
        }
        amend.write(rewritten.clear());
        Reader bytes = new Reader().wrap(rewritten.view());
        amend.readPrefix(bytes);
        out.bytes(bytes.buffer(), 0, bytes.position());
        out.u8(bytes.u8() | (marked ? Directive.PROTECTED : 0))
                .bytes(bytes.buffer(), bytes.position(), bytes.remaining());
    }

    /** Sends the marker of {@link io.kestrel.oms.tables.UncountedReduces}: a cancel of order 0, which no account has, so that it always misses. */
    public void sendMarker(int group) {
        int anySlot = state.accounts.lastSlot();
        begin(Action.CANCEL, anySlot, 0);
        cancel.target = 0;
        cancel.instrument = IntStream.rangeClosed(1, state.venue.highestInstrument())
                .filter(instrument -> state.venue.matchingGroup(instrument) == group)
                .findFirst()
                .orElseThrow();
        Outbox outbox = requireNonNull(orders[group]);
        cancel.write(outbox.begin());
        outbox.end();
        state.sent.add(group, anySlot, 0);
        state.uncounted.onMarkerSent(group);
    }

    /** Whether an account has an order that no mass cancel has yet been sent for. */
    public boolean hasOrdersToCancel(int slot) {
        return state.orders.firstAfter(slot, cancelledThrough(slot)) != Pool.NONE;
    }

    /** The matching groups that may have yet to commit the cancel of an order that a mass cancel would pass over. */
    public List<Integer> stillCancelling(int slot, List<Integer> groups) {
        OpenOrders open = state.orders;
        BitSet concerned = new BitSet();
        int order = open.firstAfter(slot, 0);
        for (int read = 0; order != Pool.NONE && open.request(open.view(order)) <= cancelledThrough(slot); read++) {
            if (read == MAX_CANCELLING_READ) {
                groups.forEach(concerned::set);
                break;
            }
            cancelWork++;
            concerned.set(state.venue.matchingGroup(OpenOrders.instrument(open.view(order))));
            order = open.next(order);
        }
        return groups.stream()
                .filter(group -> concerned.get(group) && state.sent.waiting(group) > 0)
                .toList();
    }

    /**
     * Sends a trader's mass cancel as one for each instrument. It goes as it is, which cancels nothing, to the rest of
     * {@code awaited}, so that its receipts follow the earlier cancels. If it has gone nowhere, it goes to all of
     * {@code anyOf}, and the first receipt answers it.
     */
    public void cancelEverywhere(Incoming request, List<Integer> awaited, List<Integer> anyOf) {
        begin(Action.CANCEL_ALL, request.slot, request.number);
        cancelTheRest(request.slot);
        for (int group : awaited) {
            if (!sentTo.get(group)) {
                send(group, 0);
            }
        }
        int needed = Math.max(parts, 1);
        if (parts == 0) {
            sendsCopies = state.venue.hasRules4();
            anyOf.forEach(group -> send(group, 0));
        }
        state.sent.expectParts(request.slot, request.number, needed);
    }

    /**
     * Cancels all of an account's orders, those still on their way too, whatever the venue's state. The requests have
     * a number that no trader can use, and get no answer.
     */
    public void cancelOrders(int slot) {
        begin(Action.CANCEL_ALL, slot, state.venue.hasRules5() ? Request.BY_OPERATOR : 0);
        cancelAfter(slot, 0);
    }

    /** The same for its orders through a request. If there are too many to name one by one, the later ones go too. */
    public void cancelOrdersThrough(int slot, long request) {
        if (state.orders.firstAfter(slot, request) == Pool.NONE || !cancelEach(slot, request)) {
            begin(Action.CANCEL_ALL, slot, 0);
            cancelTheRest(slot);
        }
    }

    /** The account has an order after {@code lastRequest}. Returns false if there were too many before it. */
    private boolean cancelEach(int slot, long lastRequest) {
        OpenOrders open = state.orders;
        begin(Action.CANCEL, slot, 0);
        for (int order = open.firstAfter(slot, Math.min(cancelledThrough(slot), lastRequest));
                open.request(open.view(order)) <= lastRequest;
                order = open.next(order)) {
            if (parts == MAX_NAMED_ORDERS) {
                return false;
            }
            cancelWork++;
            cancel.target = open.request(open.view(order));
            sendOn(OpenOrders.instrument(open.view(order)));
        }
        noteCancelled(slot, lastRequest);
        return true;
    }

    /** Passes over the orders that are being cancelled already, so that an account gains nothing by repeating it. */
    private void cancelTheRest(int slot) {
        cancelAfter(slot, cancelledThrough(slot));
        noteCancelled(slot, state.accounts.get(slot, Accounts.LAST_REQUEST));
    }

    private long cancelledThrough(int slot) {
        return state.accounts.extra(slot, Accounts.CANCELLED_THROUGH);
    }

    private void noteCancelled(int slot, long throughRequest) {
        if (state.venue.hasRules2() && throughRequest > cancelledThrough(slot)) {
            state.accounts.setExtra(slot, Accounts.CANCELLED_THROUGH, throughRequest);
        }
    }

    private void begin(Action action, int slot, long number) {
        cancel.action = action;
        cancel.account = state.accounts.getInt(slot, Accounts.ID);
        cancel.number = number;
        parts = 0;
        sendsCopies = false;
        sentTo.clear();
    }

    private void cancelAfter(int slot, long request) {
        long open = Math.min(
                state.accounts.getInt(slot, Accounts.OPEN_ORDERS),
                state.accounts.get(slot, Accounts.LAST_REQUEST) - request);
        if (open > Math.max(FEW_ORDERS, state.venue.instrumentCount())) {
            cancelWork += state.venue.highestInstrument();
            cancelOnEveryInstrument(slot);
            return;
        }
        cancelWork += open;
        IntHashSet instruments = new IntHashSet();
        for (int order = state.orders.firstAfter(slot, request); order != Pool.NONE; order = state.orders.next(order)) {
            int instrument = OpenOrders.instrument(state.orders.view(order));
            if (instruments.add(instrument)) {
                sendOn(instrument);
            }
        }
    }

    private void cancelOnEveryInstrument(int slot) {
        for (int instrument = 1; instrument <= state.venue.highestInstrument(); instrument++) {
            int group = state.venue.matchingGroup(instrument);
            if (group != 0 && state.accounts.mayHaveOrdersIn(slot, group)) {
                sendOn(instrument);
            }
        }
    }

    private void sendOn(int instrument) {
        send(state.venue.matchingGroup(instrument), instrument);
    }

    private void send(int group, int instrument) {
        Outbox outbox = requireNonNull(orders[group]);
        cancel.instrument = instrument;
        cancel.write(outbox.begin());
        outbox.end();
        parts++;
        sentTo.set(group);
        if (cancel.number <= 0) {
            state.sent.add(group, Pool.NONE, 0);
        } else if (sendsCopies) {
            state.sent.addCopy(group, state.accounts.slot(cancel.account), cancel.number);
        } else {
            state.sent.addPart(group, state.accounts.slot(cancel.account), cancel.number);
        }
    }

    /** The orders and instruments that cancels have gone through. Only differences mean anything. */
    public long cancelWork() {
        return cancelWork;
    }
}
