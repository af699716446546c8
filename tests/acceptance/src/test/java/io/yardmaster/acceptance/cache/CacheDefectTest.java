package io.yardmaster.acceptance.cache;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.acceptance.cache.DefectiveDeltaSource.Defect;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.resultcache.store.KeyedViewStore;
import io.yardmaster.resultcache.store.ResultCache;
import io.yardmaster.server.Coordinator;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The rounds of {@link CacheDifferentialTest} find wrong deltas. The coordinator runs in this JVM,
 * with a {@link DefectiveDeltaSource} and without the verification that would drop its cache.
 */
class CacheDefectTest {
  private static final long SEED = Long.getLong("yardmaster.seed", 1);
  private static final int NODE_COUNT = 3;
  private static final int PANELS_PER_TABLE = 4;
  private static final int QUERIES_PER_ROUND = 150;
  private static final int MAX_ROUND_COUNT = 7;
  private static final AtomicReference<Defect> currentDefect = new AtomicReference<>(Defect.NONE);

  private static TestCluster testCluster;
  private static Coordinator coordinator;

  @BeforeAll
  static void startCluster() {
    testCluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(NODE_COUNT)
            .disableCacheLagLimit()
            .start();
    Member member = testCluster.getCluster().getCoordinators().getFirst();
    testCluster.getCluster().getProcess(member).kill();
    coordinator =
        Coordinator.start(
            Settings.load(member.configFile())
                .with(CoordinatorSettings.DATA_DIRECTORY, member.dataDirectory().toString())
                .with(KeyedViewStore.MIN_ROW_COUNT, "0")
                .with(ResultCache.VERIFIED_ROWS_PER_SECOND, "0"),
            source -> new DefectiveDeltaSource(source, currentDefect::get));
    Polling.requireWithin(
        Duration.ofMinutes(3),
        "the nodes to be online",
        () -> member.client().fetchHealth().onlineNodeCount() == NODE_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    try (TestCluster _ = testCluster) {
      coordinator.close();
    }
  }

  @AfterEach
  void removeDefectAndTables() {
    currentDefect.set(Defect.NONE);
    testCluster.getClient(0).executeSql("DROP DATABASE " + GeneratedTable.DATABASE);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void comparisonWithScansFindsTheDefect(Defect defect) {
    requireDifference(defect, Panel.Kind.SINGLE_TABLE);
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPED", "REPEATED"})
  void comparisonOfKeyedPanelsFindsTheDefect(Defect defect) {
    requireDifference(defect, Panel.Kind.KEYED);
  }

  private static void requireDifference(Defect defect, Panel.Kind panelKind) {
    GeneratedWorkload workload =
        new GeneratedWorkload(
            SEED, testCluster.getCluster().getCoordinators(), panelKind, PANELS_PER_TABLE);
    workload.addTables();
    runRounds(workload, 2, new AnswerComparer.Counters());
    AnswerComparer.Counters counters = new AnswerComparer.Counters();

    currentDefect.set(defect);

    assertThatThrownBy(() -> runRounds(workload, MAX_ROUND_COUNT, counters))
        .hasMessageContaining("The cached answer differs from a scan");
    System.out.printf("seed=%d defect=%s %s%n", SEED, defect, counters);
  }

  @Test
  void comparisonWithScansFindsADroppedChangeOfADimension() {
    GeneratedWorkload workload =
        new GeneratedWorkload(
            SEED,
            testCluster.getCluster().getCoordinators(),
            Panel.Kind.DIMENSION_JOIN,
            PANELS_PER_TABLE);
    workload.addTables();
    runRounds(workload, 3, new AnswerComparer.Counters());

    currentDefect.set(Defect.DROPPED);

    assertThatThrownBy(
            () -> {
              for (int round = 0; round < MAX_ROUND_COUNT; round++) {
                workload.writeLargeDimensions();
                workload.compareAnswers(QUERIES_PER_ROUND, new AnswerComparer.Counters());
              }
            })
        .hasMessageContaining("The cached answer differs from a scan");
  }

  private static void runRounds(
      GeneratedWorkload workload, int roundCount, AnswerComparer.Counters counters) {
    for (int round = 0; round < roundCount; round++) {
      workload.writeTables(testCluster.getCluster().getCoordinators());
      workload.compareAnswers(QUERIES_PER_ROUND, counters);
    }
  }
}
