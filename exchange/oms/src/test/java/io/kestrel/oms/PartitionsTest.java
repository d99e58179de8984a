package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Crew;
import io.kestrel.platform.real.CrewThreads;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.Image;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The same log gives the same digests, output and image on any number of threads, however they interleave. */
class PartitionsTest {
    private static final int ACCOUNTS = 48;
    private static final int ROUNDS = 25;

    /** The seed's low bits also choose two groups of each kind, full tables, damaged results, and an upgrade. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 7, 8, 10, 13})
    void oneToEightThreadsAgree(int seed) {
        Trading alone = new Trading(seed, group -> Crew.NONE);
        for (int threads = 2; threads <= Crew.MOST_THREADS; threads++) {
            Crew crew = always(threads, Crew.seeded(new SplittableRandom(seed + threads), 1));
            Trading shared = new Trading(seed, group -> crew);

            assertThat(shared.trail).as("%d threads", threads).isEqualTo(alone.trail);
            assertThat(shared.sharedItems).isGreaterThan(2_000);
            assertThat(shared.leftItems).isPositive();
        }
        assertThat(alone.sharedItems).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 19})
    void theirNumberMayChangeAtAnyTime(int seed) {
        Trading changing = new Trading(seed, group -> Crew.seeded(new SplittableRandom(group), Crew.MOST_THREADS));

        assertThat(changing.trail).isEqualTo(new Trading(seed, group -> Crew.NONE).trail);
    }

    @Test
    void realThreadsAgree() {
        try (CrewThreads threads = new CrewThreads("test", 4)) {
            Trading shared = new Trading(32, group -> always(4, threads));

            assertThat(shared.trail).isEqualTo(new Trading(32, group -> Crew.NONE).trail);
        }
    }

    /** With a capacity of 400, an account may hold fewer orders than are free of 500. */
    @Test
    void anAccountAtItsShareIsJudgedWithoutTheOrdersThatComeAfterIt() {
        TestOms oms = new Exchange(1, 1, 2).groupOf(1);
        oms.employ(always(2, Crew.seeded(new SplittableRandom(1), 1)));
        oms.apply(new OmsChange.SetCapacity(Capacity.OPEN_ORDERS, 400, true));
        for (int account = 1; account <= 2; account++) {
            new TradingDesk(oms, account).deposit(0, 1_000_000).deposit(1, 1).logIn(0);
        }
        oms.submit(batch -> addOrders(batch, 1, 1, 240));
        long sharedBefore = oms.machine.sharedItems();

        oms.submit(batch -> {
            addOrders(batch, 1, 241, 255);
            addOrders(batch, 2, 1, 20);
        });

        assertThat(oms.openOrders(1, 0)).hasSize(250);
        assertThat(oms.machine.sharedItems() - sharedBefore).isEqualTo(20);
    }

    private static void addOrders(Writer batch, int account, int first, int last) {
        for (int number = first; number <= last; number++) {
            Submission.request(batch, 1, Requests.buy(account, number, 10, 1));
        }
    }

    @Test
    void aBalanceMayOverflowMeanwhile() {
        assertThat(overflowOn(always(2, Crew.seeded(new SplittableRandom(1), 1))))
                .isEqualTo(overflowOn(Crew.NONE));
    }

    /** A buyer in one group sells on to the other group's, whose cap lets as much in again. */
    private static long overflowOn(Crew crew) {
        Exchange exchange = new Exchange(2, 1, 6);
        TestOms oms = exchange.groupOf(1);
        exchange.groups.forEach(group -> group.apply(new OmsChange.SetSupplyCap(Long.MAX_VALUE)));
        oms.employ(crew);
        TradingDesk seller = new TradingDesk(oms, 1)
                .deposit(0, Long.MAX_VALUE - 5)
                .deposit(1, 100)
                .logIn(0);
        TradingDesk buyer =
                new TradingDesk(exchange.groupOf(2), 2).deposit(0, 1_000).logIn(0);
        seller.sell(1, 10, 5);
        exchange.drain();
        for (int fill = 0; fill < 5; fill++) {
            buyer.buy(1, 10, 1);
        }
        exchange.drain();

        assertThat(oms.machine.hasOverflowedBalances()).isTrue();
        return oms.machine.digest();
    }

