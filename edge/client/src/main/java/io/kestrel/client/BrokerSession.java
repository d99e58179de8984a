package io.kestrel.client;

import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.BrokerCursor;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * A broker's conversation with the exchange, for a range of accounts. It numbers each account's requests, sends again all that have
 * no answer when a gateway is lost, and resumes reports from one cursor. Every call belongs on the loop.
 */
public final class BrokerSession extends Conversation {
    private static final int ACCOUNT_BITS = 24;
    private static final long ABSENT = -1;

    private final AccountRange accounts;
    private final BrokerListener listener;
    private final boolean resumes;
    private final long[] lastRequests;

    /** In the order in which they were given, which numbers their places. */
    private final Unanswered unanswered = new Unanswered();

    // A name is an account with the low bits of one of its request numbers.
    private final Long2LongHashMap placeByName = new Long2LongHashMap(ABSENT);
    private final Long2LongHashMap nameByPlace = new Long2LongHashMap(ABSENT);

    /** The groups and epochs of the cursor. Its IDs are out of date. */
    private BrokerCursor marks;

    private final Long2LongHashMap streamIdByGroup = new Long2LongHashMap(ABSENT);
    private boolean ready;
    private long nextToSend;

    /** The numbered answers of the requests before this place may be among lost reports. */
    private long doubtedBefore;

    BrokerSession(TraderLoop loop, List<Address> gateways, Key key, BrokerOptions options, BrokerListener listener) {
        super(
                loop,
                gateways,
                key,
                options.trading(),
                listener,
                options.accountsOf(key.identity()).first());
        this.accounts = options.accountsOf(key.identity());
        this.listener = listener;
        this.resumes = options.resumeAfter().isPresent();
        this.lastRequests = new long[accounts.size()];
        moveTo(options.resumeAfter().orElse(BrokerCursor.START));
    }

    public AccountRange accounts() {
        return accounts;
    }

    /** Whether it takes requests. See {@link BrokerListener#onReady}. */
    public boolean isReady() {
        return ready;
    }

    /** The number of the account's latest request, of this run or an earlier one. Known once the session is ready. */
    public long lastRequest(int account) {
        return lastRequests[indexOf(account)];
    }

    @Override
    public int unanswered() {
        return unanswered.count();
    }

    /** Where a later run would resume. Inside {@link BrokerListener#onReport} it includes that report. */
    public BrokerCursor cursor() {
        return new BrokerCursor(marks.marks().stream()
                .map(mark -> new BrokerCursor.Mark(mark.group(), mark.epoch(), streamIdByGroup.get(mark.group())))
                .toList());
    }

    /**
     * Copies a request for the account that it names, gives it that account's next number and the session's deadline, and sends it in
     * this cycle or once reconnected.
     *
     * @return its number, or {@link #NOT_SENT} before the session is ready, after the end, while
     *     {@link TraderOptions#maxUnanswered} is reached, and while the listener has yet to hear that this number found no room
     */
    public long send(Request request) {
        return send(request, loop.platform.nanoTime());
    }

    @Override
    long send(Request request, long sinceNs) {
        int index = indexOf(request.account);
        if (!ready || ended || unanswered.count() >= options.maxUnanswered()) {
            return NOT_SENT;
        }
        long name = nameOf(request.account, lastRequests[index] + 1);
        if (placeByName.containsKey(name)) {
            return NOT_SENT;
        }
        flushSoon();
        long place = unanswered.add(request, deadlineAfter(sinceNs));
        placeByName.put(name, place);
        nameByPlace.put(place, name);
        return ++lastRequests[index];
    }

    @Override
    TraderMessage logon(long token, boolean takeOver, long clockMs) {
        return new TraderMessage.BrokerLogon(
                TraderMessage.VERSION,
                token,
                takeOver,
                options.heartbeatMs(),
                clockMs,
                listener.hearsMarkets(),
                accounts.first(),
                accounts.last(),
                started || resumes,
                cursor(),
                options.neverShed());
    }

    @Override
    boolean onMessage(TraderMessage message) {
        if (message instanceof TraderMessage.BrokerLoggedOn logon) {
            moveTo(logon.cursor());
            onAdmitted(true);
            resend();
            if (!started) {
                started = true;
                learnNumbersFrom(accounts.first());
            }
        } else if (message instanceof TraderMessage.BrokerReportsLost lost) {
            BrokerCursor.Mark through = lost.through();
            moveTo(new BrokerCursor(cursor().marks().stream()
                    .map(mark -> mark.group() == through.group() ? through : mark)
                    .toList()));
            doubtedBefore = unanswered.next();
            if (unanswered.count() > 0) {
                // Not on this connection: of two copies, the second could take effect after the first had found no
                // room.
                onLost("reports were lost, so the requests without an answer are sent again");
            }
            listener.onReportsLost(through.group());
        } else {
            return false;
        }
        return true;
    }

