package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.statement.support.Errors.checkValid;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.Tables;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The PROPERTIES clause of a table. */
public final class TableProperties {
  static final String REPLICATION_ALLOCATION = "replication_allocation";
  static final String WITHOUT_KEYS = "enable_duplicate_without_keys_by_default";
  static final String SEQUENCE_COLUMN = "function_column.sequence_col";
  static final String SEQUENCE_TYPE = "function_column.sequence_type";

  static final String REPLICATION_NUM = "replication_num";
  private static final String DYNAMIC_PARTITION_PREFIX = "dynamic_partition.";
  static final String DYNAMIC_BUCKETS = DYNAMIC_PARTITION_PREFIX + "buckets";
  static final ImmutableSet<String> DYNAMIC_REPLICATION_NAMES =
      ImmutableSet.of(
          DYNAMIC_PARTITION_PREFIX + REPLICATION_NUM,
          DYNAMIC_PARTITION_PREFIX + REPLICATION_ALLOCATION);
  private static final Pattern ALLOCATION =
      Pattern.compile("tag\\.location\\.default\\s*:\\s*(\\d+)");

  /** These tune Doris's storage engine and change no result. They are stored and printed. */
  private static final ImmutableSet<String> IGNORED_NAMES =
      ImmutableSet.of(
          "bloom_filter_columns",
          "bloom_filter_fpp",
          "colocate_with",
          "compaction_policy",
          "compression",
          "deprecated_variant_enable_flatten_nested",
          "disable_auto_compaction",
          WITHOUT_KEYS,
          "enable_mow_light_delete",
          "enable_single_replica_compaction",
          "enable_unique_key_merge_on_write",
          "enable_unique_key_skip_bitmap_column",
          "estimate_partition_size",
          "file_cache_ttl_seconds",
          "group_commit_data_bytes",
          "group_commit_interval_ms",
          "in_memory",
          "inverted_index_storage_format",
          "is_being_synced",
          "light_schema_change",
          "row_store_columns",
          "row_store_page_size",
          "skip_write_index_on_load",
          "storage_cooldown_time",
          "storage_dict_page_size",
          "storage_format",
          "storage_medium",
          "storage_page_size",
          "store_row_column",
          "variant_enable_flatten_nested");

  private TableProperties() {}

  /**
   * Removes both spellings of the replication factor with {@code prefix} from {@code properties}.
   */
  static OptionalInt removeReplicationFactor(Map<String, String> properties, String prefix) {
    String number = properties.remove(prefix + REPLICATION_NUM);
    String allocation = properties.remove(prefix + REPLICATION_ALLOCATION);
    return number == null && allocation == null
        ? OptionalInt.empty()
        : OptionalInt.of(parseReplicationFactor(number, allocation, 0));
  }

  /** Removes the properties of ALTER TABLE that set the replication factor of future partitions. */
  static OptionalInt removeDefaultReplicationFactor(Map<String, String> properties) {
    OptionalInt factor = removeReplicationFactor(properties, "default.");
    OptionalInt dynamicFactor = removeReplicationFactor(properties, DYNAMIC_PARTITION_PREFIX);
    checkValid(
        factor.isEmpty() || dynamicFactor.isEmpty() || factor.equals(dynamicFactor),
        "default.%1$s contradicts %2$s%1$s",
        REPLICATION_NUM,
        DYNAMIC_PARTITION_PREFIX);
    return factor.isPresent() ? factor : dynamicFactor;
  }

  /** Returns the replication factor that {@code properties} request for dynamic partitions. */
  static int getDynamicReplicationFactor(Map<String, String> properties, int defaultFactor) {
    return parseReplicationFactor(
        properties.get(DYNAMIC_PARTITION_PREFIX + REPLICATION_NUM),
        properties.get(DYNAMIC_PARTITION_PREFIX + REPLICATION_ALLOCATION),
        defaultFactor);
  }

  private static int parseReplicationFactor(
      @Nullable String number, @Nullable String allocation, int defaultFactor) {
    if (allocation != null) {
      Matcher matcher = ALLOCATION.matcher(allocation);
      if (!matcher.matches()) {
        throw createUnsupportedError(
            "%s '%s', with a tag other than tag.location.default,"
                .formatted(REPLICATION_ALLOCATION, allocation));
      }
      checkValid(
          number == null || number.equals(matcher.group(1)),
          "%s contradicts %s",
          REPLICATION_NUM,
          REPLICATION_ALLOCATION);
      number = matcher.group(1);
    }
    int factor = number == null ? defaultFactor : requireNonNullElse(Ints.tryParse(number), 0);
    checkValid(
        factor >= 1, "Invalid %s '%s': expected a positive integer", REPLICATION_NUM, number);
    return factor;
  }

  /** Refuses a property that cannot be stored as it is. The master validates dynamic partitions. */
  static void checkStorable(Map<String, String> properties, int replicationFactor) {
    int dynamicFactor = getDynamicReplicationFactor(properties, replicationFactor);
    if (dynamicFactor != replicationFactor) {
      throw createUnsupportedError(
          "dynamic_partition.replication_num=%d in a table with replication_num=%d"
              .formatted(dynamicFactor, replicationFactor));
    }
    Clauses.refuseProperties(
        Maps.filterEntries(
            properties,
            property ->
                !isIgnored(property) && !property.getKey().startsWith(DYNAMIC_PARTITION_PREFIX)));
  }

  /**
   * Returns the replication factor in the properties of a partition, which can have no other
   * effect.
   */
  public static OptionalInt decodePartitionProperties(Map<String, String> properties) {
    OptionalInt factor = removeReplicationFactor(properties, "");
    Clauses.refuseProperties(Maps.filterEntries(properties, property -> !isIgnored(property)));
    return factor;
  }

  /** Returns the properties that recreate {@code table}. */
  static Map<String, String> getPrintedProperties(TableDefinition table) {
    Map<String, String> properties = new LinkedHashMap<>();
    properties.put(REPLICATION_ALLOCATION, "tag.location.default: " + table.getReplicationFactor());
    Tables.findSequenceColumn(table)
        .ifPresent(
            column -> {
              if (column.getHidden()) {
                properties.put(
                    SEQUENCE_TYPE,
                    Ascii.toLowerCase(column.getColumn().getType().getKind().name()));
              } else {
                properties.put(SEQUENCE_COLUMN, column.getName());
              }
            });
    properties.putAll(new TreeMap<>(table.getPropertiesMap()));
    if (table.getKeyColumnCount() == 0
        && !Types.isFloatingPoint(table.getColumns(0).getColumn().getType())) {
      properties.put(WITHOUT_KEYS, "true"); // Otherwise CREATE TABLE would infer a key.
    }
    removeDynamicReplicationFactor(properties);
    return properties;
  }

  /** These repeat the table's factor. Release 0.1.0 also stored other values, and ignored them. */
  static void removeDynamicReplicationFactor(Map<String, String> properties) {
    DYNAMIC_REPLICATION_NAMES.forEach(properties::remove);
  }

  private static boolean isIgnored(Map.Entry<String, String> property) {
    String name = property.getKey();
    return switch (name) {
      case "min_load_replica_num" -> property.getValue().equals("-1"); // -1 means a majority.
      case "binlog.enable" -> property.getValue().equalsIgnoreCase("false");
      default ->
          IGNORED_NAMES.contains(name)
              || name.startsWith("time_series_compaction_")
              || name.startsWith("binlog.");
    };
  }
}
