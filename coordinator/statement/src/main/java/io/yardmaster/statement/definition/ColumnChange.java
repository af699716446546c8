package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.createUnsupportedError;

import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.metadata.proto.ColumnDefinition;

/** What MODIFY COLUMN must do to the stored values of a column. */
enum ColumnChange {
  /** The nodes' definition of the column stays, and so do its values. */
  NONE,
  /** The values are converted by a rewrite, which fails if one does not fit. */
  REWRITE;

  /** {@code modified} has the id of {@code current}. Throws if no method can make the change. */
  static ColumnChange classifyChange(ColumnDefinition current, ColumnDefinition modified) {
    if (current.getColumn().getAggregation() != modified.getColumn().getAggregation()) {
      throw createUnsupportedError(
          "Changing the aggregation of column %s".formatted(TablePrinter.formatColumn(current)));
    }
    boolean keepsLength =
        modified.getMaxLength() == 0
            || (current.getMaxLength() > 0 && modified.getMaxLength() >= current.getMaxLength());
    boolean keepsValues =
        modified.getColumn().equals(current.getColumn())
            && (!current.getDefaultCurrentTimestamp() || modified.getDefaultCurrentTimestamp())
            && (!ColumnValues.holdsJson(modified) || ColumnValues.holdsJson(current))
            && keepsLength
            && modified.getDatetimePrecision() >= current.getDatetimePrecision();
    return keepsValues ? NONE : REWRITE;
  }
}
