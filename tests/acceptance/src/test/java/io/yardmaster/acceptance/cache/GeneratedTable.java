package io.yardmaster.acceptance.cache;

import static io.yardmaster.acceptance.cache.ValueColumn.chooseAlternative;
import static java.util.stream.Collectors.joining;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A random schema with the key {@code (id, ts)}, three partitions and every {@link ValueColumn}.
 *
 * @param clusteredColumn a time that is nearly always close to {@code ts}, so that its minimum and
 *     maximum prune partitions
 */
record GeneratedTable(
    String name,
    Model model,
    Map<ValueColumn, String> definitions,
    int bucketCount,
    ValueColumn clusteredColumn) {
  static final String DATABASE = "generated_tables";
  static final String NULL_FIELD = "\\N";
  static final int KEY_COUNT = 2_000;
  private static final int ROWS_PER_OUTLIER = 20_000;

  enum Model {
    DUPLICATE,
    UNIQUE,
    UNIQUE_WITH_SEQUENCE,
    AGGREGATE
  }

  static GeneratedTable generate(String name, Model model, RandomGenerator random) {
    Map<ValueColumn, String> definitions = new EnumMap<>(ValueColumn.class);
    for (ValueColumn column : ValueColumn.values()) {
      definitions.put(
          column,
          "%s %s %s"
              .formatted(
                  column.getName(),
                  chooseAlternative(random, column.types),
                  model == Model.AGGREGATE ? chooseAlternative(random, column.aggregations) : ""));
    }
    return new GeneratedTable(
        name,
        model,
        definitions,
        random.nextInt(1, 4),
        random.nextBoolean() ? ValueColumn.SEEN : ValueColumn.EPOCH);
  }

  String getQualifiedName() {
    return DATABASE + "." + name;
  }

  boolean isUnique() {
    return model == Model.UNIQUE || model == Model.UNIQUE_WITH_SEQUENCE;
  }

  String formatCreateStatement(String nameSuffix) {
    return """
    CREATE TABLE %s%s (id BIGINT, ts DATETIME NOT NULL, %s) %s KEY (id, ts)
    PARTITION BY RANGE (ts) (PARTITION p0 VALUES LESS THAN ('2026-03-08 07:10:00'),
      PARTITION p1 VALUES LESS THAN ('2026-03-08 08:00:00'),
      PARTITION p2 VALUES LESS THAN ('2026-03-09 00:00:00'))
    DISTRIBUTED BY HASH (id) BUCKETS %d %s
    """
        .formatted(
            getQualifiedName(),
            nameSuffix,
            String.join(", ", definitions.values()),
            isUnique() ? Model.UNIQUE : model,
            bucketCount,
            model == Model.UNIQUE_WITH_SEQUENCE
                ? "PROPERTIES ('function_column.sequence_col' = 'epoch')"
                : "");
  }

  /** Returns CSV lines of the key and {@code columns}. Keys can repeat, and id can be NULL. */
  String generateRows(int rowCount, List<ValueColumn> columns, RandomGenerator random) {
    // Half of the writes use few keys, so that consecutive versions change the same rows.
    int keyCount = rowCount < KEY_COUNT && random.nextBoolean() ? 30 : KEY_COUNT;
    return Stream.generate(() -> generateRow(random.nextInt(keyCount), columns, random))
        .limit(rowCount)
        .collect(joining("\n"));
  }

  private String generateRow(int id, List<ValueColumn> columns, RandomGenerator random) {
    StringJoiner row = new StringJoiner(",");
    row.add(id % 100 == 0 ? NULL_FIELD : Integer.toString(id));
    long offsetSeconds = id * 1_230L % ValueColumn.TIME_SPAN_SECONDS;
    row.add(ValueColumn.SEEN.formatTime(offsetSeconds));
    for (ValueColumn column : columns) {
      if (column != ValueColumn.EPOCH && random.nextInt(8) == 0) {
        row.add(NULL_FIELD);
      } else if (column == clusteredColumn && random.nextInt(ROWS_PER_OUTLIER) > 0) {
        row.add(column.formatTime(offsetSeconds + random.nextInt(3) * 30L));
      } else {
        row.add(column.generateValue(random));
      }
    }
    return row.toString();
  }
}
