package io.kestrel.lab.load;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderLoop;
import io.kestrel.client.TraderOptions;
import io.kestrel.client.TraderSession;
import io.kestrel.lab.check.AnswerRow;
import io.kestrel.lab.check.Waits;
import io.kestrel.lab.csv.CsvTable;
import io.kestrel.lab.load.Scoreboard.Counter;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.TapeIndex;
import io.kestrel.platform.Address;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Writers;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Plays some accounts' requests on one loop, over a connection for each. A request is sent when it is due, whatever is
 * unanswered. In order, a row's time is instead its turn, which comes when the turn before has been answered.
 */
final class PlayerLane implements DutyCycle {
    /** Answers wait for requests, not the other way round: a burst delays sending by no more than these reads. */
    static final int READS_PER_TURN = 16;

    /** Logons that may be under way at once, so that thousands of accounts do not overrun a listen queue. */
    private static final int CONNECTING = 256;

    /** A lane that has fallen behind still reads its answers, or their times would be late too. */
    private static final int SENDS_PER_CYCLE = 2_048;

    /** Waking for every request would cost more than sending it. This much may be added to a measured wait. */
    private static final long LEAST_SLEEP_NS = 50_000;

    /** A loop that rests between polls need not be woken by each answer. This too is added to measured waits. */
    private static final long PACE_NS = 100_000;

    /** Past 40,000 accounts heartbeats slow down, or idle connections would send more packets than the requests do. */
    private static final int ACCOUNTS_PER_HEARTBEAT_MS = 40;

    private static final long NS_PER_US = 1_000;

    /**
     * What a lane plays against.
     *
     * @param accounts how many there are, in this lane or not
     * @param writers through which a process's lanes send for one that is behind
     * @param complaints hears why the first connection that failed did
     */
    record Target(
            int accounts,
            IntFunction<Key> keys,
            IntFunction<List<Address>> gateways,
            Writers writers,
            Consumer<String> complaints) {}

    private final int index;
    private final Tape tape;
    private final boolean inOrder;
    private final Scoreboard scoreboard;
    private final EventLoop loop;
    private final TraderLoop traders;
    private final TraderOptions options;
    private final Target target;
    private final Runnable onConnected;
    private final List<Key> keys;
    private final Int2ObjectHashMap<Account> accounts = new Int2ObjectHashMap<>();
    private final Request request = new Request();
    private final CsvTable answers = new CsvTable(AnswerRow.COLUMNS);
    private final long[] answer = new long[AnswerRow.COLUMNS.size()];
    private final CsvTable samples = new CsvTable(Samples.COLUMNS);
    private final long[] sample = new long[Samples.COLUMNS.size()];
    private final Histogram lagUs = Waits.histogram();
    private int connected;
    private int nextRow;
    private int writtenRows;
    private long handedOverNs;
    private long wakeNs;
    private boolean holdsTurn;
    private boolean complained;

    PlayerLane(
            int index,
            Tape tape,
            boolean inOrder,
            boolean mayBeShed,
            Scoreboard scoreboard,
            EventLoop loop,
            Target target,
            Runnable onConnected) {
        this.onConnected = onConnected;
        this.index = index;
        this.tape = tape;
        this.inOrder = inOrder;
        this.scoreboard = scoreboard;
        this.loop = loop;
        Inet4Address source =
                (Inet4Address) NetUtil.createInetAddressFromIpAddressString("127.0.1." + (index % 254 + 1));
        traders = new TraderLoop(loop);
        int heartbeatMs = Math.max(TraderOptions.DEFAULT.heartbeatMs(), target.accounts() / ACCOUNTS_PER_HEARTBEAT_MS);
        options = (mayBeShed ? TraderOptions.DEFAULT : TraderOptions.DEFAULT.withoutShedding())
                .withoutDeadline()
                .withMaxUnanswered(1 << 24)
                .withHeartbeatMs(heartbeatMs)
                .withRetaking();
        this.target = target;
        keys = IntStream.of(new TapeIndex(tape).accounts())
                .mapToObj(target.keys())
                .toList();
        loop.execute(() -> {
            loop.dialLoopbackFrom(source);
            loop.pace(inOrder ? 0 : PACE_NS);
            loop.keepCoreWhileBusy();
            loop.shareWrites(target.writers());
        });
        wakeNs = loop.nanoTime();
    }

    CsvTable answers() {
        return answers;
    }

    CsvTable samples() {
        return samples;
    }

    /** How late each request was written, at most: the time is taken once its loop has nothing left to write. */
    Histogram lagUs() {
        return lagUs;
    }

    @Override
    public boolean run(long nowNs) {
        while (accounts.size() < keys.size() && accounts.size() - connected < CONNECTING) {
            Account account = new Account(keys.get(accounts.size()));
            accounts.put(account.session.account(), account);
        }
        boolean more = scoreboard.isStarted() && (inOrder ? takeTurn(nowNs) : sendWhatIsDue(nowNs));
        return traders.poll(nowNs) || more;
    }

