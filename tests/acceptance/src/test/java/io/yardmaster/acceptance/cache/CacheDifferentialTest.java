package io.yardmaster.acceptance.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.collect.ObjectArrays;
import io.yardmaster.acceptance.cache.TableWriter.Ddl;
import io.yardmaster.cli.Main;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.query.routing.RoutingQueryExecutor;
import io.yardmaster.resultcache.store.KeyedViewStore;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Cached answers equal scanned ones (S13). Each round writes several versions to every table, and
 * then compares generated queries on all coordinators. Some rounds also have DDL or a fault. Half
 * of the tables are adopted. {@link CacheDefectTest} shows that the comparison finds defects.
 */
class CacheDifferentialTest {
  private static final long SEED = Long.getLong("yardmaster.seed", 1);

  /** Their answers are compared too, but a cold cache says nothing about the coverage. */
  private static final int WARM_UP_QUERY_COUNT = 900;

  private static final int FAULT_QUERY_COUNT = 60;

  /** A fault lasts for the writes of one round, and for comparisons between them. */
  private enum Fault {
    KILL_MASTER,
    PAUSE_FOLLOWER,
    KILL_NODE,
    KILL_FOLLOWER,
    PAUSE_NODE,
    PAUSE_MASTER
  }

  private record Schedule(
      Panel.Kind panelKind,
      int panelsPerTable,
      int roundCount,
      int queriesPerRound,
      int roundsPerFault) {}

  private final AnswerComparer.Counters counters = new AnswerComparer.Counters();
  private TestCluster testCluster;
  private LocalCluster cluster;

  @AfterEach
  void stopCluster() {
    testCluster.close();
  }

  @Test
  void cachedAnswersEqualScans() throws IOException {
    startCluster(TestCluster.builder());
    runRounds(new Schedule(Panel.Kind.SINGLE_TABLE, 4, 10, 240, 6));
  }

  @Test
  void keyedAnswersEqualScans() throws IOException {
    startCluster(
        TestCluster.builder().putCoordinatorSetting(KeyedViewStore.MIN_ROW_COUNT.name(), "0"));
    runRounds(
        new Schedule(Panel.Kind.KEYED, 4, Integer.getInteger("yardmaster.roundCount", 8), 240, 4));
  }

  /** The comparisons also run while an owner is dead or paused, and after it has returned. */
  @Test
  void routedAnswersEqualScans() throws IOException {
    runRoutedRounds(Panel.Kind.SINGLE_TABLE);
  }

  @Test
  @Tag("long")
  void routedKeyedAnswersEqualScans() throws IOException {
    runRoutedRounds(Panel.Kind.KEYED);
  }

  private void runRoutedRounds(Panel.Kind panelKind) throws IOException {
    startCluster(
        TestCluster.builder()
            .putCoordinatorSetting(KeyedViewStore.MIN_ROW_COUNT.name(), "0")
            .putCoordinatorSetting(RoutingQueryExecutor.MIN_ROW_COUNT.name(), "0"));

    runRounds(new Schedule(panelKind, 4, Integer.getInteger("yardmaster.roundCount", 6), 180, 3));

    assertThat(counters.routedSamples.sum()).isGreaterThan(counters.samples.sum() / 5);
  }

  @Test
  @Tag("long")
  void aMillionCachedAnswersEqualScans() throws IOException {
    startCluster(TestCluster.builder().addCoordinatorJvmOption("-XX:TieredStopAtLevel=4"));
    runRounds(
        new Schedule(
            Panel.Kind.SINGLE_TABLE,
            10,
            Integer.getInteger("yardmaster.roundCount", 420),
            800,
            14));
  }

  private void startCluster(TestCluster.Builder builder) {
    testCluster =
        builder
            .setNodeCount(3)
            .putCoordinatorSetting("tablet_version_counters", "false")
            .disableCacheLagLimit()
            .start();
    cluster = testCluster.getCluster();
  }

