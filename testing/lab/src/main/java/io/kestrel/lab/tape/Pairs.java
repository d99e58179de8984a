package io.kestrel.lab.tape;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Who trades what. An account keeps to a few instruments, so there are few balances to deposit. Instruments are drawn
 * by Zipf's law, and within one, its traders by a flatter form of it.
 */
final class Pairs {
    private static final int INSTRUMENTS_PER_ACCOUNT = 3;
    private static final int LEAST_TRADERS = 4;
    private static final double HOT_SHARE = 0.9;
    private static final int SHIFTS = 10;

    private final int[] accounts;
    private final int[] instruments;
    private final WeightedChoice choice;

    /** Each shift has as many pairs as the first, whose accounts and instruments it moves round. */
    private final int shifts;

    private int firstOfShift;

    /** Pair {@code a - 1} belongs to account {@code a}, for every account. */
    Pairs(Workload workload, RandomGenerator random) {
        double[] popularity = WeightedChoice.zipf(workload.instruments(), 1);
        if (workload.hot() && popularity.length > 1) {
            popularity[0] = Arrays.stream(popularity).skip(1).sum() * HOT_SHARE / (1 - HOT_SHARE);
        }
        WeightedChoice favourites = new WeightedChoice(popularity);
        Set<Pair> pairs = new LinkedHashSet<>();
        for (int round = 0; round < INSTRUMENTS_PER_ACCOUNT; round++) {
            for (int account = 1; account <= workload.accounts(); account++) {
                pairs.add(new Pair(account, favourites.next(random) + 1));
            }
        }
        for (int instrument = 1; instrument <= workload.instruments(); instrument++) {
            int first = random.nextInt(workload.accounts());
            for (int trader = 0; trader < LEAST_TRADERS; trader++) {
                pairs.add(new Pair((first + trader) % workload.accounts() + 1, instrument));
            }
        }
        shifts = workload.mix() == Workload.Mix.SHIFTING ? SHIFTS : 1;
        accounts = shifted(pairs.stream().mapToInt(Pair::account).toArray(), workload.accounts());
        instruments = shifted(pairs.stream().mapToInt(Pair::instrument).toArray(), workload.instruments());
        choice = new WeightedChoice(
                weights(popularity, WeightedChoice.zipf(workload.accounts(), workload.accountSkew())));
    }

    private int[] shifted(int[] ids, int highest) {
        return IntStream.range(0, shifts)
                .flatMap(shift -> IntStream.of(ids).map(id -> (id - 1 + shift * highest / shifts) % highest + 1))
                .toArray();
    }

    void startSecond(int second) {
        firstOfShift = second % shifts * (count() / shifts);
    }

    int count() {
        return accounts.length;
    }

    int next(RandomGenerator random) {
        return firstOfShift + choice.next(random);
    }

    int account(int pair) {
        return accounts[pair];
    }

    int instrument(int pair) {
        return instruments[pair];
    }

    private double[] weights(double[] popularity, double[] activity) {
        double[] activityOn = new double[popularity.length];
        for (int pair = 0; pair < count() / shifts; pair++) {
            activityOn[instruments[pair] - 1] += activity[accounts[pair] - 1];
        }
        return IntStream.range(0, count() / shifts)
                .mapToDouble(pair -> popularity[instruments[pair] - 1]
                        * activity[accounts[pair] - 1]
                        / activityOn[instruments[pair] - 1])
                .toArray();
    }

    private record Pair(int account, int instrument) {
        @Override
        public int hashCode() {
            return account * 100_003 + instrument;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Pair pair && pair.account == account && pair.instrument == instrument;
        }
    }
}
