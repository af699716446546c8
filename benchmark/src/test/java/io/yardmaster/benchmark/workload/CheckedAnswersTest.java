package io.yardmaster.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.testing.history.CheckResult;
import io.yardmaster.testing.history.History;
import io.yardmaster.testing.history.LoadRecord;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryRecord;
import io.yardmaster.testing.history.QueryShape;
import io.yardmaster.testing.history.Violation;
import io.yardmaster.testing.history.Violation.Kind;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalTime;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the workload's bodies and SQL on DuckDB, with each key model written as a view. A faithful
 * database must pass the checker, and each way of mishandling one load must fail it.
 */
@ParameterizedClass
@EnumSource(KeyModel.class)
class CheckedAnswersTest {
  private static final int SECONDS_UNTIL_MIDNIGHT = 3600;

  private final RandomGenerator random = new SplittableRandom(1);
  private final History history = new History();
  private final Table table;
  private final LoadGenerator loads;
  private final QueryGenerator queries;
  private Connection database;
  private long clock;

  CheckedAnswersTest(KeyModel keyModel) {
    table = new Table("facts", keyModel, 8, 4);
    Warehouse warehouse =
        new Warehouse(List.of(table))
            .withLargeData(
                new LargeData(1500, 20, LocalTime.NOON).withMidnightAfter(SECONDS_UNTIL_MIDNIGHT));
    loads = new LoadGenerator(warehouse, () -> (int) (clock / 10));
    queries = new QueryGenerator(warehouse, loads, random, QueryMix.DASHBOARDS, 100);
  }

  @BeforeEach
  void createDatabase() throws SQLException {
    database = DriverManager.getConnection("jdbc:duckdb:");
    executeSql(
        """
        CREATE TABLE hubs (id INT, region_id INT);
        CREATE TABLE writes (position BIGINT, event_date DATE, shipment_id BIGINT, hub_id INT,
          customer_id INT, status VARCHAR, parcel_count BIGINT, weight_grams BIGINT,
          audit_code BIGINT, event_time TIMESTAMP)
        """);
    executeSql(Warehouse.formatSetUpStatements("main").getLast());
    executeSql(
        "CREATE VIEW facts AS "
            + switch (table.keyModel()) {
              case DUPLICATE -> "FROM writes";
              case UNIQUE ->
                  "SELECT DISTINCT ON (event_date, shipment_id) * FROM writes ORDER BY position DESC";
              case AGGREGATE ->
                  """
          SELECT event_date, shipment_id, hub_id, customer_id, status, SUM(parcel_count) parcel_count,
            SUM(weight_grams) weight_grams, SUM(audit_code) audit_code,
            MAX(event_time) event_time FROM writes GROUP BY ALL
          """;
            });
    for (var generator : loads.planPreload(1)) {
      storeRows(acknowledgeLoad(generator.apply(random)));
    }
    for (int count = 0; count < 10; count++) {
      storeRows(acknowledgeLoad());
    }
  }

  @AfterEach
  void closeDatabase() throws SQLException {
    database.close();
  }

  @Test
  void verifiesEveryAnswerOfFaithfulDatabaseBeforeAndAfterMidnight() throws SQLException {
    int queryCount = runEveryShape();
    assertThat(loads.getEventTime().age()).isOne();
    clock += 10 * SECONDS_UNTIL_MIDNIGHT;
    queryCount += runEveryShape();

    assertThat(loads.getEventTime().age()).isZero();
    assertThat(history.checkRecords()).isEqualTo(new CheckResult(queryCount, 0, List.of()));
  }

  private int runEveryShape() throws SQLException {
    Set<QueryShape> shapes = EnumSet.noneOf(QueryShape.class);
    int queryCount = 0;
    while (queryCount < 40 || shapes.size() < QueryShape.values().length) {
      storeRows(acknowledgeLoad());
      for (Query query : queries.generateArrival()) {
        runQuery(query, false);
        shapes.add(query.shape());
        queryCount++;
      }
    }
    return queryCount;
  }

