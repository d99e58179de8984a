package io.kestrel.gateway.session;

import static java.util.Objects.requireNonNull;

import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.gateway.session.submit.AccountShare;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.KeyCheck;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.BrokerCursor;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TraderMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A broker's connection, which trades for a range of accounts. It holds nothing for any one of them: order management checks their
 * numbers, and a {@link Leg} in each group passes on whatever that reports.
 */
public final class RangeSession extends BaseSession {
    private static final AccountRange NO_ACCOUNTS = new AccountRange(1, 0, 1);

    final Outflow outflow = new Outflow(this);
    final KeyClaim claim = new KeyClaim(this);

    private final BrokerPort brokerPort;
    private final BrokerCursor asked;
    private final AccountRange keyRange;
    private final AccountRange range;
    private final List<Leg> legs = new ArrayList<>();

    /** Those with any of its accounts. The others only claim the key's range, and close at the logon's answer. */
    private final List<Leg> ownLegs = new ArrayList<>();

    private final Int2ObjectHashMap<Leg> legByGroup = new Int2ObjectHashMap<>();
    private final List<Runnable> callCancels = new ArrayList<>();
    private boolean ownLegsLoggedIn;
    private boolean loggedOn;
    private long requests;
    private int pausedLanes;

    RangeSession(
            Sessions sessions,
            Identity identity,
            Identity origin,
            TraderMessage.BrokerLogon logon,
            BrokerPort port,
            long openedNs) {
        super(sessions, identity, origin, logon.common(), port, openedNs);
        this.brokerPort = port;
        this.asked = logon.cursor();
        this.keyRange = AccountRange.ofSubject(identity.subject()).orElse(NO_ACCOUNTS);
        this.range = (logon.firstAccount() | logon.lastAccount()) == 0
                ? keyRange
                : new AccountRange(logon.firstAccount(), logon.lastAccount(), 1);
    }

    public AccountRange range() {
        return range;
    }

    AccountRange keyRange() {
        return keyRange;
    }

    @Override
    public boolean isLoggedOn() {
        return loggedOn;
    }

    @Override
    public Listings listings() {
        return ownLegs.get(0).group.listings;
    }

    /** The broker has been sent all of its reports up to here. */
    public BrokerCursor cursor() {
        List<BrokerCursor.Mark> marks = new ArrayList<>(legs.size());
        for (Leg leg : legs) {
            if (leg.isLoggedIn()) {
                marks.add(leg.mark());
            } else {
                asked.of(leg.group.number).ifPresent(marks::add);
            }
        }
        return new BrokerCursor(marks);
    }

    /** Starts the flow of reports. A port calls it once, when it is ready for them. */
    public void sendReports() {
        ownLegs.forEach(Leg::sendReports);
    }

    @Override
    public void submitByOwnClock(Request request) {
        if (closed) {
            return;
        }
        sessions.traffic.countRequest();
        if (!loggedOn) {
            close(CloseCause.MALFORMED, "a request came before the logon was answered");
        } else if (request.account < range.first() || request.account > range.last()) {
            close(
                    CloseCause.NOT_ALLOWED,
                    "the session trades for accounts " + range.subject() + ", not " + request.account);
        } else {
            Leg leg = legOf(request.account);
            if (request.deadlineMs != 0) {
                toLogTime(request, leg.group);
            }
            requests++;
            if (!leg.submit(request)) {
                close(
                        CloseCause.UNAVAILABLE,
                        "this gateway holds too many requests that order management has yet to take");
            }
        }
    }

    @Override
    public void onWaste() {
        if (loggedOn) {
            ownLegs.get(0).lane.onWaste();
        } else {
            onEarlyMessage();
        }
    }

    @Override
    public void query(OmsCall.Query query, Consumer<OmsReply> answer) {
        if (closed || closeIfSwamped()) {
            return;
        }
        if (!loggedOn) {
            close(CloseCause.MALFORMED, "a query came before the logon was answered");
        } else if (query instanceof OmsCall.GetNumbers get
                && range.contains(get.account())
                && range.contains(get.lastAccount())) {
            askNumbers(0, get, answer);
        } else if (TraderQueries.isForAnyone(query)) {
            ask(ownLegs.get(0), query, answer);
        } else if (range.contains(TraderQueries.accountOf(query))) {
            ask(legOf(TraderQueries.accountOf(query)), query, answer);
        } else {
            onWaste();
            answer.accept(
                    new OmsReply.Failed(
                            "a broker may ask only for instruments, assets, its accounts' numbers, and the balances and orders of one of them"));
        }
    }

