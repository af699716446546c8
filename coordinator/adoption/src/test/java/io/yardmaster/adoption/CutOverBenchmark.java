package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.TIMEOUT;
import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static io.yardmaster.adoption.CutOverFixture.sortRows;
import static io.yardmaster.adoption.legacy.LegacyCoordinator.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import io.yardmaster.adoption.legacy.LegacyCoordinator;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTable;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Times a cut-over through the real launcher, from the fence to the first visible load, and then an
 * export and a second adoption. One node is down and another lags. Every row is compared with what
 * the legacy coordinator read. docs/cut-over.md has the command and the system properties.
 */
class CutOverBenchmark {
  private static final int NODE_COUNT = Integer.getInteger("nodes", 6);
  private static final int TABLET_COUNT = Integer.getInteger("tablets", 5_400);
  private static final int LABEL_COUNT = Integer.getInteger("labels", 100_000);
  private static final String LAUNCHER = System.getProperty("yardmaster.root") + "/bin/yardmaster";
  private static final int PARTITIONS_PER_TABLE = 90;
  private static final int BUCKET_COUNT = 20;
  private static final int ROWS_PER_TABLET_AND_LOAD = 3;

  private final Map<String, List<LegacyRow>> expectedRows = new TreeMap<>();
  private CutOverFixture fixture;

  /** Runs without Maven, on a machine that has only the jars. */
  public static void main(String[] arguments) throws IOException {
    new CutOverBenchmark().measureCutOver();
  }

  @Test
  void adoptsTierTwiceWithEqualRows() throws IOException {
    measureCutOver();
  }

  private void measureCutOver() throws IOException {
    fixture =
        new CutOverFixture(
            TestCluster.builder()
                .setNodeCount(NODE_COUNT)
                .useProductionJvmOptions()
                // A move between the export and the replacement of the coordinators would outdate
                // the manifest.
                .putCoordinatorSetting("max_concurrent_moves", "0"));
    try (CutOverFixture _ = fixture;
        ScheduledExecutorService legacyTimer = Executors.newSingleThreadScheduledExecutor()) {
      LegacyTable firstTable = writeTier();
      Path manifestFile = fixture.resolveFile("manifest.jsonl");
      fixture.legacy.exportManifest(manifestFile);
      legacyTimer.scheduleWithFixedDelay(
          () -> {
            fixture.legacy.sendHeartbeats();
            fixture.legacy.raiseCompactionLimits(firstTable.partitions());
          },
          0,
          1,
          TimeUnit.SECONDS);

      Stopwatch sinceFence = Stopwatch.createStarted();
      runLauncher("adopt fence --manifest " + manifestFile);
      fixture.legacy.exportManifest(manifestFile);
      System.out.printf(
          "The legacy coordinator exported %,d bytes, %s after the start of the fence%n",
          Files.size(manifestFile), sinceFence);
      adoptAndVerify(manifestFile, firstTable, "first", sinceFence);
      System.out.printf(
          "The nodes refused %,d requests of the legacy coordinator%n",
          fixture.legacy.getStaleEpochCount());

      Stopwatch sinceRestart = Stopwatch.createStarted();
      fixture.cluster.startMember(fixture.cluster.getNodes().getLast());
      waitUntilAllReplicasVote();
      System.out.printf("RESULT the unreached node voted again after %s%n", sinceRestart);

      runLauncher("export --output " + manifestFile);
      fixture.testCluster.replaceCoordinators();
      sinceFence.reset().start();
      runLauncher("adopt fence --manifest " + manifestFile);
      adoptAndVerify(manifestFile, firstTable, "second", sinceFence);
    }
  }

  /** Returns the first table, which has duplicate keys. */
  private LegacyTable writeTier() {
    LegacyCoordinator legacy = fixture.legacy;
    List<KeyModel> models = List.of(KeyModel.DUPLICATE, KeyModel.UNIQUE, KeyModel.AGGREGATE);
    List<LegacyTable> tables = new ArrayList<>();
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (int index = 0;
        index < Math.ceilDiv(TABLET_COUNT, PARTITIONS_PER_TABLE * BUCKET_COUNT);
        index++) {
      LegacyTable table =
          legacy.createTable(
              "table_" + index,
              models.get(index % models.size()),
              PARTITIONS_PER_TABLE,
              BUCKET_COUNT);
      int rowsPerPartition = ROWS_PER_TABLET_AND_LOAD * BUCKET_COUNT;
      assertThat(
              legacy.loadRows(
                  table, "full-" + index, fixture.createRows(table, rowsPerPartition), ALL_NODES))
          .isTrue();
      assertThat(
              legacy.loadRows(
                  table,
                  "lagging-" + index,
                  fixture.createRows(table, rowsPerPartition),
                  Predicate.not(legacy.getNode(0)::equals)))
          .isTrue();
      expectedRows.put(table.name(), new ArrayList<>(legacy.queryRows(table, ALL_NODES)));
      tables.add(table);
    }
    for (int index = 0; index < LABEL_COUNT; index++) {
      legacy.loadRows(tables.getFirst(), "tracker-batch-" + index, List.of(), ALL_NODES);
    }
    fixture.cluster.getProcess(fixture.cluster.getNodes().getLast()).kill();
    System.out.printf("The legacy coordinator wrote %d tables in %s%n", tables.size(), stopwatch);
    return tables.getFirst();
  }

  private void adoptAndVerify(
      Path manifestFile, LegacyTable table, String label, Stopwatch sinceFence) {
    runLauncher("adopt run --manifest " + manifestFile);
    List<LegacyRow> rows = fixture.createRows(table, 100).subList(0, 100);
    assertStatus(fixture.loadRows(table.name(), label, rows), "Success");
    System.out.printf(
        "RESULT %s adoption: %s from the fence to a visible load%n", label, sinceFence);
    expectedRows.get(table.name()).addAll(rows);
    assertStatus(fixture.loadRows(table.name(), "full-0", rows), "Label Already Exists");
    expectedRows.forEach(
        (name, expected) ->
            assertThat(fixture.queryRows(name)).as(name).isEqualTo(sortRows(expected)));
    System.out.printf(
        "RESULT all %,d rows are equal%n",
        expectedRows.values().stream().mapToInt(List::size).sum());
  }

  private void waitUntilAllReplicasVote() {
    try (ClusterConnection connection =
        new ClusterConnection(Settings.load(fixture.getConfigFile()))) {
      Polling.requireWithin(
          TIMEOUT,
          "all replicas to vote",
          () -> {
            Polling.sleep(Duration.ofSeconds(1));
            return connection.fetchImage(false).partitions().values().stream()
                .map(Partition::layout)
                .allMatch(
                    layout -> IntStream.range(0, layout.getSlotCount()).allMatch(layout::isVoting));
          });
    }
  }

  private void runLauncher(String command) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    String commandLine = "%s %s --config %s".formatted(LAUNCHER, command, fixture.getConfigFile());
    System.out.print(
        ProgramResult.runProgram("", Splitter.on(' ').splitToList(commandLine)).requireSuccess());
    System.out.printf("RESULT `%s` took %s%n", command, stopwatch);
  }
}
