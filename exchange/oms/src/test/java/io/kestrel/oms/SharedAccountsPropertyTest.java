package io.kestrel.oms;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.shared.OrderFees;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.RequestName;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Five clients with wrong clocks share each of two accounts, in two groups, beside numbered ones. Their requests are delayed, dropped
 * and copied, while dates jump, tables fill, owners change and the venue is restored to earlier moments.
 */
class SharedAccountsPropertyTest {
    private static final int SEEDS = 40;
    private static final List<Action> ACTIONS = List.of(Action.values());
    private static final int STEPS = 700;
    private static final long FUNDS = 10_000_000;
    private static final long[] CLOCKS_AHEAD_MS = {0, 0, 4_000, -9_000, 7_000};
    private static final Identity BROKER = new Identity(Scope.BROKER, "1-1", 1);

    @Test
    void eachIdTakesEffectAtMostOnceAndItsAnswersAgree() {
        Set<String> seen = new TreeSet<>();
        LongStream.range(0, SEEDS).forEach(seed -> seen.addAll(new Trial(seed).run()));

        assertThat(seen)
                .contains("accepted", "pending", "cancelled", "other_content", "too_old", "too_early", "overloaded")
                .contains("not_shared", "held_by_broker", "revoked_key", "expired", "not_open", "insufficient_funds")
                .contains("open order", "closed order", "fee", "rebate", "retry of a lost request");
    }

    /** What the clients know, which outlasts a restore, and the venue, which goes back to a backup. */
    private static final class Trial {
        private final long seed;
        private final SplittableRandom random;
        private final Set<String> seen = new TreeSet<>();
        private final List<SharedRequest> written = new ArrayList<>();
        private final Map<RequestName, Long> numbers = new HashMap<>();
        private final Map<SharedRequest, String> finalAnswers = new HashMap<>();
        private final Set<RequestName> neverToEnter = new HashSet<>();
        private final Set<RequestName> lost = new HashSet<>();

        /** Replaying a part of it is a restore. */
        private final List<Consumer<Exchange>> history = new ArrayList<>();

        private Exchange exchange = newExchange();
        private int backup;
        private int generation = 1;
        private long dateMs = exchange.groups.get(0).timeMs;
        private long latestDateMs = dateMs;
        private long tickMs = 77;

        Trial(long seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
        }

        private static Exchange newExchange() {
            Exchange exchange = new Exchange(2, 2, 4);
            exchange.drain();
            for (int account = 1; account <= 4; account++) {
                exchange.fundedDesk(account, FUNDS, 0).deposit(2, FUNDS);
                exchange.groupOf(account)
                        .apply(new OmsChange.SetFees(
                                account, List.of(new FeeRates(account == 1 ? -2_000 : 3_000, 9_000))));
            }
            exchange.groupOf(1).apply(new OmsChange.SetShared(1, true, false));
            exchange.groupOf(2).apply(new OmsChange.SetShared(2, true, false));
            return exchange;
        }

