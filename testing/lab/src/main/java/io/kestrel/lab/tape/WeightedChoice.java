package io.kestrel.lab.tape;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws an index in proportion to its weight, in constant time on average. */
final class WeightedChoice {
    private final double[] cumulative;

    /** Where to start looking, for each equal slice of the total weight. */
    private final int[] guide;

    WeightedChoice(double[] weights) {
        cumulative = new double[weights.length];
        double sum = 0;
        for (int i = 0; i < weights.length; i++) {
            sum += weights[i];
            cumulative[i] = sum;
        }
        guide = new int[weights.length];
        int index = 0;
        for (int slice = 0; slice < guide.length; slice++) {
            index = find(index, sum * slice / guide.length);
            guide[slice] = index;
        }
    }

    /** Weights that fall as 1 / rank to the power of {@code skew}. */
    static double[] zipf(int count, double skew) {
        return IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> StrictMath.pow(rank, -skew))
                .toArray();
    }

    int next(RandomGenerator random) {
        double point = random.nextDouble();
        return find(guide[(int) (point * guide.length)], point * cumulative[cumulative.length - 1]);
    }

    private int find(int from, double weight) {
        int index = from;
        while (index < cumulative.length - 1 && cumulative[index] <= weight) {
            index++;
        }
        return index;
    }
}
