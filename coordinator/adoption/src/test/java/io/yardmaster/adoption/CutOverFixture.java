package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.yardmaster.adoption.legacy.LegacyCoordinator;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTable;
import io.yardmaster.adoption.legacy.LegacyTransaction;
import io.yardmaster.cli.Main;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.protocol.Reply;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.ReplicaAudit;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Storage nodes that are managed by a legacy coordinator, and Yardmaster coordinators with an empty
 * journal.
 */
final class CutOverFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final long SEED = 1;
  private static final Comparator<LegacyRow> ROW_ORDER =
      Comparator.comparingInt(LegacyRow::shift)
          .thenComparingLong(LegacyRow::parcel)
          .thenComparingLong(LegacyRow::amount);

  final LocalCluster cluster;
  final LegacyCoordinator legacy;
  final TestCluster testCluster;
  private final Random random = new Random(SEED);

  CutOverFixture(TestCluster.Builder builder) throws IOException {
    testCluster = builder.build();
    cluster = testCluster.getCluster();
    cluster.getMembers().forEach(cluster::startMember);
    legacy = new LegacyCoordinator(Lists.transform(cluster.getNodes(), Member::listenPort), SEED);
    Polling.requireWithin(
        TIMEOUT,
        "the nodes to register",
        () -> legacy.sendHeartbeats() == cluster.getNodes().size());
    testCluster.waitForCoordinators();
  }

  CoordinatorClient getClient() {
    return testCluster.getClient(0);
  }

  Path resolveFile(String name) {
    return cluster.getDirectory().path().resolve(name);
  }

  Path getConfigFile() {
    return cluster.getCoordinators().getFirst().configFile();
  }

  void adoptTier() throws IOException {
    Path manifestFile = resolveFile("legacy.jsonl");
    legacy.exportManifest(manifestFile);
    runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    runCommand("adopt run --manifest " + manifestFile).requireSuccess();
  }

  void decommissionFirstNode() {
    getClient()
        .executeSql(
            "ALTER SYSTEM DECOMMISSION BACKEND '%s'"
                .formatted(cluster.getNodes().getFirst().address()));
    int remainingCount = cluster.getNodes().size() - 1;
    Polling.requireWithin(
        TIMEOUT,
        "the node to be dropped",
        () -> getClient().fetchHealth().nodeCount() == remainingCount);
  }

  /** Runs {@code yardmaster COMMAND --config FILE} in this process. */
  ProgramResult runCommand(String command) {
    return runCommandWithConfig(getConfigFile(), command);
  }

  ProgramResult runCommandWithConfig(Path configFile, String command) {
    return executeCommandLine(command + " --config " + configFile, new StringWriter());
  }

  /** This process lacks the coordinator's working directory, so it needs an absolute path. */
  ProgramResult exportDisk(Member coordinator, Path outputFile, String... options) {
    try {
      Path configFile =
          Files.writeString(
              resolveFile("export.properties"),
              Files.readString(coordinator.configFile())
                  + "\ndata_directory="
                  + resolveFile(coordinator.name()));
      return runCommandWithConfig(
          configFile,
          ("export --allow-stale --output " + outputFile + " " + String.join(" ", options))
              .strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a command that ends abruptly when it reports the step {@code stepName}. */
  ProgramResult interruptCommand(String command, String stepName) {
    StringWriter output =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            if (text.startsWith(stepName)) {
              throw new IllegalStateException("Interrupted by the test");
            }
            super.write(text, offset, length);
          }
        };
    return executeCommandLine(command + " --config " + getConfigFile(), output);
  }

  /**
   * Returns rows for each of the table's partitions. Their keys overlap with those of other calls.
   */
  List<LegacyRow> createRows(LegacyTable table, int rowsPerPartition) {
    return IntStream.range(0, table.partitions().size())
        .boxed()
        .flatMap(
            shift ->
                random
                    .longs(0, 4L * rowsPerPartition)
                    .distinct()
                    .limit(rowsPerPartition)
                    .mapToObj(parcel -> new LegacyRow(shift, parcel, random.nextInt(1_000_000))))
        .toList();
  }

  /** Stages a transaction of the legacy coordinator on all replicas. */
  LegacyTransaction stageRows(LegacyTable table, String label, List<LegacyRow> rows) {
    LegacyTransaction transaction = legacy.beginTransaction(table, label, rows);
    assertThat(legacy.stageRows(transaction, rows, LegacyCoordinator.ALL_NODES)).isTrue();
    return transaction;
  }

  Reply fetchReplicas(int nodeIndex) {
    try (NodeProbe probe = new NodeProbe(cluster.getNodes().get(nodeIndex))) {
      return probe.fetchReplicas();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends a Stream Load to Yardmaster, and returns its reply. */
  JsonNode loadRows(String tableName, String label, List<LegacyRow> rows) {
    return loadRows(tableName, Map.of("label", label), rows);
  }

  JsonNode loadRows(String tableName, Map<String, String> headers, List<LegacyRow> rows) {
    String body =
        rows.stream()
            .map(row -> row.shift() + "\t" + row.parcel() + "\t" + row.amount())
            .collect(Collectors.joining("\n"));
    return getClient().sendStreamLoad("freight", tableName, headers, body);
  }

  /** Queries Yardmaster; {@code source} is a table name with an optional WHERE clause. */
  List<LegacyRow> queryRows(String source) {
    return sortRows(
        getClient().executeSql("SELECT shift, parcel, amount FROM freight." + source).stream()
            .map(
                row ->
                    new LegacyRow(
                        Integer.parseInt(row.get("shift")),
                        Long.parseLong(row.get("parcel")),
                        Long.parseLong(row.get("amount"))))
            .toList());
  }

  static List<LegacyRow> sortRows(Collection<LegacyRow> rows) {
    return rows.stream().sorted(ROW_ORDER).toList();
  }

  static void assertStatus(JsonNode loadReply, String expectedStatus) {
    assertThat(loadReply.path("Status").asText()).as("%s", loadReply).isEqualTo(expectedStatus);
  }

  static void assertRefused(ProgramResult result, String... expectedMessages) {
    assertThat(result.output()).contains(expectedMessages);
    assertThat(result.exitCode()).as(result.output()).isNotZero();
  }

  /** Waits until every tablet has three current replicas with equal contents. */
  void verifyRepair() {
    assertThat(new ReplicaAudit(cluster.getNodes()).verifyRepair(TIMEOUT)).isEmpty();
  }

  @Override
  public void close() throws IOException {
    try (testCluster) {
      legacy.close();
    }
  }

  private static ProgramResult executeCommandLine(String commandLine, StringWriter output) {
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        Main.createCommandLine().setOut(writer).setErr(writer).execute(commandLine.split(" ", -1));
    return new ProgramResult(exitCode, output.toString());
  }
}
