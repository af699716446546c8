package io.yardmaster.ingest.stream;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.InputFormat;
import io.yardmaster.ingest.format.TextRow;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fails a load whose rows would replace each other because they lack a nullable UNIQUE key, or have
 * it under another name. JSON senders omit NULL values and add keys of their own, so only several
 * rows that do both are suspect.
 */
final class MissingKeyCheck {
  private final List<String> fieldNames;
  private final boolean readsCsv;

  /** The key's fields that become NULL if a row lacks them. */
  private final List<Integer> keyFields;

  private final boolean isWholeKey;

  /** Those of {@link #keyFields} that no row has had so far. */
  private final IntArrayList absentFields;

  private long keylessRowCount;
  private long rowCountWithUnknownKey;
  private @Nullable String unknownKey;

  MissingKeyCheck(ColumnMapping mapping, FieldDefaults defaults, InputFormat format) {
    fieldNames = mapping.getFields().names();
    readsCsv = format instanceof InputFormat.Csv;
    keyFields =
        mapping.findNullableKeyFields().stream()
            .filter(field -> defaults.getText(field) == null)
            .toList();
    isWholeKey = keyFields.size() == mapping.getTable().definition().getKeyColumnCount();
    // Paths select some keys on purpose, so the others cannot suggest a missing part of the key.
    boolean hasPaths = format instanceof InputFormat.Json json && !json.paths().isEmpty();
    absentFields = new IntArrayList(hasPaths ? List.of() : keyFields);
  }

  /** Returns the fields of the key if {@code row} lacks all of them and each becomes NULL. */
  List<Integer> findMissingKeyFields(TextRow row) {
    for (int field : keyFields) {
      if (row.isPresent(field)) {
        return List.of();
      }
    }
    return isWholeKey ? keyFields : List.of();
  }

  /** Makes one row suspect, because the rows of a stream can each arrive in a load of their own. */
  void assumeEarlierRows() {
    keylessRowCount++;
    rowCountWithUnknownKey++;
  }

  void checkRow(long lineNumber, TextRow row) {
    for (int index = absentFields.size() - 1; index >= 0; index--) {
      if (row.isPresent(absentFields.getInt(index))) {
        absentFields.removeInt(index);
      }
    }
    if (row.isComplete() || (!readsCsv && row.getUnknownKey() == null)) {
      return;
    }
    if (!readsCsv) {
      unknownKey = row.getUnknownKey();
      rowCountWithUnknownKey++;
    }
    if (!findMissingKeyFields(row).isEmpty() && ++keylessRowCount > 1) {
      throw readsCsv
          ? new YardmasterException(
              ErrorCode.INVALID_DATA,
              "The header row lacks the key column %1$s, so the rows would replace each other; add it, or list the fields and %1$s=NULL in the header columns"
                  .formatted(fieldNames.get(keyFields.getFirst())))
          : createJsonError(
              "Line %d: several rows lack".formatted(lineNumber), keyFields.getFirst());
    }
  }

  /** Throws if no row had one column of a composite key. */
  void checkAllRows() {
    if (rowCountWithUnknownKey > 1 && !absentFields.isEmpty()) {
      throw createJsonError("All rows lack", absentFields.getInt(0));
    }
  }

  private YardmasterException createJsonError(String subject, int field) {
    return new YardmasterException(
        ErrorCode.INVALID_DATA,
        "%s the key column %s and have an unknown key such as \"%s\", so they may replace each other; map keys to columns with the header jsonpaths, or send the column as null"
            .formatted(subject, fieldNames.get(field), abbreviateText(String.valueOf(unknownKey))));
  }
}
