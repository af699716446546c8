package io.yardmaster.routineload;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.routineload.proto.JobDefinition;
import java.util.HashMap;
import java.util.Map;

/**
 * The PROPERTIES of a job that are no Stream Load headers.
 *
 * @param maxCoordinatorCount {@code desired_concurrent_number}
 */
record JobProperties(
    int maxCoordinatorCount,
    long maxBatchRowCount,
    long maxBatchBytes,
    long maxErrorCount,
    double maxFilterRatio) {
  /** They have the meaning of the Stream Load header of the same name. */
  private static final ImmutableSet<String> HEADERS =
      ImmutableSet.of(
          "enclose",
          "escape",
          "format",
          "json_root",
          "jsonpaths",
          "partial_columns",
          "partial_update_new_key_behavior",
          "strict_mode",
          "strip_outer_array",
          "timezone",
          "trim_double_quotes",
          "unique_key_update_mode");

  private static final ImmutableSet<String> LIMITS =
      ImmutableSet.of(
          "desired_concurrent_number",
          "max_batch_interval",
          "max_batch_rows",
          "max_batch_size",
          "max_error_number",
          "max_filter_ratio");

  /** They tune how Doris works, and no result depends on them. */
  private static final ImmutableSet<String> WITHOUT_EFFECT =
      ImmutableSet.of(
          "exec_mem_limit",
          "fuzzy_parse",
          "load_to_single_tablet",
          "num_as_string",
          "send_batch_parallelism");

  /** Throws for a property that is unknown or invalid. The loader checks {@link #HEADERS}. */
  static JobProperties decode(Map<String, String> properties) {
    for (String name : properties.keySet()) {
      if (!HEADERS.contains(name) && !LIMITS.contains(name) && !WITHOUT_EFFECT.contains(name)) {
        throw new YardmasterException(
            ErrorCode.NOT_SUPPORTED,
            "Property '%s' of a routine load is not supported".formatted(name));
      }
    }
    properties.forEach(
        (name, value) -> {
          if (value.isEmpty() && (name.equals("timezone") || name.equals("strict_mode"))) {
            throw createError(name, value, "a value");
          }
        });
    String format = properties.getOrDefault("format", "csv");
    if (!format.matches("(?i)csv|json")) {
      throw createError("format", format, "csv or json");
    }
    // A batch starts at once, and so keeps any interval.
    long _ = decodeLong(properties, "max_batch_interval", 1, 1);
    String ratioText = properties.getOrDefault("max_filter_ratio", "1");
    Double ratio = Doubles.tryParse(ratioText);
    if (ratio == null || !(ratio >= 0 && ratio <= 1)) {
      throw createError("max_filter_ratio", ratioText, "a number from 0 to 1");
    }
    return new JobProperties(
        Ints.saturatedCast(decodeLong(properties, "desired_concurrent_number", 256, 1)),
        Ints.saturatedCast(decodeLong(properties, "max_batch_rows", 200_000, 1)),
        decodeLong(properties, "max_batch_size", Long.MAX_VALUE, 1),
        decodeLong(properties, "max_error_number", ratio < 1 ? Long.MAX_VALUE : 0, 0),
        ratio);
  }

  /** Returns the headers of the Stream Load that reads records as {@code definition} says. */
  static Map<String, String> createHeaders(JobDefinition definition) {
    Map<String, String> headers = new HashMap<>(definition.getClauseHeadersMap());
    headers.putAll(Maps.filterKeys(definition.getPropertiesMap(), HEADERS::contains));
    return headers;
  }

  private static long decodeLong(
      Map<String, String> properties, String name, long defaultValue, long minimum) {
    String text = properties.getOrDefault(name, Long.toString(defaultValue));
    Long value = Longs.tryParse(text);
    if (value == null || value < minimum) {
      throw createError(name, text, "an integer of at least " + minimum);
    }
    return value;
  }

  static YardmasterException createError(String name, String value, String expectedForm) {
    return new YardmasterException(
        ErrorCode.INVALID_ARGUMENT,
        "Invalid %s '%s': expected %s".formatted(name, value, expectedForm));
  }
}
