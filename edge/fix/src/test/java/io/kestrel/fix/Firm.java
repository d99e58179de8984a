package io.kestrel.fix;

import static java.util.Objects.requireNonNull;

import io.kestrel.gateway.session.listing.FixedListings;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Restores;
import io.kestrel.protocol.TraderMessage;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.ConfigError;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.TransactTime;

/** A firm's connections to its session, one after another. The test plays order management. */
final class Firm implements AutoCloseable {
    private static final String TO_FIRM = "8=FIX.4.4\u000149=KESTREL\u000156=FIRM\u0001";

    /** What the present connection has passed on to order management. */
    final List<Request> submitted = new ArrayList<>();

    final FakeKeeper keeper = new FakeKeeper();

    int keySerial = 1;
    long keySecret = 1;
    int nextSequence = 1;
    long lastRequest;
    long othersRequests;
    long lastReport;
    Restores restores = Restores.NONE;
    long nowNs;
    /** How long each message has been in the gateway's socket when it is read. */
    long waitMs;
    /** Whether the gateway has been quiet for long enough before each turn to save all that has changed. */
    boolean rests = true;
    /** Comes before a logon is answered. */
    Consumer<FixSession> replay = opened -> {};

    private @Nullable FixSession conversation;

    /** Drops the connection and logs on with these further fields. Nothing is saved or sent until it reads. */
    Firm logOn(String fields) throws ConfigError {
        close();
        submitted.clear();
        boolean resets = fields.contains("141=Y");
        nextSequence = resets ? 1 : nextSequence;
        String logon = message(MsgType.LOGON, "98=0 108=300 " + fields);
        var loggedOn = new TraderMessage.LoggedOn(lastRequest + othersRequests, lastReport, 0);
        FixSession opened = new FixSession(
                keeper.load(),
                keeper.room,
                1,
                FixedListings.of(new Instrument(1, "I1", "1", "1", 1)),
                new Arrival(
                        1,
                        keySerial,
                        keySecret,
                        Generations.of(lastReport),
                        restores,
                        resets,
                        fields.contains("8013=Y"),
                        loggedOn,
                        lastRequest));
        lastRequest = loggedOn.lastRequest();
        othersRequests = 0;
        opened.start(new Engine(logon, 1, SessionClock.ofSystem(), opened.store, opened, opened.outbox), nowNs);
        boolean lost = Eras.hasLeapt(opened.store.reports().lastReport(), lastReport);
        if (lost) {
            opened.onReportsLost();
        }
        replay.accept(opened);
        opened.receive(logon, System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(waitMs));
        if (lost) {
            opened.onSnapshot(
                    new TraderMessage.Snapshot(lastRequest, lastReport, 0, List.of(), List.of(), false, List.of()));
        }
        conversation = opened;
        return this;
    }

    FixSession conversation() {
        return requireNonNull(conversation);
    }

    Firm send(String type, String fields) {
        conversation().receive(message(type, fields), System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(waitMs));
        return this;
    }

    /** A limit order to buy one lot. */
    Firm buy(String fields) {
        return send(MsgType.ORDER_SINGLE, "55=I1 54=1 40=2 44=1 38=1 " + fields);
    }

    /** Applies the next request, and reports that. */
    void answer(Report.Kind kind) {
        Report report = new Report();
        report.kind = kind;
        report.request = ++lastRequest;
        keeper.onApplied(lastRequest);
        report(report);
    }

    void report(Report report) {
        report.account = 1;
        report.number = ++lastReport;
        conversation().onReport(report, 0);
    }

    /** Gives the gateway one turn, and returns what it has sent. */
    List<Map<Integer, String>> readOnce() {
        for (int tick = 0; rests && keeper.upgraded && tick < 2; tick++) {
            conversation().tick();
        }
        conversation().work(nowNs, lastRequest, () -> {});
        conversation().releaseRequests(request -> {
            submitted.add(request);
            keeper.onSubmitted(request);
        });
        List<Map<Integer, String>> messages = new ArrayList<>();
        StringBuilder sent = new StringBuilder();
        conversation().outbox.releaseMessages(sent::append);
        for (String text : sent.toString().split("(?<=\u000110=\\d{3}\u0001)", -1)) {
            if (!text.isEmpty()) {
                messages.add(fieldsOf(text, "\u0001"));
            }
        }
        return messages;
    }

    /** Reads until nothing more comes, and returns the messages of these types. */
    List<Map<Integer, String>> read(String types) {
        List<Map<Integer, String>> all = new ArrayList<>();
        for (var more = readOnce(); !more.isEmpty(); more = readOnce()) {
            more.stream()
                    .filter(message -> types.contains(requireNonNull(message.get(MsgType.FIELD))))
                    .forEach(all::add);
        }
        return all;
    }

    /** Answers a test request that follows every message so far. */
    void confirmAll() {
        send(MsgType.HEARTBEAT, "112=confirm-" + conversation().store.lastIndex())
                .readOnce();
    }

    @Override
    public void close() {
        if (conversation != null) {
            conversation.engine().close();
        }
    }

    static Map<Integer, String> fields(String text) {
        return fieldsOf(text, " ");
    }

    private String message(String type, String fields) {
        return message(type, nextSequence++, fields);
    }

    /** The fields may replace those of the header. */
    static String message(String type, int sequence, String fields) {
        Message message = Engine.sessionMessage(type, TO_FIRM, sequence);
        fields(fields)
                .forEach((tag, value) ->
                        (Dictionary.FIX44.isHeaderField(tag) ? message.getHeader() : message).setString(tag, value));
        if ("DFGq".contains(type)) {
            message.setUtcTimeStamp(TransactTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
        }
        return message.toString();
    }

    private static Map<Integer, String> fieldsOf(String text, String separator) {
        Map<Integer, String> byTag = new HashMap<>();
        for (String field : text.split(separator, -1)) {
            if (!field.isEmpty()) {
                String[] pair = field.split("=", 2);
                byTag.put(Integer.parseInt(pair[0]), pair[1]);
            }
        }
        return byTag;
    }
}