    private static Crew always(int threads, Crew runner) {
        return new Crew() {
            @Override
            public int threadsFor(int messages) {
                return threads;
            }

            @Override
            public void run(int parts, Job job) {
                runner.run(parts, job);
            }
        };
    }

    /** Random traffic that depends on its seed alone, and what it has led to after each input. */
    private static final class Trading {
        final List<Long> trail = new ArrayList<>();
        long sharedItems;
        long leftItems;

        private final SplittableRandom random;
        private final int groups;
        private final Exchange exchange;
        private final long[] lastRequests = new long[ACCOUNTS + 1];
        private final long[] sessions = new long[ACCOUNTS + 1];

        Trading(int seed, Function<Integer, Crew> crews) {
            random = new SplittableRandom(seed);
            groups = 1 + (seed & 1);
            exchange = Exchange.underRules((seed & 8) == 0 ? OmsMachine.RULES_VERSION : 4, groups, groups, ACCOUNTS);
            for (TestOms oms : exchange.groups) {
                oms.employ(crews.apply(oms.group));
                open(oms, (seed & 2) != 0);
            }
            for (int round = 0; round < ROUNDS; round++) {
                if (round == 4) {
                    exchange.startRules(OmsMachine.RULES_VERSION).drain();
                    exchange.groups.forEach(
                            oms -> oms.apply(new OmsChange.SetFees(0, List.of(new FeeRates(-1_000, 30_000)))));
                }
                for (TestOms oms : exchange.groups) {
                    step(oms, (seed & 4) != 0);
                }
            }
            for (TestOms oms : exchange.groups) {
                while (!stepSnapshot(oms, 1 << 20)) {}
                trail.add((long) checksum(oms.machine.image()));
            }
        }

        /** One account in eight has cash alone, so its fills make holdings. */
        private void open(TestOms oms, boolean tight) {
            List<Movement> deposits = new ArrayList<>();
            for (int account = oms.group; account <= ACCOUNTS; account += groups) {
                for (int asset = 0; asset <= (account % 8 == 3 ? 0 : Exchange.INSTRUMENTS); asset++) {
                    deposits.add(new Movement(account, asset, asset == 0 ? 10_000_000 : 1_500));
                }
                int id = account;
                oms.submit(batch -> logIn(batch, id));
            }
            oms.apply(new OmsChange.Transfer("funds" + oms.group, deposits));
            oms.apply(new OmsChange.SetLimits(oms.group + 2 * groups, 20, 10));
            if (tight) {
                oms.apply(new OmsChange.SetCapacity(Capacity.OPEN_ORDERS, 700 / groups, true));
                oms.apply(new OmsChange.SetCapacity(Capacity.PENDING_AMENDS, 12, true));
                oms.apply(new OmsChange.SetCapacity(Capacity.HOLDINGS, deposits.size() * 17L / 20, true));
            }
        }

        private void logIn(Writer batch, int account) {
            Submission.login(batch, account, ++sessions[account], 1, 1, Submission.TAKE_OVER);
        }

        private void step(TestOms oms, boolean damagesResults) {
            oms.timeMs += random.nextInt(200);
            oms.submit(batch -> {
                for (int left = random.nextInt(8) == 0 ? 1_500 : random.nextInt(400); left > 0; left--) {
                    addItem(batch, oms);
                }
            });
            note(oms);
            for (int group = 1; group <= groups; group++) {
                exchange.match(oms, group, random.nextInt(1_500));
                exchange.deliver(Streams.receipts(group, oms.group), oms, 1 + random.nextInt(4));
                note(oms);
                deliverResults(oms, Streams.results(group), damagesResults);
                note(oms);
            }
            stepSnapshot(oms, 64 << 10);
        }