    private boolean sendWhatIsDue(long nowNs) {
        long startNs = scoreboard.startNs();
        long nowUs = Math.floorDiv(nowNs - startNs, NS_PER_US);
        long endUs = scoreboard.endUs();
        timeWrites(startNs);
        for (int sent = 0; nextRow < tape.rows() && tape.dueUs(nextRow) < endUs; sent++) {
            long dueUs = tape.dueUs(nextRow);
            if (dueUs > nowUs) {
                wakeAt(startNs + dueUs * NS_PER_US, nowNs);
                return false;
            }
            if (sent == SENDS_PER_CYCLE) {
                return true;
            }
            if (!sendNext()) {
                return false;
            }
            handedOverNs = nowNs;
        }
        return false;
    }

    /** The loop writes after this cycle, so it is a later cycle that learns when. */
    private void timeWrites(long startNs) {
        if (loop.writtenNs() - handedOverNs < 0) {
            return;
        }
        long writtenUs = (loop.writtenNs() - startNs) / NS_PER_US;
        for (; writtenRows < nextRow; writtenRows++) {
            long dueUs = tape.dueUs(writtenRows);
            if (dueUs >= scoreboard.warmUpUs()) {
                lagUs.recordValue(writtenUs - dueUs);
                sample(tape.account(writtenRows), tape.number(writtenRows), 0, writtenUs);
            }
        }
    }

    private void sample(int account, long number, int isRead, long us) {
        if (Samples.has(account, number)) {
            sample[0] = account;
            sample[1] = number;
            sample[2] = isRead;
            sample[3] = us;
            samples.add(sample);
        }
    }

    private void wakeAt(long dueNs, long nowNs) {
        if (wakeNs - nowNs <= 0 && dueNs - nowNs < 2 * TICK_NS) {
            wakeNs = nowNs + Math.max(dueNs - nowNs, LEAST_SLEEP_NS);
            var unused = loop.netty().schedule(() -> {}, wakeNs - loop.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    /** Returns true to keep watching while another lane has the turn, since nothing else would wake this one. */
    private boolean takeTurn(long nowNs) {
        if (nowNs - scoreboard.startNs() < 0) {
            return true;
        }
        if (holdsTurn && answers.rows() == nextRow && !isNextInTurn()) {
            holdsTurn = false;
            scoreboard.passTurn();
        }
        while (isNextInTurn() && sendNext()) {
            holdsTurn = true;
        }
        return !holdsTurn && nextRow < tape.rows();
    }

    private boolean isNextInTurn() {
        return nextRow < tape.rows() && tape.dueUs(nextRow) == scoreboard.turn();
    }

    private boolean sendNext() {
        Account account = requireNonNull(accounts.get(tape.get(nextRow, request).account));
        if (request.hasTarget()) {
            request.target += Math.min(account.shift, Long.MAX_VALUE - request.target);
        }
        if (account.session.send(request) == TraderSession.NOT_SENT) {
            return false;
        }
        nextRow++;
        scoreboard.count(index, Counter.SENT);
        return true;
    }

    private final class Account implements TraderListener {
        private static final long NOT_LOGGED_ON = -1;

        final TraderSession session;

        /** How many requests the account had made before this tape. */
        long shift = NOT_LOGGED_ON;

        Account(Key key) {
            session =
                    traders.open(target.gateways().apply(TraderSession.accountOf(key.identity())), key, options, this);
        }

        @Override
        public void onLoggedOn(TraderMessage.LoggedOn loggedOn) {
            if (shift == NOT_LOGGED_ON) {
                shift = session.nextRequest() - 1;
                if (++connected == keys.size()) {
                    onConnected.run();
                }
                scoreboard.count(index, Counter.CONNECTED);
            }
        }

        @Override
        public void onAnswer(Report report) {
            boolean accepted = report.outcome == Outcome.ACCEPTED;
            long nowNs = loop.nanoTime();
            long nowUs = (nowNs - scoreboard.startNs()) / NS_PER_US;
            sample(report.account, report.request, 1, (nowNs - loop.unreadSinceNs()) / NS_PER_US);
            AnswerRow.fill(
                    answer,
                    report.account,
                    report.request,
                    report.outcome,
                    accepted ? report.group : 0,
                    accepted ? report.sequence : 0,
                    nowUs);
            answers.add(answer);
            if (!accepted) {
                scoreboard.count(index, Counter.REFUSED);
            }
            scoreboard.count(index, Counter.ANSWERED);
        }

        @Override
        public void onDisconnected(String cause) {
            scoreboard.count(index, Counter.DISCONNECTS);
            if (cause.contains(": " + CloseCause.SUPERSEDED.label() + ": ")) {
                scoreboard.count(index, Counter.RETAKES);
            }
            if (!complained) {
                complained = true;
                target.complaints().accept("a connection failed: " + cause);
            }
        }

        @Override
        public void onEnded(CloseCause cause, String detail) {
            throw new KestrelException(
                    "the session of account " + session.account() + " has ended: " + cause.label() + ": " + detail);
        }
    }
}
