package io.yardmaster.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final int SEED_COUNT = 100;
  private static final int ALTER_SEED_COUNT = 16;
  private static final int ZONE_SEED_COUNT = 20;
  private static final int INDEX_SEED_COUNT = 30;
  private static final int SINGLE_PARTITION_SEED_COUNT = 6;

  @Test
  void findsNoViolationAndReachesTheSituationsThatMatter() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> Simulation.runSeed(seed, null))
            .toList();

    results.forEach(
        result ->
            assertThat(result.violation()).as("bin/simulate --trace %d", result.seed()).isEmpty());
    assertThat(
            results.stream().flatMap(result -> result.counters().elementSet().stream()).distinct())
        .contains(
            "journal: append by a deposed master",
            "journal: election with entries in flight",
            "journal: snapshot installed",
            "node reply: PUBLISH_VERSIONS STALE_EPOCH",
            "node reply: CLONE_REPLICA OK",
            "node reply: EXECUTE_FRAGMENT VERSION_NOT_FOUND",
            "replica change: REMOVE_REPLICA_ID",
            "transaction aborted: LABEL_TAKEN",
            "transaction aborted: TABLE_NAME_CHANGED",
            "transaction aborted: PREDECESSOR_NOT_COMMITTED",
            "transaction aborted: JOB_CHANGED",
            "transaction of several tables",
            "transaction with a predecessor",
            "query: both tables",
            "transaction in both counter layouts",
            "write: shared counter",
            "write: some tablet counters",
            "write: all tablet counters",
            "load: OUTCOME_UNKNOWN",
            "load: COMMITTED",
            "group: overlapped its predecessor",
            "second phase: VISIBLE",
            "second phase: every copy lost",
            "disk replaced under backed-up pre-commits",
            "journaled pre-commit: shared a version",
            "query: key overwritten",
            "panel: answered by the cache",
            "deltas: read",
            "deltas: gap",
            "dashboard table: AGGREGATE",
            "dashboard table: UNIQUE_WITH_SEQUENCE",
            "admin request: HOLD_COMMITS_TABLE_ID",
            "feature level: raised with data");
  }

  @Test
  void keepsIndexesCompleteUnderFaults() {
    List<Simulation.Result> results =
        LongStream.range(0, INDEX_SEED_COUNT)
            .parallel()
            .mapToObj(index -> Simulation.runSeed(Simulation.FIRST_INDEX_SEED + 2 * index, null))
            .toList();

    results.forEach(
        result ->
            assertThat(result.violation()).as("bin/simulate --trace %d", result.seed()).isEmpty());
    assertThat(
            results.stream().flatMap(result -> result.counters().elementSet().stream()).distinct())
        .contains(
            "index: entries committed", "index: incomplete partition", "command: ADD_SEGMENT");
  }

  @Test
  void keepsIndexesCompleteWhilePartitionsShareTheirEntries() {
    List<Simulation.Result> results =
        LongStream.range(0, SINGLE_PARTITION_SEED_COUNT)
            .parallel()
            .mapToObj(
                index -> Simulation.runSeed(Simulation.FIRST_SINGLE_PARTITION_SEED + index, null))
            .toList();

    results.forEach(
        result ->
            assertThat(result.violation()).as("bin/simulate --trace %d", result.seed()).isEmpty());
    assertThat(results).anyMatch(result -> result.counters().contains("index: shared entries"));
  }

  @Test
  void keepsPromisesWhileZonesAreLost() {
    List<Simulation.Result> results =
        LongStream.range(0, ZONE_SEED_COUNT)
            .parallel()
            .mapToObj(index -> Simulation.runSeed(Simulation.FIRST_ZONE_SEED + index, null))
            .toList();

    results.forEach(
        result ->
            assertThat(result.violation()).as("bin/simulate --trace %d", result.seed()).isEmpty());
    assertThat(results).anyMatch(result -> result.counters().contains("fault: ZONE_LOSS"));
  }

  @Test
  void keepsPromisesWhileTablesAreAltered() {
    List<Simulation.Result> results =
        LongStream.range(0, ALTER_SEED_COUNT)
            .parallel()
            .mapToObj(index -> Simulation.runSeed(Simulation.FIRST_ALTER_SEED + index, null))
            .toList();

    results.forEach(
        result ->
            assertThat(result.violation()).as("bin/simulate --trace %d", result.seed()).isEmpty());
    assertThat(
            results.stream().flatMap(result -> result.counters().elementSet().stream()).distinct())
        .contains(
            "replication factor set to 1",
            "replication factor set to 3",
            "panel: read a widened column");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void seedReproducesEveryStep(long seed) {
    assertThat(Simulation.runSeed(seed, null)).isEqualTo(Simulation.runSeed(seed, null));
  }
}