        Set<String> run() {
            if (seed % 4 == 0) {
                // Room for about 150 IDs.
                act(venue -> venue.groupOf(1).apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, 70_000, true)));
                backup = history.size();
            }
            for (int step = 0; step < STEPS; step++) {
                step();
            }
            checkBooks();
            return seen;
        }

        private void step() {
            int choice = random.nextInt(1_000);
            passTime(choice < 6 ? random.nextLong(seed % 4 == 0 ? 9_000 : 150_000) : random.nextLong(20));
            if (choice < 600) {
                send(1 + random.nextInt(2));
            } else if (choice < 700) {
                tradeByNumber(3 + random.nextInt(2));
            } else if (choice < 940) {
                deliver(1 + random.nextInt(2), 1 + random.nextInt(2), random.nextInt(12));
            } else if (choice < 960) {
                exchange.groups.get(random.nextInt(2)).stepSnapshot(1 << 20);
            } else if (choice < 970) {
                act(venue -> venue.groups.forEach(oms -> oms.command(TestOms.NODE, new OmsCall.Tick())));
            } else if (choice < 978) {
                checkBooks();
                backup = history.size();
            } else if (choice < 982) {
                restore();
            } else if (choice < 984) {
                dateMs -= random.nextLong(60_000);
            } else {
                changeOwner(random.nextInt(12));
            }
        }

        private void passTime(long millis) {
            dateMs += millis;
            tickMs += millis;
            latestDateMs = Math.max(latestDateMs, dateMs);
        }

        private void act(Consumer<Exchange> action) {
            var unused = ask(venue -> {
                action.accept(venue);
                return true;
            });
        }

        private <T> T ask(Function<Exchange, T> action) {
            long date = dateMs;
            long tick = tickMs;
            Function<Exchange, T> timed = venue -> {
                for (TestOms oms : venue.groups) {
                    oms.timeMs = date;
                    oms.tickMs = tick;
                }
                return action.apply(venue);
            };
            history.add(venue -> assertThat(timed.apply(venue)).isNotNull());
            return timed.apply(exchange);
        }

        private void send(int account) {
            List<SharedRequest> call = new ArrayList<>();
            for (int count = 1 + random.nextInt(4); count > 0; count--) {
                SharedRequest fresh = write(account);
                SharedRequest chosen =
                        random.nextInt(3) > 0 ? fresh : earlier(account, random.nextBoolean() ? 10 : 400);
                call.add(random.nextInt(60) > 0 ? chosen : withOtherContent(chosen));
            }
            List<SharedAnswer> answers = ask(venue -> SharedTrader.send(venue.groupOf(account), call));
            for (int at = 0; at < answers.size(); at++) {
                check(call.get(at), answers.get(at));
            }
        }

        private SharedRequest earlier(int account, int among) {
            List<SharedRequest> own = written.stream()
                    .filter(one -> one.key().account() == account)
                    .toList();
            return own.get(own.size() - 1 - random.nextInt(Math.min(among, own.size())));
        }

        private static SharedRequest withOtherContent(SharedRequest same) {
            return new SharedRequest(
                    same.key(), same.id(), ~same.content(), same.validMs(), same.target(), same.terms());
        }

        private SharedRequest write(int account) {
            Request terms = order(account);
            boolean mayTarget = written.stream().anyMatch(one -> one.key().account() == account);
            if (mayTarget && random.nextInt(5) < 2) {
                terms.action = ACTIONS.get(random.nextInt(ACTIONS.size()));
                terms.instrument = terms.action == Action.CANCEL_ALL && random.nextBoolean() ? 0 : terms.instrument;
            }
            RequestId id = RequestId.at(dateMs + CLOCKS_AHEAD_MS[random.nextInt(CLOCKS_AHEAD_MS.length)], random);
            var request = new SharedRequest(
                    new TradeKey(account, 1 + random.nextInt(8), 0),
                    id,
                    random.nextLong(),
                    SharedRequest.DEFAULT_VALID_MS,
                    terms.hasTarget() ? earlier(account, 8).id() : RequestId.NONE,
                    SharedRequest.Terms.of(terms, true));
            written.add(request);
            return request;
        }

        private Request order(int account) {
            Request order = Requests.sell(
                    account,
                    0,
                    95 + random.nextLong(10),
                    random.nextInt(30) == 0 ? FUNDS * 2 : 1 + random.nextLong(900));
            order.instrument = 1 + random.nextInt(2);
            order.buy = random.nextBoolean();
            order.tif = random.nextInt(5) == 0 ? TimeInForce.IOC : TimeInForce.GTC;
            return order;
        }

        private void check(SharedRequest request, SharedAnswer answer) {
            String story = "seed " + seed + ": " + answer + " to " + request;
            seen.add(answer.code());
            if (lost.contains(request.name()) && answer.kind() == SharedAnswer.Kind.TOO_OLD) {
                seen.add("retry of a lost request");
            }
            if (answer.request() != 0 && !answer.repeated()) {
                assertThat(numbers.put(request.name(), answer.request()))
                        .as(story)
                        .isNull();
                boolean enters = answer.outcome() == Outcome.ACCEPTED
                        && request.terms().toRequest().entersOrder();
                assertThat(enters && neverToEnter.contains(request.name()))
                        .as(story)
                        .isFalse();
                assertThat(enters && dateMs > request.id().timeMs() + request.validMs())
                        .as(story)
                        .isFalse();
            } else if (answer.request() != 0) {
                assertThat(numbers).as(story).containsEntry(request.name(), answer.request());
            }
            if (answer.request() != 0 && finalAnswers.containsKey(request)) {
                assertThat(answer.outcome().label()).as(story).isEqualTo(finalAnswers.get(request));
            }
            if (answer.isFinal()) {
                assertThat(finalAnswers.computeIfAbsent(request, first -> answer.code()))
                        .as(story)
                        .isEqualTo(answer.code());
            }
            if (answer.outcome() == Outcome.NOT_OPEN && request.terms().action() == Action.CANCEL) {
                neverToEnter.add(new RequestName(request.key().account(), request.target()));
            }
        }

        private void tradeByNumber(int account) {
            Request order = order(account);
            act(venue -> {
                TestOms oms = venue.groupOf(account);
                order.number = oms.query(new OmsCall.GetNumbers(account, account), OmsReply.Numbers.class)
                                .lastRequests()
                                .get(0)
                        + 1;
                oms.submit(batch -> Submission.request(batch, 1, order));
            });
        }

        private void deliver(int omsGroup, int matchingGroup, int limit) {
            act(venue -> {
                TestOms oms = venue.groups.get(omsGroup - 1);
                venue.match(oms, matchingGroup, limit);
                venue.deliver(Streams.receipts(matchingGroup, omsGroup), oms, limit);
                venue.deliver(Streams.results(matchingGroup), oms, limit);
            });
        }

        private void changeOwner(int choice) {
            long token = (long) history.size() << Submission.ATTEMPT_BITS;
            AccountRange first = new AccountRange(1, 1, 1);
            act(venue -> {
                TestOms oms = venue.groupOf(1);
                switch (choice) {
                    case 0 -> oms.apply(new OmsChange.SetShared(1, false, false));
                    case 1 -> oms.submit(batch -> Submission.login(batch, 1, token, 1, 1, Submission.TAKE_OVER));
                    case 2 ->
                        oms.submit(batch ->
                                Submission.brokerLogin(batch, first, first, 1, token, token, Submission.TAKE_OVER, 1));
                    case 3 -> oms.apply(new OmsChange.Revoke(new Identity(Scope.TRADE, "1", 8)));
                    case 4, 5, 6 -> oms.apply(new OmsChange.Revoke(BROKER));
                    default -> oms.apply(new OmsChange.SetShared(1, true, false));
                }
            });
        }

        /** On clocks that are not slow. */
        private void restore() {
            history.subList(backup, history.size()).clear();
            exchange.groups.forEach(oms -> oms.machine.discard());
            exchange = newExchange();
            history.forEach(action -> action.accept(exchange));
            numbers.keySet().stream()
                    .filter(name -> lookUp(name).answer().request() == 0
                            && !lookUp(name).mayBeForgotten())
                    .forEach(lost::add);
            dateMs = latestDateMs;
            int next = ++generation;
            act(venue -> venue.groups.forEach(oms -> oms.recover(next, next % 2 == 0)));
        }

        private OmsReply.SharedOrder lookUp(RequestName name) {
            return exchange.groupOf(name.account()).query(new OmsCall.GetSharedOrder(name), OmsReply.SharedOrder.class);
        }

        private void checkBooks() {
            act(Exchange::drain);
            for (TestOms oms : exchange.groups) {
                assertThat(oms.venue().strayResults()).isZero();
                TestStream.decode(oms.stream(Streams.reports(oms.group)).all(), in -> new Report().read(in)).stream()
                        .filter(report -> !report.clientOrderId().isEmpty())
                        .collect(Collectors.groupingBy(report -> new RequestName(
                                report.account,
                                RequestId.parse(report.clientOrderId()).orElseThrow())))
                        .forEach(this::checkOrder);
            }
            exchange.groups.stream()
                    .flatMap(oms -> oms.totals().stream())
                    .collect(Collectors.groupingBy(OmsReply.AssetTotal::asset))
                    .forEach((asset, shares) -> {
                        assertThat(shares.stream()
                                        .mapToLong(share -> share.available() + share.frozen())
                                        .sum())
                                .isEqualTo(4 * FUNDS);
                        assertThat(shares.stream()
                                        .mapToLong(share -> share.frozen() - share.needed())
                                        .sum())
                                .isZero();
                    });
        }

        /** Against the reports that a watcher or a drop copy gets under the order's ID. */
        private void checkOrder(RequestName name, List<Report> reports) {
            assertThat(reports).extracting(report -> report.request).containsOnly(requireNonNull(numbers.get(name)));
            assertThat(reports)
                    .filteredOn(report -> report.kind == Report.Kind.ACCEPTED || report.kind == Report.Kind.REFUSED)
                    .hasSize(1);
            Report last = reports.get(reports.size() - 1);
            boolean open = last.kind == Report.Kind.ACCEPTED
                    || (last.kind != Report.Kind.REFUSED && last.kind != Report.Kind.MISSED && last.open > 0);
            List<Report> fills = reports.stream()
                    .filter(report -> report.kind == Report.Kind.FILL)
                    .toList();
            long filled = fills.stream().mapToLong(fill -> fill.quantity).sum();
            var fees = new OrderFees(
                    fills.stream().mapToLong(fill -> Math.max(0, fill.fee)).sum(),
                    fills.stream().mapToLong(fill -> Math.max(0, -fill.fee)).sum());

            OmsReply.SharedOrder found = lookUp(name);
            String story = "seed " + seed + ": " + found + " after " + reports;
            assertThat(found.open().size()).as(story).isEqualTo(open ? 1 : 0);
            if (found.answer().kind() == SharedAnswer.Kind.UNKNOWN) {
                assertThat(found.mayBeForgotten()).as(story).isTrue();
                return;
            }
            assertThat(found.answer().isFinal() && found.isOrder()).as(story).isTrue();
            assertThat(found.fees()).as(story).isEqualTo(fees);
            assertThat(found.closed().size()).as(story).isEqualTo(open || last.kind == Report.Kind.REFUSED ? 0 : 1);
            found.open().forEach(order -> assertThat(order.filled()).as(story).isEqualTo(filled));
            found.closed().forEach(order -> {
                long cost = order.price() * order.filled() + (order.buy() ? -order.improvement() : order.improvement());
                assertThat(order.filled()).as(story).isEqualTo(filled);
                assertThat(cost)
                        .as(story)
                        .isEqualTo(fills.stream()
                                .mapToLong(fill -> fill.price * fill.quantity)
                                .sum());
                assertThat(order.isFilled()).as(story).isEqualTo(last.kind == Report.Kind.FILL);
            });
            seen.addAll(List.of(
                    open ? "open order" : "closed order",
                    fees.fee() > 0 ? "fee" : "",
                    fees.rebate() > 0 ? "rebate" : ""));
        }
    }
}
