package io.yardmaster.ingest.format;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Locale;

/**
 * The fields that a load expects in each row.
 *
 * @param explicit whether the client listed the names; otherwise they are the table's columns
 * @param targets where each field is stored
 * @param ignoresDeleteMarker whether the table has a delete marker that the load does not supply
 */
public record InputFields(
    List<String> names, boolean explicit, List<Target> targets, boolean ignoresDeleteMarker) {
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
