package io.yardmaster.benchmark.workload;

import com.google.common.collect.Maps;
import io.yardmaster.benchmark.workload.Warehouse.BucketCounts;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * A plausible workload that nobody has tuned for. It keeps a profile's tablets and request rates.
 *
 * @param loadShares the share of the loads that goes to tables of each key model
 * @param hasRandomPlacement whether each tablet is placed independently, as after an adoption
 */
public record DrawnShape(
    int tableCount,
    BucketCounts buckets,
    Map<KeyModel, Double> loadShares,
    boolean hasRandomPlacement,
    LoadShape loads,
    QueryMix queries) {
  /** Draws a shape around a profile's {@code tableCount} and {@code buckets}. */
  public static DrawnShape draw(long seed, int tableCount, BucketCounts buckets) {
    RandomGenerator random = new SplittableRandom(seed);
    Map<KeyModel, Double> weights =
        Maps.toMap(List.of(KeyModel.values()), _ -> random.nextExponential());
    double totalWeight = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    return new DrawnShape(
        drawAround(random, tableCount, 8),
        new BucketCounts(
            drawAround(random, buckets.large(), 3),
            drawAround(random, buckets.medium(), 3),
            drawAround(random, buckets.small(), 3)),
        Maps.transformValues(weights, weight -> weight / totalWeight),
        random.nextBoolean(),
        drawLoadShape(random),
        new QueryMix(random.nextDouble(0.1, 0.8), random.nextDouble(0.05), random.nextBoolean()));
  }

  private static LoadShape drawLoadShape(RandomGenerator random) {
    return new LoadShape(
        drawAround(random, LoadShape.CUSTOMER.minRowCount(), 10),
        /* hasLargeLoads= */ true,
        /* shrinks= */ true,
        new LoadShape.PartitionCounts(random.nextInt(1, 8), random.nextInt(1, 4)),
        new LoadShape.Arrivals(
            drawAround(random, 10, 10), random.nextInt(1, 11), Math.pow(0.1, random.nextDouble())));
  }

  /**
   * Draws log-uniformly from {@code center / factor} to {@code center * factor}, and at least 1.
   */
  private static int drawAround(RandomGenerator random, int center, double factor) {
    return (int) Math.max(1, Math.round(center * Math.pow(factor, random.nextDouble(-1, 1))));
  }
}
