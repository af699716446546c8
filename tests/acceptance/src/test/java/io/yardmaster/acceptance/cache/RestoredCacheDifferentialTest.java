package io.yardmaster.acceptance.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.yardmaster.acceptance.cache.TableWriter.Ddl;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.resultcache.disk.DiskSettings;
import io.yardmaster.resultcache.store.KeyedViewStore;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The comparison of {@link CacheDifferentialTest}, with a restart of all coordinators in each
 * round. Snapshots are rarely rewritten, so the restores also replay the logged deltas.
 */
@Tag("long")
class RestoredCacheDifferentialTest {
  private static final long SEED = Long.getLong("yardmaster.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("yardmaster.roundCount", 3);
  private static final int PANELS_PER_TABLE = 4;
  private static final int QUERIES_PER_ROUND = 240;

  private final AnswerComparer.Counters counters = new AnswerComparer.Counters();

  @ParameterizedTest
  @EnumSource(names = {"SINGLE_TABLE", "KEYED"})
  void restoredAnswersEqualScans(Panel.Kind panelKind) {
    try (TestCluster testCluster =
        TestCluster.builder()
            .setNodeCount(3)
            .disableCacheLagLimit()
            .putCoordinatorSetting(KeyedViewStore.MIN_ROW_COUNT.name(), "0")
            .putCoordinatorSetting(DiskSettings.MIN_ROW_COUNT.name(), "0")
            .start()) {
      runRounds(testCluster.getCluster(), panelKind);
    }
  }

  private void runRounds(LocalCluster cluster, Panel.Kind panelKind) {
    List<Member> coordinators = cluster.getCoordinators();
    GeneratedWorkload workload =
        new GeneratedWorkload(SEED, coordinators, panelKind, PANELS_PER_TABLE);
    workload.addTables();
    workload.compareAnswers(2 * QUERIES_PER_ROUND, counters);

    Iterator<Ddl> statements = Iterators.cycle(Ddl.values());
    double restoreCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      workload.applyDdl(statements.next(), workload.getTables());
      workload.writeTables(coordinators);
      List<MemberProcess> processes = Lists.transform(coordinators, cluster::getProcess);
      switch (round % 3) {
        case 0 -> MemberProcess.terminateAll(processes);
        case 1 -> {
          workload.compareAnswers(QUERIES_PER_ROUND / 4, counters);
          MemberProcess.killAll(processes);
        }
        default -> MemberProcess.killAll(processes); // The logs lack the last versions.
      }
      cluster.start();
      workload.writeTables(coordinators);
      workload.compareAnswers(QUERIES_PER_ROUND, counters);

      assertThat(sumMetric(coordinators, "verifications_total", "different")).isZero();
      restoreCount += sumMetric(coordinators, "disk_restores_total", "restored");
      System.out.printf("seed=%d round=%d restores=%.0f %s%n", SEED, round, restoreCount, counters);
    }

    assertThat(restoreCount).isGreaterThan(20);
  }

  private static double sumMetric(List<Member> coordinators, String name, String result) {
    return coordinators.stream()
        .map(member -> MetricsPage.fetch(member.client(), Duration.ofMinutes(1)).orElseThrow())
        .mapToDouble(
            page ->
                page.sumValues(
                    "yardmaster_query_result_cache_" + name, "result=\"%s\"".formatted(result)))
        .sum();
  }
}
