package io.yardmaster.benchmark.production.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.yardmaster.benchmark.driver.LoadOutcome;
import io.yardmaster.benchmark.production.data.Attributes;
import io.yardmaster.benchmark.production.data.BodyEncoder;
import io.yardmaster.benchmark.production.data.DataClock;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.LoadFormat;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.benchmark.production.data.ShipmentIds;
import io.yardmaster.benchmark.production.data.TableKind;
import io.yardmaster.benchmark.production.query.QueryInstance;
import io.yardmaster.benchmark.production.query.QueryTemplate;
import io.yardmaster.benchmark.production.query.TableQueries;
import io.yardmaster.testing.history.CheckResult;
import io.yardmaster.testing.history.Violation;
import io.yardmaster.testing.history.Violation.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** DuckDB parses the real bodies and runs the real SQL, faithfully or with one defect. */
@ParameterizedClass
@EnumSource(names = {"EVENTS", "SHIPMENTS", "TOTALS"})
class ProductionCheckerTest {
  private static final int ROW_COUNT = 60;
  private static final int COLUMN_COUNT = 100;
  private static final List<QueryTemplate> TEMPLATES =
      Stream.of(
              TableQueries.PANELS,
              TableQueries.SINGLE_TABLE_PANELS,
              List.of(
                  TableQueries.LOOK_UP,
                  TableQueries.WHOLE_ROW,
                  TableQueries.AD_HOC,
                  TableQueries.UNCACHED))
          .flatMap(List::stream)
          .distinct()
          .toList();
  private static final QueryTemplate HUB_TOTALS = TableQueries.SINGLE_TABLE_PANELS.getFirst();

  /** Has too few rows to identify many loads by elimination. */
  private static final QueryTemplate STATUS_TOTALS = TableQueries.UNCACHED;

  @TempDir Path directory;
  private final RandomGenerator random = new SplittableRandom(1);
  private final Domains domains =
      new Domains(new DataClock(Instant.parse("2026-06-15T12:00:00Z"), 0), 20);
  private final FactTable table;
  private final Dataset dataset;
  private final DatasetHistory history;
  private Connection database;
  private long clock;
  private int loadCount;

  ProductionCheckerTest(TableKind kind) {
    table =
        new FactTable("facts", kind, COLUMN_COUNT, new Attributes(domains.getClock(), false), 2, 1);
    dataset = new Dataset(List.of(table), domains, 1, 0);
    history = new DatasetHistory(dataset);
  }

  @BeforeEach
  void createDatabase() throws SQLException, IOException {
    database = DriverManager.getConnection("jdbc:duckdb:");
    String columns = table.formatColumnDefinitions().replaceAll(" SUM| REPLACE", "");
    String key =
        table.kind() == TableKind.EVENTS
            ? ""
            : ", PRIMARY KEY (" + String.join(",", table.listKeyColumnNames()) + ")";
    executeSql("SET threads = 1; CREATE TABLE facts (%s%s)".formatted(columns, key));
    executeSql(
        "CREATE TABLE hubs (hub_id INT, region VARCHAR); "
            + domains.formatDimensionStatements().get(2));
    for (int count = 0; count < 4; count++) {
      storeRows(acknowledgeLoad());
    }
  }

  @AfterEach
  void closeDatabase() throws SQLException {
    database.close();
  }

  @Test
  void verifiesEveryTemplateWhileLoadsOverlapTheQueries() throws SQLException, IOException {
    for (int round = 0; round < 3; round++) {
      List<PlannedLoad> loads = Stream.generate(this::planLoad).limit(4).toList();
      long sentNanos = ++clock;
      storeRows(loads.get(3));
      storeRows(loads.get(1));
      for (QueryTemplate template : TEMPLATES) {
        runQuery(template);
      }
      storeRows(loads.get(0));
      storeRows(loads.get(2));
      loads.forEach(load -> recordOutcome(load, sentNanos));
    }

    assertThat(checkAnswers()).isEqualTo(new CheckResult(3L * TEMPLATES.size(), 0, List.of()));
  }

  @Test
  void verifiesAnswersAroundTruncations() throws SQLException, IOException {
    for (int round = 0; round < 2; round++) {
      PlannedLoad truncation = planTruncation();
      long sentNanos = ++clock;
      runQuery(HUB_TOTALS);
      executeSql("DELETE FROM facts WHERE event_date = '2026-06-15'");
      runQuery(HUB_TOTALS);
      recordOutcome(truncation, sentNanos);
      storeRows(acknowledgeLoad());
      storeRows(acknowledgeLoad());
      for (QueryTemplate template : TEMPLATES) {
        runQuery(template);
      }
    }

    assertThat(checkAnswers())
        .isEqualTo(new CheckResult(2L * (2 + TEMPLATES.size()), 0, List.of()));
  }

  @Test
  void catchesRowsThatOutlastTheirTruncation() throws SQLException {
    recordOutcome(planTruncation(), ++clock);
    runQuery(HUB_TOTALS);

    assertViolation(Kind.STALE);
  }