    @Override
    public void expectFinish() {
        if (stage == Stage.OPEN && !closed) {
            stage = Stage.LEAVING;
            limitFinish();
        }
    }

    @Override
    public void finish(boolean listens) {
        if (closed || stage == Stage.AWAITING_ANSWERS) {
            return;
        }
        expectFinish();
        stage = Stage.AWAITING_ANSWERS;
        if (ownLegs.stream().allMatch(Leg::finish)) {
            whenAll(leg -> leg.hasFinished(listens && loggedOn), this::closeAsFinished);
        } else {
            close(CloseCause.UNAVAILABLE, "this gateway holds too many requests of traders who have left");
        }
    }

    @Override
    void start() {
        if (identity.scope() != Scope.BROKER || keyRange.equals(NO_ACCOUNTS)) {
            close(
                    CloseCause.NOT_ALLOWED,
                    "a broker's logon needs a broker key for a range of accounts, not " + identity);
        } else if (range.first() > range.last() || !keyRange.covers(range)) {
            close(
                    CloseCause.NOT_ALLOWED,
                    "the key trades for accounts " + keyRange.subject() + ", not " + range.subject());
        } else if (asked.marks().stream().anyMatch(mark -> mark.epoch() < 0 || mark.streamId() < 0)) {
            close(CloseCause.MALFORMED, "a cursor's epochs and stream IDs must be at least 0");
        } else {
            sessions.ranges.place(this);
        }
    }

    @Override
    void release(CloseCause cause) {
        sessions.ranges.forget(this);
        callCancels.forEach(Runnable::run);
        legs.forEach(Leg::close);
    }

    /** For the few calls of a logon. The answer does not come if the session closes first. */
    void call(OmsGroup group, OmsCall call, Consumer<OmsReply> answer) {
        long id = group.call(call, reply -> guard(() -> answer.accept(reply)));
        callCancels.add(() -> group.cancel(id));
    }

    boolean hasJoined() {
        return !legs.isEmpty();
    }

    void join(List<OmsGroup> groups) {
        AccountShare share = AccountShare.ofBroker(sessions.platform, sessions.tuning, range.size(), keyRange.size());
        for (OmsGroup group : groups) {
            boolean isOwn = IntStream.rangeClosed(range.first(), range.last())
                    .anyMatch(account -> sessions.ranges.groupOf(account) == group.number);
            if (isOwn
                    && logon.resume()
                    && !asked.equals(BrokerCursor.START)
                    && asked.of(group.number).isEmpty()) {
                close(CloseCause.MALFORMED, "the cursor is of other accounts: it has no mark for oms-" + group.number);
            }
            if (closed) {
                return;
            }
            Leg leg = new Leg(
                    this, brokerPort, group, group.submitter.lane(0, this::pauseForLane, share, () -> requests));
            if (logon.neverShed()) {
                leg.lane.neverShed();
            }
            legs.add(leg);
            if (isOwn) {
                ownLegs.add(leg);
            }
            legByGroup.put(group.number, leg);
            if (!group.feed.add(leg)) {
                close(CloseCause.UNAVAILABLE, "this gateway has its limit of brokers' connections");
            }
        }
        if (logon.hearsMarkets()) {
            ownLegs.get(0).hearMarkets();
        }
    }

    /** Where the reports of a group are to start, given the place of the login there. */
    BrokerCursor.Mark resumption(BrokerCursor.Mark login) {
        return logon.resume() && ownLegs.contains(legByGroup.get(login.group()))
                ? asked.of(login.group()).orElse(new BrokerCursor.Mark(login.group(), login.epoch(), 0))
                : login;
    }

    void onLogin() {
        if (!ownLegsLoggedIn && ownLegs.stream().allMatch(Leg::isLoggedIn)) {
            ownLegsLoggedIn = true;
            when(() -> legs.stream().noneMatch(this::holdsUpLogon), this::answerLogon);
        }
    }

