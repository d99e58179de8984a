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
    private static final double ACCOUNT_SKEW = 0.7;
    private static final double HOT_SHARE = 0.9;

    private final int[] accounts;
    private final int[] instruments;
    private final WeightedChoice choice;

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
        accounts = pairs.stream().mapToInt(Pair::account).toArray();
        instruments = pairs.stream().mapToInt(Pair::instrument).toArray();
        choice = new WeightedChoice(weights(popularity, WeightedChoice.zipf(workload.accounts(), ACCOUNT_SKEW)));
    }

    int count() {
        return accounts.length;
    }

    int next(RandomGenerator random) {
        return choice.next(random);
    }

    int account(int pair) {
        return accounts[pair];
    }

    int instrument(int pair) {
        return instruments[pair];
    }

    private double[] weights(double[] popularity, double[] activity) {
        double[] activityOn = new double[popularity.length];
        for (int pair = 0; pair < count(); pair++) {
            activityOn[instruments[pair] - 1] += activity[accounts[pair] - 1];
        }
        return IntStream.range(0, count())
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
