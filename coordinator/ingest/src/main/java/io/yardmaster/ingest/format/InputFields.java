package io.yardmaster.ingest.format;

import com.google.common.base.CharMatcher;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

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

  /** Returns a function to the index of the field that a name spells, or -1 unless one matches. */
  ToIntFunction<String> createNameIndex() {
    Map<String, Integer> indexesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Map<String, Integer> indexesByNormalizedName = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      indexesByName.putIfAbsent(names.get(index), index);
      indexesByNormalizedName.merge(normalizeName(names.get(index)), index, (_, _) -> -1);
    }
    return name ->
        indexesByName.containsKey(name)
            ? indexesByName.get(name)
            : indexesByNormalizedName.getOrDefault(normalizeName(name), -1);
  }

  /** Makes {@code Shipment ID}, {@code shipmentId} and {@code shipment_id} equal. */
  static String normalizeName(String name) {
    return WORD_SEPARATORS.removeFrom(name).toLowerCase(Locale.ROOT);
  }
}
