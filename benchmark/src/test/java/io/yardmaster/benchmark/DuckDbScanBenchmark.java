package io.yardmaster.benchmark;

import io.yardmaster.benchmark.report.ResourceMeter;
import io.yardmaster.benchmark.workload.KeyModel;
import io.yardmaster.benchmark.workload.LargeData;
import io.yardmaster.benchmark.workload.LoadGenerator;
import io.yardmaster.benchmark.workload.QueryGenerator;
import io.yardmaster.benchmark.workload.QueryMix;
import io.yardmaster.benchmark.workload.QuerySql;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.testing.history.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints what DuckDB needs for each panel of the scenario {@code query-costs}, on the rows of the
 * profile {@code end-of-day} in memory. The argument is the row count of today's partition.
 */
final class DuckDbScanBenchmark {
  private static final String URL = "jdbc:duckdb:memory:scans";
  private static final Table TABLE = new Table("events", KeyModel.DUPLICATE, 1, 1);

  private DuckDbScanBenchmark() {}

  static void main(String[] arguments) throws SQLException {
    LargeData data =
        LargeData.createForEndOfDay(TABLE.keyModel()).scaleTo(Long.parseLong(arguments[0]));
    Warehouse warehouse = new Warehouse(List.of(TABLE)).withLargeData(data);
    LoadGenerator loads = new LoadGenerator(warehouse);
    QueryGenerator queries =
        new QueryGenerator(warehouse, loads, new SplittableRandom(1), QueryMix.PANELS, 1);
    ResourceMeter meter = new ResourceMeter(() -> List.of(ProcessHandle.current()));
    // The database exists while a connection is open.
    try (Connection _ = DriverManager.getConnection(URL)) {
      fillTables(loads);
      for (Query panel : queries.listPanelsOfToday(TABLE)) {
        String sql = QuerySql.formatQuery("main", panel);
        QueryCosts.Cost cost =
            QueryCosts.measureCost(meter, Duration.ofMillis(500), () -> executeSql(sql));
        System.out.printf(
            "%s cpu_ms=%.1f elapsed_ms=%.1f%n", panel.shape(), cost.cpuMs(), cost.elapsedMs());
      }
    }
  }

  private static void fillTables(LoadGenerator loads) {
    executeSql(
        """
        CREATE TABLE hubs (id INT, region_id INT);
        CREATE TABLE events (event_date DATE, shipment_id BIGINT, hub_id INT, customer_id INT,
          status VARCHAR, parcel_count BIGINT, weight_grams BIGINT, audit_code BIGINT,
          event_time TIMESTAMP)
        """);
    executeSql(Warehouse.formatSetUpStatements("main").getLast());
    var plan = loads.planPreload(1);
    IntStream.range(0, plan.size())
        .parallel()
        .forEach(index -> copyRows(plan.get(index).apply(new SplittableRandom(index)).body()));
  }

  private static void copyRows(byte[] csv) {
    try {
      Path file = Files.write(Files.createTempFile("rows-", ".csv"), csv);
      executeSql("COPY events FROM '%s' (AUTO_DETECT false, HEADER false)".formatted(file));
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void executeSql(String sql) {
    try (Connection connection = DriverManager.getConnection(URL);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException("DuckDB failed on sql=" + sql, e);
    }
  }
}
