package io.yardmaster.benchmark.heavy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** A request that some clients repeat on one coordinator; docs/benchmark.md describes each. */
public enum HeavyCase {
  NESTED_EXPRESSIONS(6),
  STRING_SEARCHES(8),
  COMPRESSED_SPACES(10),
  LARGE_IN_LIST(100),
  CROSS_JOINS(8),
  IDLE_CONNECTIONS(1),
  COLUMN_LISTINGS(8),
  TABLET_LISTINGS(3),
  FAILED_PARTITIONS(1),
  LARGE_DEFAULTS(1),
  LARGE_VIEWS(1),
  TRUNCATIONS(1),
  LARGE_TABLES(1);

  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(20);
  private static final int MEGABYTE = 1_000_000;
  private static final int WRONG_DATE_COUNT = 2_000;

  private final int clientCount;

  HeavyCase(int clientCount) {
    this.clientCount = clientCount;
  }

  public int getClientCount() {
    return clientCount;
  }

  /** Returns the statements that create the case's objects in an empty database. */
  List<String> listSetUpStatements() {
    return switch (this) {
      case STRING_SEARCHES, IDLE_CONNECTIONS, LARGE_VIEWS, LARGE_TABLES -> List.of();
      case NESTED_EXPRESSIONS, COMPRESSED_SPACES, LARGE_DEFAULTS ->
          List.of(formatTable("id INT, s STRING", "", 1), "INSERT INTO t VALUES (1, 'a')");
      case LARGE_IN_LIST ->
          List.of(
              formatTable("id INT", "", 1),
              "CREATE VIEW v AS SELECT id FROM t WHERE id IN (%s)"
                  .formatted(repeatTerm("%d", 60_000, ",")));
      case CROSS_JOINS ->
          List.of(
              formatTable("id INT", "", 8),
              "INSERT INTO t VALUES " + repeatTerm("(%d)", 10_000, ","));
      case COLUMN_LISTINGS ->
          Stream.concat(
                  Stream.of(formatTable("id INT," + repeatTerm("column_%d INT", 199, ","), "", 1)),
                  IntStream.range(1, 2_000).mapToObj("CREATE TABLE t%d LIKE t"::formatted))
              .toList();
      case TABLET_LISTINGS -> List.of(formatLargeTable("t"));
      case FAILED_PARTITIONS ->
          List.of(
              formatTable(
                  "d DATE NOT NULL, id INT",
                  "AUTO PARTITION BY RANGE(date_trunc(d, 'day')) ()",
                  1));
      case TRUNCATIONS ->
          List.of(formatTable("d DATE NOT NULL, id INT", formatDailyPartitions(365), 32));
    };
  }

