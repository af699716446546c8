package io.yardmaster.ingest.format;

import com.google.common.base.CharMatcher;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * The fields that a load expects in each row.
 *
 * @param explicit whether the client listed the names; otherwise they are the table's columns
 * @param targets where each field is stored
 */
public record InputFields(List<String> names, boolean explicit, List<Target> targets) {
  /** The kind of column that stores a field, which decides the text of a JSON value. */
  public enum Target {
    TEXT_COLUMN,
    JSON_COLUMN,
    OTHER
  }

  private static final CharMatcher WORD_SEPARATORS =
      CharMatcher.whitespace().or(CharMatcher.anyOf("_-\""));

  /** Returns whether senders for Doris or StarRocks mark a deleted row with this field. */
  public static boolean isDeleteMarker(String name) {
    return name.equalsIgnoreCase("__DORIS_DELETE_SIGN__") || name.equalsIgnoreCase("__op");
  }

  /** Returns whether {@code value} of a delete marker field deletes its row. */
  public static boolean marksDeletion(String value) {
    return value.strip().equalsIgnoreCase("delete")
        || Objects.equals(TextCodec.parseExact(value, Types.BOOLEAN), true);
  }

  /** Returns why a row is rejected whose field {@code name} marks it as deleted. */
  public static String describeIgnoredDeletion(String name) {
    return "the key %s marks the row as deleted, but the load does not delete it; for a UNIQUE KEY table, supply __DORIS_DELETE_SIGN__ with the header hidden_columns or columns; other tables take no deletions"
        .formatted(name);
  }

  int getCount() {
    return names.size();
  }

  /** Returns the index of the field that {@code name} spells, or -1 if none or several match. */
  int findIndex(String name) {
    String normalizedName = normalizeName(name);
    int matchIndex = -1;
    int matchCount = 0;
    for (int i = 0; i < names.size(); i++) {
      if (names.get(i).equalsIgnoreCase(name)) {
        return i;
      }
    }
    for (int i = 0; i < names.size(); i++) {
      if (normalizeName(names.get(i)).equals(normalizedName)) {
        matchIndex = i;
        matchCount++;
      }
    }
    return matchCount == 1 ? matchIndex : -1;
  }

  /** Makes {@code Shipment ID}, {@code shipmentId} and {@code shipment_id} equal. */
  static String normalizeName(String name) {
    return WORD_SEPARATORS.removeFrom(name).toLowerCase(Locale.ROOT);
  }
}
