package io.yardmaster.benchmark.driver;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.benchmark.workload.BodyFormat;
import io.yardmaster.benchmark.workload.KeyModel;
import io.yardmaster.benchmark.workload.Load;
import io.yardmaster.benchmark.workload.LoadGenerator;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.history.RowList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Sends one large body again and again. Not thread-safe. */
final class BulkLoader {
  private static final Table TABLE = new Table("bulk", KeyModel.DUPLICATE, 1, 48);
  static final int ROW_COUNT = 500_000;

  private final List<CoordinatorClient> coordinators;
  private final String database;
  private final byte[] body;
  private final long parcelsPerLoad;
  private int loadCount;

  BulkLoader(List<CoordinatorClient> coordinators, String database, Load load) {
    this.coordinators = coordinators;
    this.database = database;
    body = load.body();
    RowList rows = load.changes().added();
    parcelsPerLoad =
        IntStream.range(0, rows.size()).mapToLong(index -> rows.get(index).parcelCount()).sum();
    coordinators.getFirst().executeSql(TABLE.formatCreateStatement(database));
  }

  static Load generateLoad(RandomGenerator random) {
    return new LoadGenerator(new Warehouse(List.of(TABLE)))
        .generateBackfill(random, TABLE, ROW_COUNT);
  }

  void sendLoad() {
    JsonNode reply =
        coordinators
            .get(loadCount++ % coordinators.size())
            .sendStreamLoad(database, TABLE.name(), BodyFormat.CSV.getHeaders(), body);
    if (!reply.path("Status").asText().equals("Success")) {
      throw new ClusterException("A bulk load failed: " + reply);
    }
  }

  /** Throws unless the table holds each load once, and drops it. */
  void verifyTable() {
    String table = database + "." + TABLE.name();
    String parcelCount =
        coordinators
            .getFirst()
            .executeSql("SELECT COALESCE(SUM(parcel_count), 0) AS parcels FROM " + table)
            .getFirst()
            .get("parcels");
    if (!String.valueOf(loadCount * parcelsPerLoad).equals(parcelCount)) {
      throw new ClusterException(
          "The bulk loads left parcelCount=%s, expected %d"
              .formatted(parcelCount, loadCount * parcelsPerLoad));
    }
    coordinators.getFirst().executeSql("DROP TABLE " + table + " FORCE");
  }
}
