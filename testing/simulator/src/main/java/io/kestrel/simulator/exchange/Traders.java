package io.kestrel.simulator.exchange;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ReportCursor;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderLoop;
import io.kestrel.client.TraderOptions;
import io.kestrel.client.TraderSession;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Address;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.simulator.check.TraderTranscript;
import io.kestrel.simulator.check.Violation;
import io.kestrel.simulator.check.Violation.Rule;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One production session for each account, in one process. After a restart they resume, and resend to be sure. */
public final class Traders {
    /** For whole milliseconds at each step of a deadline's way, and the drift that a gateway allows for. */
    private static final int ROUNDING_MS = 10;

    static final int HEARTBEAT_MS = 200;
    static final int LONGEST_LIFE_MS = 400;

    private final World world;
    private final List<Address> gateways;
    private final List<Trader> traders = new ArrayList<>();
    private final SimHost host;
    private Consumer<Report> watcher = report -> {};
    private IntUnaryOperator deadlinesMs = account -> 0;
    private boolean hearsEarly;
    private long pressureRefusals;
    private boolean allTerms;
    private boolean expiries;

    /** By the clock of the matching leader that last accepted a request. */
    private long venueMs;

    Traders(World world, ClusterConfig config) {
        this.world = world;
        gateways =
                config.members(NodeConfig.GATEWAY).stream().map(Member::address).toList();
        for (int account = 1; account <= config.accounts(); account++) {
            traders.add(new Trader(new TraderTranscript(account)));
        }
        host = world.addHost("traders", (platform, disk, scratchpad) -> start(platform));
    }

    public SimHost host() {
        return host;
    }

    /** Has random accounts send this many more requests as soon as they can. */
    public void send(int requests) {
        for (int i = 0; i < requests; i++) {
            TraderTranscript record = world.pick(traders).record;
            Request request = OrderFlow.next(world, record);
            if (allTerms && request.entersOrder()) {
                OrderFlow.addTerms(world, request);
            }
            if (expiries && venueMs != 0 && request.entersOrder() && world.chance(0.3)) {
                request.expiryMs = venueMs + world.random().nextInt(LONGEST_LIFE_MS);
            }
            record.add(request);
        }
    }

    public void beginExpiries() {
        expiries = true;
    }

    void endExpiries() {
        expiries = false;
    }

    List<Address> gateways() {
        return gateways;
    }

    void useAllTerms(boolean all) {
        allTerms = all;
    }

    /** For these accounts' sessions. Call it before they start. */
    public void askForCancelOnDisconnect(IntPredicate accounts) {
        records().stream()
                .filter(record -> accounts.test(record.account()))
                .forEach(TraderTranscript::askForCancelOnDisconnect);
    }

    /** For the sessions that start from now on. */
    public void askForEarlyAnswers() {
        hearsEarly = true;
    }

    /** By account, with zero for none. Call it before the sessions start. */
    public void setDeadlines(IntUnaryOperator millis) {
        deadlinesMs = millis;
    }

    public long unanswered() {
        return traders.stream()
                .mapToLong(trader -> trader.record.lastRequest() - trader.answeredThrough)
                .sum();
    }

    /** Requests that were refused because a stream was near its disk budget. */
    public long pressureRefusals() {
        return pressureRefusals;
    }

    /** Shows each report as its trader gets it. It is valid only during the call. */
    void watch(Consumer<Report> newWatcher) {
        watcher = newWatcher;
    }

    List<TraderTranscript> records() {
        return traders.stream().map(trader -> trader.record).toList();
    }

    private void start(Platform platform) {
        TraderLoop loop = new TraderLoop(platform);
        traders.forEach(trader -> trader.open(loop));
        platform.add(nowNs -> {
            traders.forEach(Trader::sendNew);
            return loop.poll(nowNs);
        });
    }

    private final class Trader implements TraderListener {
        final TraderTranscript record;
        final Set<Long> answeredAhead = new HashSet<>();
        long answeredThrough;

        @Nullable
        TraderSession session;

        /** Those of the session's unanswered requests, in true time. */
        private final Map<Long, Long> deadlines = new HashMap<>();

        private int lifeMs;
        private long dialledMs;

        /** How long the logon's reading of the clock may have been on its way, by which a deadline may be longer. */
        private long readingMs;

        Trader(TraderTranscript record) {
            this.record = record;
        }