  @Test
  void plansNoTruncationBesideOpenLoad() {
    planLoad();

    assertThat(dataset.getKeys().planTruncation(table, 0, (int) ++clock)).isEmpty();
  }

  @Test
  void catchesLostLoad() throws SQLException {
    acknowledgeLoad();
    runQuery(TableQueries.AUDIT);

    assertViolation(Kind.LOST);
  }

  @Test
  void catchesAnswerWithoutAcknowledgedLoad() throws SQLException, IOException {
    PlannedLoad load = acknowledgeLoad();
    runQuery(HUB_TOTALS);
    storeRows(load);
    runQuery(TableQueries.AUDIT);

    assertViolation(Kind.STALE);
  }

  @Test
  void catchesAnswerWithoutLoadThatEarlierQuerySaw() throws SQLException, IOException {
    PlannedLoad load = planLoad();
    long sentNanos = ++clock;
    executeSql("BEGIN");
    storeRows(load);
    runQuery(TableQueries.UNCACHED);
    executeSql("ROLLBACK");
    runQuery(HUB_TOTALS);
    recordOutcome(load, sentNanos);

    assertViolation(Kind.STALE);
  }

  @Test
  void catchesAnswerWithLoadThatWasNotYetSent() throws SQLException, IOException {
    PlannedLoad load = planLoad();
    storeRows(load);
    runQuery(HUB_TOTALS);
    recordOutcome(load, ++clock);

    assertViolation(Kind.PARTIAL);
  }

  @Test
  void catchesPartOfOverlappingLoad() throws SQLException, IOException {
    PlannedLoad load = planLoad();
    long sentNanos = ++clock;
    storeRows(load, ROW_COUNT - 1);
    runQuery(HUB_TOTALS);
    recordOutcome(load, sentNanos);

    assertViolation(Kind.PARTIAL);
  }

  @Test
  void catchesDoubledLoad() throws SQLException, IOException {
    PlannedLoad load = acknowledgeLoad();
    storeRows(load);
    // A repeated upsert changes nothing, unless it overwrites a later one.
    storeRows(acknowledgeLoad());
    storeRows(load);
    runQuery(TableQueries.AUDIT);

    // Only in an append table is the difference exactly one load's summary.
    assertViolation(table.kind() == TableKind.EVENTS ? Kind.DUPLICATED : Kind.PARTIAL);
  }

  @Test
  void catchesCorruptedTextOfSampledKeys() throws SQLException {
    executeSql("UPDATE facts SET attribute_6 = replace(attribute_6, 'ü', '?')");
    for (int count = 0; count < 40; count++) {
      runQuery(TableQueries.WHOLE_ROW);
    }

    CheckResult result = checkAnswers();
    assertThat(result.violations()).isNotEmpty();
    assertThat(result.verifiedCount()).isPositive();
  }

  @Test
  void catchesRankingThatOmitsItsFirstRow() throws SQLException {
    for (QueryTemplate template : TableQueries.SINGLE_TABLE_PANELS.subList(2, 5)) {
      runQuery(template, sql -> sql + " OFFSET 1");
    }

    assertThat(checkAnswers().violations())
        .extracting(Violation::kind)
        .containsExactly(Kind.MISRANKED, Kind.MISRANKED, Kind.MISRANKED);
  }

  @Test
  void decidesAnswerThatOverlapsHundredLoadsAcknowledgedNearlyInOrder()
      throws SQLException, IOException {
    assumeTrue(table.kind() == TableKind.EVENTS, "The search does not depend on the key model");
    List<PlannedLoad> loads = Stream.generate(this::planLoad).limit(100).toList();
    long sentNanos = ++clock;
    for (int index = 0; index < 40; index++) {
      if (index < 20 || index % 3 == 0) {
        storeRows(loads.get(index));
      }
    }
    runQuery(STATUS_TOTALS);
    loads.forEach(load -> recordOutcome(load, sentNanos));

    assertThat(checkAnswers()).isEqualTo(new CheckResult(1, 0, List.of()));
  }

  @Test
  void decidesAnswerByOrderInWhichOtherQueriesSawItsLoads() throws SQLException, IOException {
    assumeTrue(table.kind() == TableKind.EVENTS, "The search does not depend on the key model");
    List<PlannedLoad> loads = Stream.generate(this::planLoad).limit(40).toList();
    long sentNanos = ++clock;
    storeRows(loads.getFirst());
    storeRows(loads.getLast());
    runQuery(STATUS_TOTALS);
    loads.forEach(load -> recordOutcome(load, sentNanos));
    CheckResult withoutLookUp = checkAnswers();
    // This look-up overlaps one load that affects it, so it is decided.
    long endNanos = history.listUndecidedAnswers().getFirst().endNanos();
    PlannedLoad.KeySet keys = loads.getLast().keySets().getFirst();
    long shipmentId = ShipmentIds.getShipmentId(keys.age(), keys.rangeStart());
    clock = endNanos;
    runQuery(
        new QueryInstance(TableQueries.LOOK_UP, dataset, List.of(shipmentId), 0, keys.age(), 1),
        UnaryOperator.identity());

    assertThat(withoutLookUp).isEqualTo(new CheckResult(0, 1, List.of()));
    assertThat(checkAnswers()).isEqualTo(new CheckResult(2, 0, List.of()));
  }

