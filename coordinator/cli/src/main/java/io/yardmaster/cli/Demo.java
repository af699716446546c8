package io.yardmaster.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The main job on a small freight table, with the commands that a user would type for it. */
final class Demo {
  private static final String DATABASE = "freight";
  private static final String TABLE = "scans";
  private static final List<String> HUBS =
      List.of("Chicago", "Memphis", "Dallas", "Newark", "Reno");
  private static final List<String> STATUSES = List.of("picked_up", "in_transit", "delivered");
  private static final int ROWS_PER_BATCH = 50;
  private static final int BATCH_COUNT = 40;
  private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(1);
  private static final String DASHBOARD_QUERY =
      "SELECT hub, COUNT(*) AS scans, SUM(weight_kg) AS weight_kg FROM freight.scans GROUP BY hub ORDER BY hub";

  private final LocalCluster cluster;
  private final PrintWriter output;
  private final LocalDate today = LocalDate.now(ZoneOffset.UTC);

  Demo(LocalCluster cluster, PrintWriter output) {
    this.cluster = cluster;
    this.output = output;
  }

  void run() {
    Member master = cluster.waitForMaster();
    List<CoordinatorClient> followers =
        cluster.getCoordinators().stream()
            .filter(member -> !member.equals(master))
            .map(Member::client)
            .toList();
    CoordinatorClient writer = followers.getFirst();
    CoordinatorClient reader = followers.getLast();

    output.printf(
        "%n1. Create a table of parcel scans, with daily partitions and three replicas.%n");
    createTable(writer);

    output.printf(
        "%n2. Load a labeled batch of %d scans, such as: %s%n",
        ROWS_PER_BATCH, formatBatch(1).lines().findFirst().orElseThrow());
    showLoad(writer, "Success");

    output.printf(
        "%n3. Send the same label to another coordinator, as a sender does after a timeout.%n");
    showLoad(reader, "Label Already Exists");
    showDashboard(reader, ROWS_PER_BATCH);

    output.printf(
        "%n4. Load batches 2 to %d, and kill the master (%s) halfway.%n", BATCH_COUNT, master);
    loadThroughFailover(writer, master);

    output.printf("%n5. Query again.%n");
    showDashboard(reader, BATCH_COUNT * ROWS_PER_BATCH);
    output.printf(
        "%nAll %d scans are visible exactly once: nothing was lost or duplicated.%n",
        BATCH_COUNT * ROWS_PER_BATCH);
  }

  private void createTable(CoordinatorClient client) {
    showStatement(client, "CREATE DATABASE " + DATABASE);
    showStatement(
        client,
        """
        CREATE TABLE freight.scans (
          scan_date DATE, shipment_id BIGINT, hub VARCHAR(16), status VARCHAR(16), weight_kg DECIMAL(8, 2))
        DUPLICATE KEY (scan_date, shipment_id)
        PARTITION BY RANGE (scan_date) (FROM ('%s') TO ('%s') INTERVAL 1 DAY)
        DISTRIBUTED BY HASH (shipment_id) BUCKETS 4\
        """
            .formatted(today.minusDays(3), today.plusDays(4)));
  }

  private void showLoad(CoordinatorClient client, String expectedStatus) {
    printIndented(
        "$ curl -u root: -H label:%s -H column_separator:, -T %s http://%s/api/%s/%s/_stream_load"
            .formatted(formatLabel(1), writeFirstBatch(), client.httpAddress(), DATABASE, TABLE));
    JsonNode reply = sendBatch(client, 1);
    if (!reply.path("Status").asText().equals(expectedStatus)) {
      throw new ClusterException(
          "The load was answered with %s, expected Status=%s".formatted(reply, expectedStatus));
    }
    printIndented(
        Stream.of("Status", "ExistingJobStatus", "NumberLoadedRows")
            .filter(reply::has)
            .map(field -> "\"%s\": %s".formatted(field, reply.get(field)))
            .collect(Collectors.joining(", ", "{", ", ...}")));
  }

  /** Writes the file that the printed {@code curl} command sends. */
  private Path writeFirstBatch() {
    try {
      return Files.writeString(cluster.getDirectory().path().resolve("scans.csv"), formatBatch(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void loadThroughFailover(CoordinatorClient client, Member master) {
    ProcessHandle masterProcess = cluster.getProcess(master).findHandle().orElseThrow();
    long longestNanos = 0;
    for (int batch = 2; batch <= BATCH_COUNT; batch++) {
      if (batch == BATCH_COUNT / 2) {
        printIndented("$ kill -9 " + masterProcess.pid());
        masterProcess.destroyForcibly();
      }
      long startNanos = System.nanoTime();
      loadUntilVisible(client, batch);
      longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
    }
    printIndented(
        "%s is the new master. The slowest load took %d ms."
            .formatted(cluster.waitForMaster(), Duration.ofNanos(longestNanos).toMillis()));
  }

  private void loadUntilVisible(CoordinatorClient client, int batch) {
    Polling.requireWithin(
        LOAD_TIMEOUT,
        "label=" + formatLabel(batch),
        () -> {
          JsonNode reply = sendBatch(client, batch);
          return reply.path("Status").asText().equals("Success")
              || reply.path("ExistingJobStatus").asText().equals("FINISHED");
        });
  }

  private void showDashboard(CoordinatorClient client, long expectedRowCount) {
    long rowCount =
        showStatement(client, DASHBOARD_QUERY).stream()
            .mapToLong(row -> Long.parseLong(row.get("scans")))
            .sum();
    if (rowCount != expectedRowCount) {
      throw new ClusterException(
          "The table has %d rows, expected %d".formatted(rowCount, expectedRowCount));
    }
  }

  private List<Map<String, String>> showStatement(CoordinatorClient client, String sql) {
    HostAndPort address = HostAndPort.fromString(client.mysqlAddress());
    printIndented(
        "$ mysql -h %s -P %d -u root -e \"%s\""
            .formatted(address.getHost(), address.getPort(), sql.replace("\n", "\n    ")));
    List<Map<String, String>> rows = client.executeSql(sql);
    if (!rows.isEmpty()) {
      List<List<String>> table = new ArrayList<>();
      table.add(List.copyOf(rows.getFirst().keySet()));
      rows.forEach(row -> table.add(List.copyOf(row.values())));
      printIndented(TextTable.formatRows(table));
    }
    return rows;
  }

  private JsonNode sendBatch(CoordinatorClient client, int batch) {
    return client.sendStreamLoad(
        DATABASE,
        TABLE,
        Map.of("label", formatLabel(batch), "column_separator", ","),
        formatBatch(batch));
  }

  private static String formatLabel(int batch) {
    return "scans-" + batch;
  }

  private String formatBatch(int batch) {
    RandomGenerator random = new SplittableRandom(batch);
    return Stream.generate(
            () ->
                String.format(
                    Locale.ROOT,
                    "%s,%d,%s,%s,%.2f\n",
                    today,
                    random.nextLong(7_000_000_000L, 8_000_000_000L),
                    HUBS.get(random.nextInt(HUBS.size())),
                    STATUSES.get(random.nextInt(STATUSES.size())),
                    random.nextDouble(0.2, 70)))
        .limit(ROWS_PER_BATCH)
        .collect(Collectors.joining());
  }

  private void printIndented(String text) {
    output.print(text.indent(3));
    output.flush();
  }
}