        /** A machine that takes over from a snapshot counts from zero. */
        private boolean stepSnapshot(TestOms oms, int bytes) {
            OmsMachine before = oms.machine;
            boolean replaced = oms.stepSnapshot(bytes);
            sharedItems += replaced ? before.sharedItems() : 0;
            leftItems += replaced ? before.leftItems() : 0;
            return replaced;
        }

        /** Results that come twice contradict the orders, and ask for causes that have gone. */
        private void deliverResults(TestOms oms, String stream, boolean again) {
            exchange.deliver(stream, oms, Integer.MAX_VALUE)
                    .filter(block -> again)
                    .ifPresent(block -> {
                        UnsafeBuffer bytes = new UnsafeBuffer(Writer.copyOf(block.messages()));
                        for (int at = 0; at < bytes.capacity(); at += 1 + (bytes.getByte(at) & 0xFF)) {
                            if (groups == 1 && random.nextInt(4) == 0) {
                                bytes.putByte(at + 2 + random.nextInt(bytes.getByte(at) - 1), (byte) random.nextInt());
                            }
                        }
                        oms.offer(stream, new Block(block.after(), block.last(), bytes));
                    });
        }

        private void addItem(Writer batch, TestOms oms) {
            // Low accounts are busier, so that an entry has orders with their own cancels and amends.
            int account = oms.group + groups * random.nextInt(1 + random.nextInt(ACCOUNTS / groups));
            int roll = random.nextInt(2_000);
            if (roll == 0) {
                logIn(batch, account);
            } else if (roll < 4) {
                // Too short to be a request.
                batch.u8(3).u8(1).u8(random.nextInt(8)).u8(account);
            } else {
                long number = roll < 30 ? lastRequests[account] - random.nextInt(3) : ++lastRequests[account];
                Submission.request(batch, sessions[account], request(account, number, oms.timeMs));
            }
        }

        private Request request(int account, long number, long timeMs) {
            int roll = random.nextInt(1_000);
            Action action = roll < 480
                    ? Action.NEW
                    : roll < 720
                            ? Action.CANCEL
                            : roll < 880
                                    ? Action.AMEND
                                    : roll < 940 ? Action.REPLACE : roll < 996 ? Action.REDUCE : Action.CANCEL_ALL;
            int instrument = roll == 999 ? 0 : 1 + (account + random.nextInt(8) / 7) % Exchange.INSTRUMENTS;
            Request request =
                    Requests.of(account, number, action, instrument, Math.max(1, number - 1 - random.nextInt(15)));
            request.buy = random.nextBoolean();
            request.price = 1_000 + (request.buy ? -1 : 1) * (random.nextInt(30) - 5L);
            request.quantity = 1 + random.nextInt(50);
            request.tif = action == Action.NEW && roll % 10 == 0 ? TimeInForce.IOC : TimeInForce.GTC;
            boolean prefixed = exchange.groups.get(0).machine.rules().started() >= 5 && random.nextBoolean();
            request.deadlineMs = prefixed ? timeMs - 5 + random.nextInt(200) : 0;
            return request;
        }

        private void note(TestOms oms) {
            trail.add(oms.machine.digest());
            for (String name : oms.streamNames()) {
                trail.add((long) Checksum.extend(0, oms.stream(name).all().messages()));
            }
        }

        private static int checksum(Image image) {
            ByteBuffer chunk = ByteBuffer.allocate(1 << 20);
            int checksum = 0;
            for (boolean more = true; more; ) {
                more = image.writeTo(chunk.clear());
                checksum = Checksum.extend(checksum, new UnsafeBuffer(chunk.array(), 0, chunk.position()));
            }
            return checksum;
        }
    }
}