  @Test
  void catchesLostLoad() throws SQLException {
    acknowledgeLoad();

    assertThat(auditTable()).containsExactly(Kind.LOST);
  }

  @Test
  void catchesStaleAnswer() throws SQLException {
    List<String> rows = acknowledgeLoad();
    runQuery(QueryGenerator.createAuditQuery(table), false);
    storeRows(rows);

    assertThat(auditTable()).containsExactly(Kind.STALE);
  }

  @Test
  void catchesPartialLoad() throws SQLException {
    List<String> rows = acknowledgeLoad();
    storeRows(rows.subList(1, rows.size()));

    assertThat(auditTable()).containsExactly(Kind.PARTIAL);
  }

  @Test
  void catchesDuplicatedLoad() throws SQLException {
    List<String> rows = acknowledgeLoad();
    storeRows(rows);
    // Repeating an upsert is observable only if it overwrites later ones.
    for (int count = 0; count < 5; count++) {
      storeRows(acknowledgeLoad());
    }
    storeRows(rows);

    assertThat(auditTable())
        .containsExactly(table.keyModel() == KeyModel.DUPLICATE ? Kind.DUPLICATED : Kind.PARTIAL);
  }

  @ParameterizedTest
  @CsvSource({
    "DISTINCT_CUSTOMERS_BY_HUB, DISTINCT customer_id, customer_id, MISRANKED",
    "OLDEST_OF_STATUS_BY_HUB, MIN(, MAX(, MISRANKED",
    "LATEST_ROWS_OF_HUB, LIMIT 10, LIMIT 10 OFFSET 1, MISRANKED",
    "LATEST_ROWS_OF_HUB, SELECT shipment_id, SELECT shipment_id + 1, PARTIAL",
    "RECENT_HUBS, event_time >=, event_time + INTERVAL 1 MINUTE >=, PARTIAL"
  })
  void catchesWrongPanel(QueryShape shape, String correctSql, String wrongSql, Kind expected)
      throws SQLException {
    Query query =
        queries.listPanelsOfToday(table).stream()
            .filter(panel -> panel.shape() == shape)
            .findFirst()
            .orElseThrow();

    runSql(query, QuerySql.formatQuery("main", query).replace(correctSql, wrongSql), false);

    assertThat(auditTable()).containsExactly(expected);
  }

  private List<String> acknowledgeLoad() {
    return acknowledgeLoad(loads.generateLoad(random, table, 40));
  }

  /** Records a load as visible and returns its CSV lines, which the database does not have yet. */
  private List<String> acknowledgeLoad(Load load) {
    loads.markAcknowledged(load);
    history.recordLoad(
        new LoadRecord(table.name(), load.label(), load.changes(), ++clock, ++clock, Set.of()));
    return new String(load.body(), UTF_8).replaceAll("\"\\w+\":|[\"{}]", "").lines().toList();
  }

  private void storeRows(List<String> lines) throws SQLException {
    executeSql(
        lines.stream()
            .map(line -> "(%d, '%s')".formatted(++clock, line.replace(",", "','")))
            .collect(Collectors.joining(", ", "INSERT INTO writes VALUES ", "")));
  }

  private void runQuery(Query query, boolean audit) throws SQLException {
    runSql(query, QuerySql.formatQuery("main", query), audit);
  }

  private void runSql(Query query, String sql, boolean audit) throws SQLException {
    try (Statement statement = database.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      history.recordQuery(
          new QueryRecord(
              query,
              "duckdb",
              ++clock,
              ++clock,
              QuerySql.readAnswer(query.shape(), result),
              audit));
    }
  }

  private List<Kind> auditTable() throws SQLException {
    runQuery(QueryGenerator.createAuditQuery(table), true);
    return history.checkRecords().violations().stream().map(Violation::kind).toList();
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(sql);
    }
  }
}
