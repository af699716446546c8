package io.yardmaster.ingest.format;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Receives the rows of an input, in order. It ends the reading by throwing. */
public interface RowConsumer {
  /**
   * The field at {@code index} of {@code fields}, which start with the reader's previous fields.
   *
   * @param isFormerName whether the key is a former name, which yields to any other key of the
   *     field
   */
  record ResolvedField(InputFields fields, int index, boolean isFormerName) {}

  /** Returns the field of a JSON key that matches none so far, if it has become a column's name. */
  default Optional<ResolvedField> resolveKey(String key) {
    return Optional.empty();
  }

  /** Reports a JSON value whose text was changed for the field's {@link InputFields.Target}. */
  default void markFieldReformatted(int fieldIndex) {}

  /** Reports that the input calls a field a delete marker, whichever name the load gives it. */
  default void declareDeleteMarker(int fieldIndex) {}

  /** Returns whether a delete marker within the JSON text of a field may be left unread. */
  default boolean treatsMarkerAsData(int fieldIndex) {
    return false;
  }

  /**
   * Returns whether {@code valuesByField} fit all the numeric and time columns that store them, and
   * at least one does. A header could not.
   */
  default boolean hasTypedValues(List<@Nullable String> valuesByField) {
    return false;
  }

  /** The reader reuses {@code row} after this call. */
  void acceptRow(long lineNumber, TextRow row);

  /**
   * Reports that the key {@code marker} marks the last {@code rowCount} rows, accepted or rejected,
   * as deleted.
   */
  default void markLastRowsDeleted(long rowCount, String marker) {}

  /** Reports a malformed row. The reader continues with the next one. */
  void rejectRow(long lineNumber, String reason, String rowText);

  /** Returns the fields of a UNIQUE key if {@code row} lacks all of them and each becomes NULL. */
  default List<Integer> findMissingKeyFields(TextRow row) {
    return List.of();
  }
}