  public HeavyRequest createRequest() {
    return switch (this) {
      case NESTED_EXPRESSIONS ->
          HeavyRequest.ofStatement(LONG_TIMEOUT, HeavyCase::formatNestedExpression);
      case STRING_SEARCHES -> HeavyRequest.ofStatement(SHORT_TIMEOUT, HeavyCase::formatSearch);
      case COMPRESSED_SPACES -> {
        byte[] body = compressSpaces();
        yield HeavyRequest.ofLoad(
            "t", Map.of("format", "json", "compress_type", "gz", "timeout", "2"), _ -> body);
      }
      case LARGE_IN_LIST -> HeavyRequest.ofStatement(LONG_TIMEOUT, _ -> "SELECT count(*) FROM v");
      case CROSS_JOINS ->
          HeavyRequest.ofStatement(
              SHORT_TIMEOUT,
              "SELECT sum(a.id * b.id %% (c.id + 1 + %d)) FROM t a, t b, t c"::formatted);
      case IDLE_CONNECTIONS -> HeavyRequest.ofIdleConnections(4_500, Duration.ofSeconds(5));
      case COLUMN_LISTINGS -> HeavyRequest.ofStatement(LONG_TIMEOUT, HeavyCase::formatListing);
      case TABLET_LISTINGS ->
          HeavyRequest.ofStatement(LONG_TIMEOUT, _ -> "SHOW TABLETS FROM t LIMIT 10");
      case FAILED_PARTITIONS ->
          HeavyRequest.ofLoad("t", Map.of("column_separator", ","), HeavyCase::formatWrongDates);
      case LARGE_DEFAULTS ->
          HeavyRequest.ofStatement(
              LONG_TIMEOUT,
              index ->
                  "ALTER TABLE t ADD COLUMN c%d STRING DEFAULT '%s'"
                      .formatted(index, "x".repeat(MEGABYTE)));
      case LARGE_VIEWS ->
          HeavyRequest.ofStatement(
              LONG_TIMEOUT,
              index ->
                  "CREATE VIEW v%d AS SELECT '%s' AS s".formatted(index, "x".repeat(MEGABYTE)));
      case TRUNCATIONS -> HeavyRequest.ofStatement(LONG_TIMEOUT, _ -> "TRUNCATE TABLE t");
      case LARGE_TABLES ->
          HeavyRequest.ofStatement(LONG_TIMEOUT, index -> formatLargeTable("t" + index));
    };
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static String formatTable(String columns, String partitioning, int bucketCount) {
    return formatTable("t", columns, partitioning, bucketCount);
  }

  private static String formatTable(
      String name, String columns, String partitioning, int bucketCount) {
    return "CREATE TABLE %s (%s) %s DISTRIBUTED BY HASH(id) BUCKETS %d"
        .formatted(name, columns, partitioning, bucketCount);
  }

  private static String formatLargeTable(String name) {
    return formatTable(name, "d DATE NOT NULL, id INT", formatDailyPartitions(325), 1_024);
  }

  private static String formatDailyPartitions(int dayCount) {
    return "PARTITION BY RANGE(d) (FROM ('%s') TO ('%s') INTERVAL 1 DAY)"
        .formatted(LocalDate.EPOCH, LocalDate.ofEpochDay(dayCount));
  }

  /** Its arguments take 840 MB for one row. */
  private static String formatNestedExpression(int requestIndex) {
    String expression = "s";
    for (int level = 0; level < 60; level++) {
      expression =
          "least(%s, %s)"
              .formatted(repeatTerm("lpad(s, 10400%02d, '" + level + "')", 14, ","), expression);
    }
    return "SELECT length(%s) + %d FROM t".formatted(expression, requestIndex);
  }

  private static String formatSearch(int requestIndex) {
    int patternLength = List.of(40_000, 70_000, 500_000).get(requestIndex % 3);
    return "SELECT locate(concat(repeat('a', %d), 'b'), repeat('a', %d))"
        .formatted(patternLength, 2 * patternLength);
  }

  private static String formatListing(int requestIndex) {
    String from = " FROM information_schema.columns WHERE column_name = ";
    return requestIndex % 8 == 0
        ? repeatTerm("SELECT count(*)" + from + "'column_%d'", 12, " UNION ALL ")
        : "SELECT table_name" + from + "'id' LIMIT 10";
  }

  /** Each row needs a partition that the previous load did not, and the last row is invalid. */
  private static byte[] formatWrongDates(int requestIndex) {
    long firstDay = requestIndex % 100L * WRONG_DATE_COUNT;
    return IntStream.range(0, 2 * WRONG_DATE_COUNT)
        .mapToObj(row -> LocalDate.ofEpochDay(firstDay + row / 2) + ",1\n")
        .collect(joining("", "", "garbage,1\n"))
        .getBytes(UTF_8);
  }

  /** Returns 2 GB of spaces in 2 MB. A gzip file may consist of several members. */
  private static byte[] compressSpaces() {
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(member)) {
      output.write(" ".repeat(10 * MEGABYTE).getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Bytes.concat(Collections.nCopies(200, member.toByteArray()).toArray(byte[][]::new));
  }

  /** Joins {@code count} copies of {@code format}, each formatted with its index. */
  private static String repeatTerm(String format, int count, String delimiter) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(joining(delimiter));
  }
}
