package io.yardmaster.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.testing.history.RowChanges;

/** A labeled batch, and the effect that it must have on its table. */
public record Load(Table table, String label, BodyFormat format, byte[] body, RowChanges changes) {
  /** Requires the format {@link BodyFormat#SQL}. */
  public String formatInsertStatement(String database) {
    return "INSERT INTO %s.%s WITH LABEL `%s` (%s) VALUES %s"
        .formatted(
            database,
            table.name(),
            label,
            table.formatColumnNames(),
            new String(body, 1, body.length - 1, UTF_8));
  }
}