  @Test
  void decidesAnswersWithManyRowsWhateverTheOrderOfAcknowledgment()
      throws SQLException, IOException {
    assumeTrue(table.kind() == TableKind.EVENTS, "The search does not depend on the key model");
    List<PlannedLoad> loads = Stream.generate(this::planLoad).limit(100).toList();
    long sentNanos = ++clock;
    for (int index = 0; index < loads.size(); index += 9) {
      storeRows(loads.get(index));
    }
    runQuery(HUB_TOTALS);
    storeRows(loads.get(1), ROW_COUNT - 1);
    runQuery(HUB_TOTALS);
    loads.forEach(load -> recordOutcome(load, sentNanos));

    CheckResult result = checkAnswers();
    assertThat(result.verifiedCount()).isOne();
    assertThat(result.violations()).extracting(Violation::kind).containsExactly(Kind.PARTIAL);
  }

  private CheckResult checkAnswers() {
    return DatasetHistory.checkAnswers(List.of(history));
  }

  private void assertViolation(Kind expectedKind) {
    assertThat(checkAnswers().violations())
        .extracting(Violation::kind)
        .containsExactly(expectedKind);
  }

  /** Every third load of a UNIQUE table is a partial update. */
  private PlannedLoad planLoad() {
    boolean isPartial = table.kind() == TableKind.SHIPMENTS && ++loadCount % 3 == 0;
    double existingShare = table.kind() == TableKind.EVENTS ? 0 : 0.5;
    int second = (int) ++clock;
    return dataset
        .getKeys()
        .planLoad(
            table, isPartial, List.of(0, 1), ROW_COUNT, existingShare, second, second, random);
  }

  private PlannedLoad planTruncation() {
    return dataset.getKeys().planTruncation(table, 0, (int) ++clock).orElseThrow();
  }

  private PlannedLoad acknowledgeLoad() {
    PlannedLoad load = planLoad();
    recordOutcome(load, ++clock);
    return load;
  }

  private void recordOutcome(PlannedLoad load, long sentNanos) {
    history.recordOutcome(load, new LoadOutcome(sentNanos, ++clock, Set.of(), Map.of()));
  }

  private void storeRows(PlannedLoad load) throws SQLException, IOException {
    storeRows(load, ROW_COUNT);
  }

  private void storeRows(PlannedLoad load, int rowCount) throws SQLException, IOException {
    LoadFormat format =
        List.of(LoadFormat.values()).get(random.nextInt(LoadFormat.values().length));
    ByteBuffer body =
        BodyEncoder.compressBody(
            new BodyEncoder(dataset, table, load.isPartial(), format).encodeBody(load));
    byte[] bytes = new byte[body.remaining()];
    body.get(bytes);
    Path file = Files.write(directory.resolve("body.gz"), bytes);
    List<String> names = table.listColumnNames(load.isPartial());
    String columns = String.join(", ", names);
    String copyOptions =
        switch (format) {
          case CSV ->
              "FORMAT csv, HEADER false, AUTO_DETECT false, NULLSTR '\\N', QUOTE '\"', ESCAPE '\"'";
          case JSON_LINES -> "FORMAT json";
          case JSON_ARRAY -> "FORMAT json, ARRAY true";
        };
    String updates =
        names.stream()
            .skip(table.listKeyColumnNames().size())
            .map(
                name -> {
                  boolean isSum =
                      table.kind() == TableKind.TOTALS && name.matches("weight_grams|audit_code");
                  return name + " = excluded." + name + (isSum ? " + " + name : "");
                })
            .collect(Collectors.joining(", "));
    executeSql(
        """
        CREATE OR REPLACE TABLE body AS SELECT %1$s FROM facts LIMIT 0;
        COPY body FROM '%2$s' (%3$s);
        INSERT INTO facts (%1$s) (FROM body LIMIT %4$d) %5$s
        """
            .formatted(
                columns,
                file,
                copyOptions,
                rowCount,
                table.kind() == TableKind.EVENTS ? "" : "ON CONFLICT DO UPDATE SET " + updates));
  }

  private void runQuery(QueryTemplate template) throws SQLException {
    runQuery(template, UnaryOperator.identity());
  }

  private void runQuery(QueryTemplate template, UnaryOperator<String> rewrite) throws SQLException {
    runQuery(QueryInstance.drawQuery(template, dataset, 0, false, random), rewrite);
  }

  private void runQuery(QueryInstance query, UnaryOperator<String> rewrite) throws SQLException {
    try (Statement statement = database.createStatement();
        ResultSet result = statement.executeQuery(rewrite.apply(query.formatSql()))) {
      history.recordAnswer(
          new RecordedAnswer(
              query, ++clock, ++clock, query.template().readAnswer(result, domains.getClock())));
    }
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(sql);
    }
  }
}
