package io.yardmaster.benchmark.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A Zipf distribution over the ranks 0 to {@code size - 1}. Immutable. */
public final class Zipf {
  private final double[] cumulativeWeights;

  public Zipf(int size, double exponent) {
    cumulativeWeights = new double[size];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -exponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  public int drawRank(RandomGenerator random) {
    return findRankOfWeight(random.nextDouble(getTotalWeight()));
  }

  /** Returns the rank at {@code quantile}, which is at least 0 and below 1. */
  public int findRank(double quantile) {
    return findRankOfWeight(quantile * getTotalWeight());
  }

  private int findRankOfWeight(double cumulativeWeight) {
    int index = Arrays.binarySearch(cumulativeWeights, cumulativeWeight);
    return index < 0 ? -index - 1 : index;
  }

  public double getProbability(int rank) {
    return (cumulativeWeights[rank] - (rank == 0 ? 0 : cumulativeWeights[rank - 1]))
        / getTotalWeight();
  }

  private double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }
}