    @Override
    void onReports(int group, Reader in) {
        long streamId = in.varint();
        boolean hasReport = in.nextMessage(loop.message);
        if (group == 0) {
            if (hasReport) {
                listener.onMarket(loop.report.read(loop.message));
            }
            return;
        }
        long before = streamIdByGroup.get(group);
        if (before == ABSENT || streamId < before + (hasReport ? 1 : 0)) {
            throw new MalformedException("ID " + streamId + " of group " + group + " does not follow " + cursor());
        }
        Report report = hasReport ? loop.report.read(loop.message) : null;
        streamIdByGroup.put(group, streamId);
        if (report != null) {
            onReport(report);
        }
    }

    @Override
    void sendRequests(GatewayConnection to) {
        nextToSend = unanswered.firstFrom(nextToSend);
        while (nextToSend < unanswered.next()) {
            Writer frame = loop.out.clear().u8(TraderMessage.REQUESTS);
            while (nextToSend < unanswered.next() && frame.length() < FRAME_BYTES) {
                requestAt(nextToSend).write(frame);
                nextToSend = unanswered.firstFrom(nextToSend + 1);
            }
            to.sendRequests(frame);
        }
    }

    private Request requestAt(long place) {
        Request request = unanswered.get(place, loop.request);
        long name = nameByPlace.get(place);
        request.account = (int) name & ((1 << ACCOUNT_BITS) - 1);
        long last = lastRequest(request.account);
        request.number = last - (int) (last - (name >>> ACCOUNT_BITS));
        return request;
    }

    private void onReport(Report report) {
        if (report.kind.isNumbered()) {
            listener.onReport(report);
        }
        if (report.kind.isAnswer() && !ended) {
            onAnswer(report);
        }
    }

    private void onAnswer(Report answer) {
        long place = placeByName.get(nameOf(answer.account, answer.request));
        // A resend can be too old for the account's window while the original's answer is still to come.
        if (place == ABSENT || (answer.outcome == Outcome.TOO_OLD && place >= doubtedBefore)) {
            return;
        }
        if (answer.kind != Report.Kind.MISNUMBERED || answer.lastRequest != 0) {
            deliver(place, answer);
        } else if (answer.request == 1) {
            onNoRoom(answer);
        }
    }

    /**
     * The account has used no number, so none of the requests behind its first can take effect: they reach the group before any that
     * is sent from now on. They share this answer. Their own are ignored, since by then their numbers may name other requests.
     */
    private void onNoRoom(Report refusal) {
        long last = lastRequest(refusal.account);
        lastRequests[indexOf(refusal.account)] = 0;
        for (long request = 1; request <= last && !ended; request++) {
            refusal.request = request;
            deliver(placeByName.get(nameOf(refusal.account, request)), refusal);
        }
    }

    private void deliver(long place, Report answer) {
        unanswered.remove(place);
        placeByName.remove(nameByPlace.remove(place));
        listener.onAnswer(answer);
    }

    /** They stand still meanwhile: others are fenced, and this session sends nothing. */
    private void learnNumbersFrom(int account) {
        if (account > accounts.last()) {
            ready = true;
            listener.onReady();
            return;
        }
        query(new OmsCall.GetNumbers(account, accounts.last()), reply -> {
            if (reply instanceof OmsReply.Numbers page) {
                int next = account;
                for (long number : page.lastRequests()) {
                    lastRequests[indexOf(next++)] = number;
                }
                learnNumbersFrom(next);
            } else if (!ended) {
                end(CloseCause.UNAVAILABLE, "cannot learn the accounts' request numbers: " + reply);
            }
        });
    }

    private void moveTo(BrokerCursor cursor) {
        marks = cursor;
        cursor.marks().forEach(mark -> streamIdByGroup.put(mark.group(), mark.streamId()));
    }

    private void resend() {
        nextToSend = 0;
        flushSoon();
    }

    int indexOf(int account) {
        if (account < accounts.first() || account > accounts.last()) {
            throw new IllegalArgumentException(
                    "the session trades for accounts " + accounts.subject() + ", not " + account);
        }
        return account - accounts.first();
    }

    private static long nameOf(int account, long request) {
        return Integer.toUnsignedLong((int) request) << ACCOUNT_BITS | account;
    }
}