    /** A group that has missed a take-over is wrong about who may log on. That is for the groups of the session's accounts to say. */
    void onRefusal(Leg leg, Outcome outcome) {
        if (ownLegs.contains(leg) || (outcome != Outcome.FENCED && outcome != Outcome.TOO_OLD)) {
            end(outcome);
        } else {
            leg.refusal = outcome;
        }
    }

    private boolean holdsUpLogon(Leg leg) {
        if (ownLegs.contains(leg)) {
            return !leg.knowsLogTime();
        } else if (leg.refusal != null) {
            return !ownLegs.stream().allMatch(own -> claim.hasAnswerOf(own.group));
        }
        return !leg.isLoggedIn() && (!claim.isComplete() || leg.group.submitter.isInSight());
    }

    private void answerLogon() {
        for (Leg leg : legs) {
            if (leg.refusal != null && !claim.isComplete()) {
                end(leg.refusal);
                return;
            }
        }
        loggedOn = true;
        claim.onComplete();
        legs.stream().filter(leg -> !ownLegs.contains(leg)).forEach(Leg::close);
        brokerPort.onLoggedOn(new TraderMessage.BrokerLoggedOn(range.first(), range.last(), cursor()));
    }

    void onAnswer(Report answer) {
        if (answer.kind != Report.Kind.RESENT) {
            sessions.traffic.countAnswer(answer.outcome);
        }
        if (!answer.kind.isNumbered() || ownLegs.get(0).lane.isWaste(answer)) {
            onWaste();
        }
    }

    void end(Outcome outcome) {
        if (outcome == Submission.RETIRED_SECRET) {
            close(CloseCause.NOT_ALLOWED, KeyCheck.RETIRED);
            return;
        }
        switch (outcome) {
            case FENCED ->
                close(
                        CloseCause.SUPERSEDED,
                        "a later logon has taken over some of accounts " + range.subject()
                                + ", or the token was used before, or the venue has been recovered. Only a new client that takes over gets in");
            case REVOKED_KEY -> close(CloseCause.REVOKED_KEY, "the key has been revoked");
            case OVERLOADED ->
                close(
                        CloseCause.NOT_ALLOWED,
                        "the key's range is divided among too many sessions, or the venue has too many broker keys");
            default -> close(CloseCause.UNAVAILABLE, "another client logged on while this logon waited; send it again");
        }
    }

    private Leg legOf(int account) {
        return requireNonNull(legByGroup.get(sessions.ranges.groupOf(account)));
    }

    private void pauseForLane(boolean paused) {
        pausedLanes += paused ? 1 : -1;
        if (pausedLanes == (paused ? 1 : 0)) {
            port.pauseReads(paused);
        }
    }

    private void whenAll(Predicate<Leg> condition, Runnable then) {
        when(() -> ownLegs.stream().allMatch(condition), then);
    }

    private void ask(Leg leg, OmsCall.Query query, Consumer<OmsReply> answer) {
        if (!leg.asker.ask(query, reply -> guard(() -> answer.accept(reply)))) {
            onWaste();
            answer.accept(TraderQueries.TOO_MANY);
        }
    }

    /** Asks the legs from this one on. Each has zeros for the others' accounts. */
    private void askNumbers(int leg, OmsCall.GetNumbers query, Consumer<OmsReply> answer) {
        ask(ownLegs.get(leg), query, reply -> {
            if (reply instanceof OmsReply.Numbers own && leg + 1 < ownLegs.size()) {
                askNumbers(
                        leg + 1,
                        query,
                        rest -> answer.accept(
                                rest instanceof OmsReply.Numbers others
                                        ? new OmsReply.Numbers(
                                                own.account(),
                                                sums(own.lastRequests(), others.lastRequests()),
                                                sums(own.lastReports(), others.lastReports()))
                                        : rest));
            } else {
                answer.accept(reply);
            }
        });
    }

    private static List<Long> sums(List<Long> some, List<Long> others) {
        return IntStream.range(0, Math.min(some.size(), others.size()))
                .mapToObj(at -> some.get(at) + others.get(at))
                .toList();
    }
}