  private void runRounds(Schedule schedule) throws IOException {
    GeneratedWorkload workload =
        new GeneratedWorkload(
            SEED, cluster.getCoordinators(), schedule.panelKind(), schedule.panelsPerTable());
    addAdoptedTables(workload);
    List<GeneratedTable> nativeTables = workload.addTables();
    workload.compareAnswers(WARM_UP_QUERY_COUNT, new AnswerComparer.Counters());
    Iterator<Ddl> statements = Iterators.cycle(Ddl.values());
    Iterator<Fault> faults = Iterators.cycle(Fault.values());
    long requiredSampleCount = 0;
    // The scheduled rounds reach the required coverage only narrowly, so one more may follow.
    for (int round = 1;
        round <= schedule.roundCount()
            || (round == schedule.roundCount() + 1
                && countAdvancedSamples(schedule) <= requiredSampleCount);
        round++) {
      Ddl ddl = statements.next();
      workload.applyDdl(ddl, ddl.replacesPartitions() ? nativeTables : workload.getTables());
      if (round % schedule.roundsPerFault() == 0) {
        workload.writeDimensionTable();
        writeDuringFault(workload, faults.next());
      } else {
        workload.writeTables(cluster.getCoordinators());
      }
      workload.replacePanel();
      workload.compareAnswers(schedule.queriesPerRound(), counters);
      cluster.getCoordinators().forEach(CacheDifferentialTest::assertNoFailedVerification);
      System.out.printf("seed=%d round=%d %s%n", SEED, round, counters);
      if (round == schedule.roundCount()) {
        double requiredShare = schedule.panelKind() == Panel.Kind.KEYED ? 0.3 : 0.53;
        requiredSampleCount = (long) (requiredShare * counters.samples.sum());
      }
    }
    assertThat(counters.nonEmptyComparisons.sum()).isGreaterThan(counters.comparisons.sum() / 2);
    assertThat(countAdvancedSamples(schedule))
        .as("the samples that advanced entries answered")
        .isGreaterThan(requiredSampleCount);
  }

  private long countAdvancedSamples(Schedule schedule) {
    return (schedule.panelKind() == Panel.Kind.KEYED
            ? counters.keyedSamples
            : counters.maintainedSamples)
        .sum();
  }

  /** Loads tables in the previous coordinator's layout, and has new coordinators adopt them. */
  private void addAdoptedTables(GeneratedWorkload workload) throws IOException {
    workload.addTables();
    String manifestFile = cluster.getDirectory().path().resolve("manifest.jsonl").toString();
    runCommand("export", "--output", manifestFile);
    // The key index of a table's owner holds all its rows, some, or none.
    Iterator<String> indexSizes = Iterators.cycle("0", "200KiB", "1");
    for (Member coordinator : cluster.getCoordinators()) {
      Files.writeString(
          coordinator.configFile(),
          "tablet_version_counters=true\nkey_index_bytes=%s\n".formatted(indexSizes.next()),
          StandardOpenOption.APPEND);
    }
    testCluster.replaceCoordinators();
    runCommand("adopt", "fence", "--manifest", manifestFile);
    runCommand("adopt", "run", "--manifest", manifestFile);
    cluster.start();
    testCluster.getClient(0).executeSql("ALTER SYSTEM FINALIZE CUTOVER");
  }

  private void runCommand(String... arguments) {
    String configOption = "--config=" + cluster.getCoordinators().getFirst().configFile();
    assertThat(Main.createCommandLine().execute(ObjectArrays.concat(arguments, configOption)))
        .as("the exit code of %s", List.of(arguments))
        .isZero();
  }

  private void writeDuringFault(GeneratedWorkload workload, Fault fault) {
    Member master = cluster.waitForMaster();
    Member target =
        switch (fault) {
          case KILL_MASTER, PAUSE_MASTER -> master;
          case KILL_FOLLOWER, PAUSE_FOLLOWER -> workload.chooseFrom(listCoordinatorsExcept(master));
          case KILL_NODE, PAUSE_NODE -> workload.chooseFrom(cluster.getNodes());
        };
    switch (fault) {
      case KILL_MASTER, KILL_FOLLOWER, KILL_NODE -> cluster.getProcess(target).kill();
      case PAUSE_MASTER, PAUSE_FOLLOWER, PAUSE_NODE -> cluster.getProcess(target).pause();
    }
    var _ = cluster.waitForMaster();
    workload.writeTables(listCoordinatorsExcept(target));
    workload.compareAnswers(
        listCoordinatorsExcept(target), FAULT_QUERY_COUNT, new AnswerComparer.Counters());
    workload.writeTables(listCoordinatorsExcept(target));
    if (cluster.getProcess(target).isRunning()) {
      cluster.getProcess(target).resume();
    }
    cluster.start();
  }

  private static void assertNoFailedVerification(Member coordinator) {
    MetricsPage page = MetricsPage.fetch(coordinator.client(), Duration.ofMinutes(1)).orElseThrow();
    assertThat(
            page.sumValues(
                "yardmaster_query_result_cache_verifications_total", "result=\"different\""))
        .as("failed verifications")
        .isZero();
  }

  private List<Member> listCoordinatorsExcept(Member excluded) {
    return cluster.getCoordinators().stream().filter(member -> !member.equals(excluded)).toList();
  }
}
