package io.yardmaster.acceptance.cache;

import static io.yardmaster.acceptance.cache.GeneratedTable.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.yardmaster.acceptance.cache.GeneratedTable.Model;
import io.yardmaster.acceptance.cache.TableWriter.Ddl;
import io.yardmaster.acceptance.cache.TableWriter.Write;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Cached answers equal scanned ones (S13). Each round writes several versions to every table, and
 * then compares generated queries on all coordinators. Some rounds also have DDL or a fault.
 */
class CacheDifferentialTest {
  private static final long SEED = Long.getLong("yardmaster.seed", 1);
  private static final int PANELS_PER_TABLE = 12;
  private static final int THREAD_COUNT = 8;
  private static final int ROUNDS_PER_FAULT = 4;

  /** A fault lasts for the writes of one round. */
  private enum Fault {
    KILL_MASTER,
    PAUSE_FOLLOWER,
    KILL_NODE,
    KILL_FOLLOWER,
    PAUSE_NODE,
    PAUSE_MASTER
  }

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final TestCluster testCluster = TestCluster.builder().setNodeCount(3).start();
  private final LocalCluster cluster = testCluster.getCluster();
  private final List<GeneratedTable> tables = new ArrayList<>();
  private final List<Panel> panels = new ArrayList<>();
  private final AnswerComparer.Counters counters = new AnswerComparer.Counters();
  private long advanceCount;
  private long buildCount;

  @AfterEach
  void stopCluster() {
    testCluster.close();
  }

  @Test
  @Tag("long")
  void aMillionCachedAnswersEqualScans() throws Exception {
    runRounds(Integer.getInteger("yardmaster.roundCount", 84), 4_000);
  }

  private void runRounds(int roundCount, int queriesPerRound) throws Exception {
    createTables();
    Iterator<Ddl> statements = Iterators.cycle(Ddl.values());
    Iterator<Fault> faults = Iterators.cycle(Fault.values());
    for (int round = 1; round <= roundCount; round++) {
      if (round % 2 == 0) {
        createWriter(chooseFrom(tables), cluster.getCoordinators()).applyDdl(statements.next());
      }
      if (round % ROUNDS_PER_FAULT == 0) {
        writeDuringFault(faults.next());
      } else {
        writeTables(cluster.getCoordinators());
      }
      replacePanels(queriesPerRound / 1_000);
      compareAnswers(queriesPerRound);
      System.out.printf(
          "seed=%d round=%d comparisons=%s nonEmpty=%s maintainedSamples=%s/%s advances=%d builds=%d%n",
          SEED,
          round,
          counters.comparisons,
          counters.nonEmptyComparisons,
          counters.maintainedSamples,
          counters.samples,
          advanceCount,
          buildCount);
    }
    assertThat(counters.nonEmptyComparisons.sum()).isGreaterThan(counters.comparisons.sum() / 2);
    // A maintained entry's state comes from a build or from an advance.
    double maintainedShare =
        counters.maintainedSamples.doubleValue() / counters.samples.doubleValue();
    double advancedShare = (double) advanceCount / (double) (advanceCount + buildCount);
    assertThat(maintainedShare * advancedShare)
        .as("maintainedShare=%s * advancedShare=%s", maintainedShare, advancedShare)
        .isGreaterThan(0.5);
  }

  private void createTables() {
    executeSql("CREATE DATABASE " + DATABASE);
    executeSql(
        "CREATE TABLE %s.regions (hub_id INT, region INT) UNIQUE KEY (hub_id) DISTRIBUTED BY HASH (hub_id) BUCKETS 1"
            .formatted(DATABASE));
    executeSql(
        "INSERT INTO %s.regions VALUES (0, 0), (1, 1), (2, 1), (3, NULL)".formatted(DATABASE));
    for (Model model : Model.values()) {
      GeneratedTable table = GeneratedTable.generate("t" + tables.size(), model, random);
      tables.add(table);
      createWriter(table, cluster.getCoordinators()).createTable();
      for (int index = 0; index < PANELS_PER_TABLE; index++) {
        panels.add(Panel.generate(table, random));
      }
    }
  }

