package io.yardmaster.ingest.stream;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Doubles;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.TimeZones;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.format.Compression;
import io.yardmaster.ingest.format.InputFormat;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** The headers of one Stream Load, apart from its label. */
record StreamLoadOptions(
    InputFormat format,
    Compression compression,
    MappingOptions mapping,
    List<String> partitionNames,
    boolean temporaryPartitions,
    double maxFilterRatio,
    boolean strict,
    ZoneId timeZone,
    Duration timeout,
    Duration minPrecommitTimeout,
    boolean twoPhase) {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

  /** Flink keeps a two-phase load open for a whole checkpoint interval. */
  private static final Duration DEFAULT_TWO_PHASE_TIMEOUT = Duration.ofDays(3);

  /** Headers of Doris and StarRocks that would change the result, so they must not be ignored. */
  private static final ImmutableList<String> UNSUPPORTED_HEADERS =
      ImmutableList.of(
          "compression",
          "empty_field_as_null",
          "merge_condition",
          "negative",
          "partial_update",
          "partition",
          "row_delimiter",
          "skip_header",
          "sql",
          "trim_space");

  /** Every mode behaves alike: the reply comes once the load is visible, and labels are kept. */
  private static final ImmutableList<String> GROUP_COMMIT_MODES =
      ImmutableList.of("off_mode", "sync_mode", "async_mode");

  static StreamLoadOptions read(HeaderReader headers, ZoneId defaultTimeZone) {
    checkSupported(headers);
    double maxFilterRatio =
        headers.findValue("max_filter_ratio", "a number", Doubles::tryParse).orElse(0.0);
    if (!(maxFilterRatio >= 0 && maxFilterRatio <= 1)) {
      throw headers.createError("max_filter_ratio", "a number from 0 to 1");
    }
    boolean twoPhase = headers.isTrue("two_phase_commit");
    Optional<Duration> timeout = headers.findInteger("timeout", 1).map(Duration::ofSeconds);
    List<String> regularNames = headers.getNames("partitions");
    List<String> temporaryNames = headers.getNames("temporary_partitions");
    if (!regularNames.isEmpty() && !temporaryNames.isEmpty()) {
      throw headers.createError("partitions", "no value beside temporary_partitions");
    }
    FormatHeaders formatHeaders = new FormatHeaders(headers);
    StreamLoadOptions options =
        new StreamLoadOptions(
            formatHeaders.readFormat(),
            formatHeaders.readCompression(),
            MappingOptions.read(headers),
            temporaryNames.isEmpty() ? regularNames : temporaryNames,
            !temporaryNames.isEmpty(),
            maxFilterRatio,
            headers.findFlag("strict_mode").orElse(true),
            findTimeZone(headers).orElse(defaultTimeZone),
            timeout.orElse(twoPhase ? DEFAULT_TWO_PHASE_TIMEOUT : DEFAULT_TIMEOUT),
            timeout.orElse(Duration.ZERO),
            twoPhase);
    headers.checkSpellings();
    headers.checkEncoding();
    HeaderEncoding.checkLiterals(headers);
    return options;
  }

  /** Starts the request of a load with these options, into the table of {@code columns}. */
  LoadRequest.Builder describeLoad(ColumnMapping columns, String user) {
    return LoadRequest.builder(columns.getTable(), user)
        .setColumns(columns.getColumns())
        .setPartial(mapping.partial())
        .setPartitionNames(partitionNames)
        .setTimeZone(timeZone)
        .setStrict(strict);
  }

  /** Returns whether the keys of JSON rows are matched with the names of the table's columns. */
  boolean matchesKeysByName(ColumnMapping columns) {
    return !columns.getFields().explicit()
        && format instanceof InputFormat.Json json
        && json.paths().isEmpty();
  }

  private static void checkSupported(HeaderReader headers) {
    for (String name : UNSUPPORTED_HEADERS) {
      if (headers.findText(name).filter(value -> !value.equalsIgnoreCase("false")).isPresent()) {
        throw new YardmasterException(
            ErrorCode.NOT_SUPPORTED, "The header %s is not supported".formatted(name));
      }
    }
    headers.checkChoice("group_commit", GROUP_COMMIT_MODES);
    headers.checkChoice("partial_update_new_key_behavior", List.of("append"));
  }

  /** Doris reads the zone under both names. */
  private static Optional<ZoneId> findTimeZone(HeaderReader headers) {
    String expectedForm = "a zone such as Europe/Dublin or +08:00";
    Optional<ZoneId> zone = headers.findValue("timezone", expectedForm, TimeZones::parseZone);
    Optional<ZoneId> alias = headers.findValue("time_zone", expectedForm, TimeZones::parseZone);
    if (zone.isPresent() && alias.isPresent() && !zone.equals(alias)) {
      throw headers.createError("time_zone", "the same zone as in timezone:" + zone.get());
    }
    return zone.or(() -> alias);
  }
}
