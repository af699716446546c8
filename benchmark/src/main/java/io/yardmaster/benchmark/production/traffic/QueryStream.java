package io.yardmaster.benchmark.production.traffic;

import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.query.QueryInstance;
import io.yardmaster.benchmark.production.query.QueryTemplate;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Queries of one kind, which arrive as a Poisson process and have connections of their own.
 *
 * @param name the field of the report
 * @param isBackground whether their latency is left out of {@code query_p99_ms}
 * @param queriesPerArrival the mean number of queries that the generator returns
 */
public record QueryStream(
    String name,
    boolean isBackground,
    double queriesPerSecond,
    double queriesPerArrival,
    Generator generator) {
  private static final int SHARE_SAMPLE_COUNT = 1_000;

  /** Draws the queries that arrive in one instant, all on one dataset. */
  public interface Generator {
    List<QueryInstance> drawQueries(int scheduledSecond, RandomGenerator random);
  }

  /** Returns the share of its arrivals at {@code scheduledSecond} that query {@code datasets}. */
  public double estimateShare(Set<Dataset> datasets, int scheduledSecond) {
    RandomGenerator random = new SplittableRandom(0);
    long count =
        Stream.generate(() -> generator.drawQueries(scheduledSecond, random).getFirst().dataset())
            .limit(SHARE_SAMPLE_COUNT)
            .filter(datasets::contains)
            .count();
    return (double) count / SHARE_SAMPLE_COUNT;
  }

  /** Returns a stream of single queries, with equal shares of {@code templates}. */
  static QueryStream ofTemplates(
      String name,
      boolean isBackground,
      double queriesPerSecond,
      List<QueryTemplate> templates,
      Function<RandomGenerator, Dataset> datasets,
      boolean hasUniformCustomers) {
    return new QueryStream(
        name,
        isBackground,
        queriesPerSecond,
        1,
        (second, random) ->
            List.of(
                QueryInstance.drawQuery(
                    templates.get(random.nextInt(templates.size())),
                    datasets.apply(random),
                    second,
                    hasUniformCustomers,
                    random)));
  }
}