        void open(TraderLoop loop) {
            long streamId =
                    session == null || world.chance(0.5) ? 0 : session.cursor().streamId();
            answeredThrough = Math.max(0, answeredThrough - world.random().nextInt(5));
            answeredAhead.clear();
            deadlines.clear();
            lifeMs = deadlinesMs.applyAsInt(record.account());
            dialledMs = host.trueEpochMillis();
            TraderOptions options = TraderOptions.DEFAULT
                    .withHeartbeatMs(HEARTBEAT_MS)
                    .withDeadlineMs(lifeMs)
                    .withResumeAfter(new ReportCursor(record.lastReport(), streamId))
                    .withFirstRequest(answeredThrough + 1);
            if (record.cancelsOnDisconnect()) {
                options = options.withCancelOnDisconnect();
            }
            session = loop.open(gateways, SimKeys.of(Scope.TRADE, Integer.toString(record.account())), options, this);
        }

        void sendNew() {
            TraderSession open = requireNonNull(session);
            while (open.isLoggedOn() && open.nextRequest() <= record.lastRequest()) {
                if (lifeMs != 0) {
                    long deadlineMs = host.trueEpochMillis() + lifeMs;
                    deadlines.put(open.nextRequest(), deadlineMs);
                    noteDeadline(open.nextRequest(), deadlineMs);
                }
                open.send(record.request(open.nextRequest()));
            }
        }

        private void noteDeadline(long request, long deadlineMs) {
            record.giveDeadline(request, deadlineMs + readingMs + ROUNDING_MS);
        }

        @Override
        public void onLoggedOn(TraderMessage.LoggedOn loggedOn) {
            readingMs = host.trueEpochMillis() - dialledMs;
            deadlines.forEach(this::noteDeadline);
        }

        @Override
        public boolean hearsEarly() {
            return hearsEarly;
        }

        @Override
        public void onAcceptedEarly(TraderMessage.AcceptedEarly early) {
            record.onAcceptedEarly(early);
        }

        @Override
        public void onAnswer(Report answer) {
            record.onAnswer(answer);
            deadlines.remove(answer.request);
            if (answer.request <= answeredThrough || !answeredAhead.add(answer.request)) {
                throw new Violation(Rule.EXACTLY_ONCE, "one session answered a request twice: " + answer);
            }
            while (answeredAhead.remove(answeredThrough + 1)) {
                answeredThrough++;
            }
            if (answer.outcome == Outcome.CANCEL_ONLY || answer.outcome == Outcome.OVERLOADED) {
                pressureRefusals++;
                note("is refused: " + answer.outcome.label());
            } else if (answer.outcome == Outcome.EXPIRED
                    && deadlinesMs.applyAsInt(record.account()) == 0
                    && !mayHaveExpired(answer)) {
                throw new Violation(Rule.ACCEPTED_ORDERS_SURVIVE, "a request with no deadline got: " + answer);
            } else if (answer.outcome == Outcome.EXPIRED) {
                note("is refused: expired");
            }
        }

        @Override
        public void onReport(Report report) {
            record.onReport(report);
            venueMs = report.kind == Report.Kind.ACCEPTED ? report.timeMs : venueMs;
            watcher.accept(report);
        }

        @Override
        public void onSnapshot(TraderMessage.Snapshot part) {
            if (!part.more()) {
                note("gets a snapshot for expired reports");
                record.onReportsLostThrough(part.lastReport());
            }
        }

        @Override
        public void onDisconnected(String cause) {
            note("is disconnected: " + cause);
            dialledMs = host.trueEpochMillis();
        }

        @Override
        public void onEnded(CloseCause cause, String detail) {
            if (cause != CloseCause.SUPERSEDED) {
                throw new Violation(
                        Rule.PROGRESS, "account " + record.account() + " was ended: " + cause + ", " + detail);
            }
            // A dead predecessor's first login, which may take over, has arrived late.
            note("is fenced");
            world.after(0, host::crash);
        }

        /** The answer to a resend has no time. */
        private boolean mayHaveExpired(Report answer) {
            long expiryMs = record.request(answer.request).expiryMs;
            return expiryMs != 0 && (answer.kind == Report.Kind.RESENT || expiryMs <= answer.timeMs);
        }

        private void note(String event) {
            world.trace().event(host.name(), "account " + record.account() + " " + event);
        }
    }
}
