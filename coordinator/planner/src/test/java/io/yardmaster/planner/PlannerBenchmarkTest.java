package io.yardmaster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Prints the CPU time and allocation from SQL text to logical plan, with and without the cache. */
@Tag("long")
class PlannerBenchmarkTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int QUERIES_PER_ROUND = 10_000;
  private static final int WARM_UP_ROUNDS = 5;
  private static final int MEASURED_ROUNDS = 5;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT status, seen FROM events WHERE id = %d AND day = '%s'",
        "SELECT day, status, count(*), sum(weight) FROM events WHERE hub = %d"
            + " AND day BETWEEN '%s' AND curdate() GROUP BY day, status ORDER BY 1, 2",
        "SELECT id, weight FROM events WHERE hub = %d AND day >= '%s' ORDER BY weight DESC LIMIT 10",
        "SELECT region, count(*) FROM events e JOIN customers c ON e.customer = c.customer"
            + " JOIN hubs h ON c.hub = h.hub WHERE e.hub = %d AND day >= '%s' GROUP BY region"
      })
  void measuresPlanningCost(String format) {
    List<String> queries =
        IntStream.range(0, QUERIES_PER_ROUND)
            .mapToObj(index -> format.formatted(index, LocalDate.ofEpochDay(index)))
            .toList();
    PlannerFixture cached = new PlannerFixture();
    PlannerFixture uncached = new PlannerFixture(/* cacheBytes= */ 0);

    System.out.println(format);
    for (int round = -WARM_UP_ROUNDS; round < MEASURED_ROUNDS; round++) {
      String result =
          "  uncached: %s, cached: %s"
              .formatted(measureRound(uncached, queries), measureRound(cached, queries));
      if (round >= 0) {
        System.out.println(result);
      }
    }

    assertThat(cached.getCacheHitCount())
        .isEqualTo((WARM_UP_ROUNDS + MEASURED_ROUNDS) * QUERIES_PER_ROUND - 1);
  }

  private static String measureRound(PlannerFixture fixture, List<String> queries) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    queries.forEach(fixture::planQuery);
    return "%.1f us, %d bytes"
        .formatted(
            (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / queries.size(),
            (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / queries.size());
  }
}
