package io.yardmaster.cluster;

import com.google.common.hash.Hashing;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Derives the entries of {@link IndexFormat} for one indexed column. The hash is part of the stored
 * format.
 *
 * <p>NULL and the column's default have no entries, since nodes supply them for a write that omits
 * the column (R5, R6). So the index cannot find those two values.
 */
public final class IndexEntries {
  private static final long HIGH_WORD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final boolean hasDefault;
  private final long defaultHash;

  public IndexEntries(Column column) {
    Object value =
        column.hasDefaultValue()
            ? Values.fromLiteral(column.getDefaultValue(), column.getType())
            : null;
    hasDefault = value != null;
    defaultHash = value == null ? 0 : hashValue(Vector.of(column.getType(), value), 0);
  }

  /** Returns why {@code column} of {@code table} cannot have an index, if there is a reason. */
  public static Optional<String> findUnsupportedReason(TableDefinition table, Column column) {
    if (table.getKeyColumnCount() == 0) {
      return Optional.of("the table has no key columns");
    }
    // A deleted row keeps this value for a later partial update (R6), but no build can read it.
    if (table.hasSequenceColumnId() && table.getSequenceColumnId() == column.getColumnId()) {
      return Optional.of("the sequence column cannot be indexed");
    }
    if (Types.isFloatingPoint(column.getType())) {
      return Optional.of("FLOAT and DOUBLE columns cannot be indexed");
    }
    // Every other aggregation keeps one of the written values.
    return column.getAggregation() == Aggregation.SUM
        ? Optional.of("SUM columns cannot be indexed")
        : Optional.empty();
  }

  /** Returns the hash of the entries of a value, or nothing if the index cannot find it. */
  public OptionalLong findHash(Vector values, int row) {
    if (values.isNull(row)) {
      return OptionalLong.empty();
    }
    long hash = hashValue(values, row);
    return hasDefault && hash == defaultHash ? OptionalLong.empty() : OptionalLong.of(hash);
  }

  /**
   * Returns the entries of the rows of one partition, which have {@code values} and {@code keys}.
   */
  public Batch createEntries(long partitionId, Vector values, Batch keys) {
    int[] rows = new int[values.size()];
    long[] hashes = new long[values.size()];
    int count = 0;
    for (int row = 0; row < values.size(); row++) {
      OptionalLong hash = findHash(values, row);
      if (hash.isPresent()) {
        rows[count] = row;
        hashes[count++] = hash.getAsLong();
      }
    }
    long[] partitionIds = new long[count];
    Arrays.fill(partitionIds, partitionId);
    return Batch.of(
            count,
            Vector.wrap(
                Types.BIGINT, count == hashes.length ? hashes : Arrays.copyOf(hashes, count)),
            Vector.wrap(Types.BIGINT, partitionIds))
        .appendColumns(keys.retainRows(rows, count));
  }

  /** A value that fits 64 bits is its own hash. */
  private static long hashValue(Vector values, int row) {
    if (Types.isString(values.getType())) {
      return Hashing.farmHashFingerprint64()
          .hashBytes(
              values.getStringBytes(), values.getStringOffset(row), values.getStringLength(row))
          .asLong();
    }
    long lowWord = values.getLong(row);
    return Types.isDecimal(values.getType())
        ? lowWord + (values.getHighWord(row) - (lowWord >> 63)) * HIGH_WORD_MULTIPLIER
        : lowWord;
  }
}
