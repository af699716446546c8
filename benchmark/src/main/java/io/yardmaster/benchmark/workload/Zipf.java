package io.yardmaster.benchmark.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A Zipf distribution over the ranks 0 to {@code size - 1}. Immutable. */
final class Zipf {
  private final double[] cumulativeWeights;

  Zipf(int size, double exponent) {
    cumulativeWeights = new double[size];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -exponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  int drawRank(RandomGenerator random) {
    int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotalWeight()));
    return index < 0 ? -index - 1 : index;
  }

  double getProbability(int rank) {
    return (cumulativeWeights[rank] - (rank == 0 ? 0 : cumulativeWeights[rank - 1]))
        / getTotalWeight();
  }

  private double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }
}