  private void replacePanels(int panelCount) {
    for (int index = 0; index < panelCount; index++) {
      panels.set(random.nextInt(panels.size()), Panel.generate(chooseFrom(tables), random));
    }
  }

  private void writeDuringFault(Fault fault) throws Exception {
    executeSql(
        "INSERT INTO %s.regions VALUES (%d, %d)"
            .formatted(DATABASE, random.nextInt(5), random.nextInt(3)));
    Member master = cluster.waitForMaster();
    Member target =
        switch (fault) {
          case KILL_MASTER, PAUSE_MASTER -> master;
          case KILL_FOLLOWER, PAUSE_FOLLOWER -> chooseFrom(listCoordinatorsExcept(master));
          case KILL_NODE, PAUSE_NODE -> chooseFrom(cluster.getNodes());
        };
    switch (fault) {
      case KILL_MASTER, KILL_FOLLOWER, KILL_NODE -> cluster.getProcess(target).kill();
      case PAUSE_MASTER, PAUSE_FOLLOWER, PAUSE_NODE -> cluster.getProcess(target).pause();
    }
    var _ = cluster.waitForMaster();
    writeTables(listCoordinatorsExcept(target));
    if (cluster.getProcess(target).isRunning()) {
      cluster.getProcess(target).resume();
    }
    cluster.start();
  }

  /** Two writers for each table run at once, so versions are shared and their order varies. */
  private void writeTables(List<Member> coordinators) throws Exception {
    List<Callable<Object>> tasks = new ArrayList<>();
    for (GeneratedTable table : tables) {
      TableWriter writer = createWriter(table, coordinators);
      List<Write> writes = new ArrayList<>(List.of(Write.values()));
      Collections.shuffle(writes, random);
      tasks.add(Executors.callable(() -> writes.subList(0, 4).forEach(writer::applyWrite)));
      TableWriter loader = createWriter(table, coordinators);
      tasks.add(Executors.callable(() -> loader.applyWrite(Write.LOAD)));
    }
    runConcurrently(tasks);
  }

  private void compareAnswers(int queryCount) throws Exception {
    List<String> queries = new ArrayList<>();
    while (queries.size() < queryCount) {
      queries.add(chooseFrom(panels).generateSql(random));
    }
    List<Member> coordinators = cluster.getCoordinators();
    List<Callable<Object>> tasks = new ArrayList<>();
    for (List<String> threadQueries : Lists.partition(queries, queryCount / THREAD_COUNT)) {
      int scanIndex = tasks.size() % coordinators.size();
      String timeZone = tasks.size() % 2 == 0 ? "UTC" : "America/New_York";
      tasks.add(
          () -> {
            try (var comparer = new AnswerComparer(coordinators, scanIndex, timeZone, counters)) {
              comparer.compareAnswers(threadQueries);
            }
            return true;
          });
    }
    advanceCount -= sumCounter("advances", "advanced");
    buildCount -= countBuilds();
    runConcurrently(tasks);
    advanceCount += sumCounter("advances", "advanced");
    buildCount += countBuilds();
    assertThat(sumCounter("verifications", "different")).as("failed verifications").isZero();
  }

  private long countBuilds() {
    return sumCounter("builds", "scanned") + sumCounter("builds", "copied");
  }

  private long sumCounter(String name, String result) {
    return (long)
        cluster.getCoordinators().stream()
            .map(member -> MetricsPage.fetch(member.client(), Duration.ofMinutes(1)).orElseThrow())
            .mapToDouble(
                page ->
                    page.sumValues(
                        "yardmaster_query_result_cache_%s_total".formatted(name),
                        "result=\"%s\"".formatted(result)))
            .sum();
  }

  private List<Member> listCoordinatorsExcept(Member excluded) {
    return cluster.getCoordinators().stream().filter(member -> !member.equals(excluded)).toList();
  }

  private TableWriter createWriter(GeneratedTable table, List<Member> coordinators) {
    return new TableWriter(table, chooseFrom(coordinators).client(), random.split());
  }

  private void executeSql(String sql) {
    testCluster.getClient(0).executeSql(sql);
  }

  private <T> T chooseFrom(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private static void runConcurrently(List<Callable<Object>> tasks) throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Object> result : executor.invokeAll(tasks)) {
        result.get();
      }
    }
  }
}
