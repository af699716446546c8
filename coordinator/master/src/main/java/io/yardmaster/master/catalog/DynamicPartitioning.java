package io.yardmaster.master.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Range;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionKeys;
import io.yardmaster.metadata.PartitionPeriod;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.Literal;
import io.yardmaster.protocol.TypeKind;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A table's {@code dynamic_partition.*} properties: a window of range partitions that moves with
 * the calendar. Offsets count periods from the current one.
 *
 * @param columnKind the partition column's type; an integer has the digits {@code yyyyMMdd}
 * @param firstCreatedOffset the oldest period for which a partition is created
 * @param firstKeptOffset partitions before this period are dropped; empty to keep all
 * @param reservedPeriods partitions that overlap one of these are never dropped
 */
public record DynamicPartitioning(
    PartitionPeriod unit,
    ZoneId zone,
    String prefix,
    TypeKind columnKind,
    int bucketCount,
    int firstDay,
    int firstCreatedOffset,
    int lastCreatedOffset,
    OptionalInt firstKeptOffset,
    List<Range<LocalDateTime>> reservedPeriods) {

  private static final String PROPERTY_PREFIX = "dynamic_partition.";
  private static final int MAX_OFFSET = 4_096;

  /** With the longest suffix, {@code yyyyMMddHH}, a partition name has 256 characters. */
  private static final int MAX_PREFIX_LENGTH = 246;

  private static final ImmutableSet<String> SUPPORTED_PROPERTIES =
      ImmutableSet.of(
          "enable",
          "time_unit",
          "time_zone",
          "start",
          "end",
          "prefix",
          "buckets",
          "create_history_partition",
          "history_partition_num",
          "start_day_of_week",
          "start_day_of_month",
          "reserved_history_periods",
          "replication_num",
          "replication_allocation",
          // Doris prints these. They choose storage, and change no result.
          "hot_partition_num",
          "storage_medium",
          "storage_policy");

  static boolean hasProperties(TableDefinition table) {
    return new PropertyReader(table.getPropertiesMap(), PROPERTY_PREFIX).hasAny();
  }

  /** Throws {@code INVALID_ARGUMENT} if the table has invalid properties. */
  public static void validate(TableDefinition table) {
    parse(table, ZoneOffset.UTC);
  }

  /** Returns the table's rule if it is enabled, or throws {@code INVALID_ARGUMENT}. */
  @CanIgnoreReturnValue
  static Optional<DynamicPartitioning> parse(TableDefinition table, ZoneId defaultZone) {
    return parseRule(table, defaultZone, MAX_PREFIX_LENGTH);
  }

  /** Like {@link #parse}, but accepts the longer prefixes that earlier releases have stored. */
  @CanIgnoreReturnValue
  public static Optional<DynamicPartitioning> parseStored(
      TableDefinition table, ZoneId defaultZone) {
    return parseRule(table, defaultZone, Integer.MAX_VALUE);
  }

  private static Optional<DynamicPartitioning> parseRule(
      TableDefinition table, ZoneId defaultZone, int maxPrefixLength) {
    PropertyReader properties = new PropertyReader(table.getPropertiesMap(), PROPERTY_PREFIX);
    properties.checkNames(SUPPORTED_PROPERTIES);
    if (!properties.hasAny() || !properties.getBoolean("enable", true)) {
      return Optional.empty();
    }

    PartitionPeriod unit =
        properties.get(
            "time_unit",
            null,
            "HOUR, DAY, WEEK, MONTH or YEAR",
            text -> PartitionPeriod.valueOf(text.toUpperCase(Locale.ROOT)));
    TypeKind columnKind = getPartitionColumnKind(table);
    boolean holdsDays = columnKind == TypeKind.DATE || isInteger(columnKind);
    if (columnKind != TypeKind.DATETIME && (!holdsDays || unit == PartitionPeriod.HOUR)) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Dynamic partitions need PARTITION BY RANGE on one DATETIME column, or on one DATE, INT or BIGINT column unless time_unit is HOUR");
    }
    int start = properties.getInt("start", Integer.MIN_VALUE, Integer.MIN_VALUE, -1);
    int firstCreatedOffset = 0;
    if (properties.getBoolean("create_history_partition", false)) {
      int historyCount = properties.getInt("history_partition_num", -1, -1, MAX_OFFSET);
      firstCreatedOffset =
          historyCount < 0
              ? properties.getInt("start", null, -MAX_OFFSET, -1)
              : Math.max(start, -historyCount);
    }
    return Optional.of(
        new DynamicPartitioning(
            unit,
            properties.get(
                "time_zone",
                defaultZone.getId(),
                "a time zone such as Europe/Dublin or +08:00",
                ZoneId::of),
            properties.get(
                "prefix",
                null,
                "at most %d characters".formatted(maxPrefixLength),
                text -> {
                  checkArgument(text.length() <= maxPrefixLength);
                  return text;
                }),
            columnKind,
            properties.getInt("buckets", 0, 0, Integer.MAX_VALUE),
            unit == PartitionPeriod.WEEK
                ? properties.getInt("start_day_of_week", 1, 1, 7)
                : properties.getInt("start_day_of_month", 1, 1, 28),
            firstCreatedOffset,
            properties.getInt("end", null, 0, MAX_OFFSET),
            start < -MAX_OFFSET * 100 ? OptionalInt.empty() : OptionalInt.of(start),
            properties.get(
                "reserved_history_periods",
                "NULL",
                "periods such as [2026-01-01,2026-01-31],[2026-06-01 08:00:00,2026-06-01 17:00:00], none ending before its start",
                ReservedPeriods::parsePeriods)));
  }

  /** Throws if a master of an earlier release could not maintain these partitions (S14). */
  void checkFeatureLevel(MetadataImage image) {
    if (!reservedPeriods.isEmpty()) {
      image.requireFeature(Feature.RESERVED_PERIODS, PROPERTY_PREFIX + "reserved_history_periods");
    }
  }

  List<PartitionDefinition> listRequiredPartitions(Instant now) {
    return IntStream.rangeClosed(firstCreatedOffset, lastCreatedOffset)
        .mapToObj(
            offset ->
                PartitionDefinition.newBuilder()
                    .setName(prefix + unit.formatNameSuffix(getPeriodStart(now, offset)))
                    .setLowerBound(toKey(getPeriodStart(now, offset)))
                    .setUpperBound(toKey(getPeriodStart(now, offset + 1)))
                    .setBucketCount(bucketCount)
                    .build())
        .toList();
  }

  /** Returns the partitions that a new table needs beside its {@code declared} ones. */
  List<PartitionDefinition> listInitialPartitions(List<PartitionDefinition> declared, Instant now) {
    PartitionIndex index = PartitionIndex.EMPTY;
    for (PartitionDefinition definition : declared) {
      index =
          index.plus(new PartitionIndex.Entry(index.size(), index.resolveLowerBound(definition)));
    }
    return index.findMissing(listRequiredPartitions(now));
  }

  /** Returns the commands that bring {@code table} up to date. Drops go to the recycle bin. */
  List<Command> planCommands(Table table, MetadataImage image, Instant now) {
    List<Command> commands = new ArrayList<>();
    PartitionIndex existing = table.partitions();
    List<PartitionDefinition> missing = existing.findMissing(listRequiredPartitions(now));
    if (!missing.isEmpty()) {
      commands.add(
          Command.newBuilder()
              .setAddPartitions(
                  Command.AddPartitions.newBuilder()
                      .setTableId(table.id())
                      .addAllPartitions(missing)
                      .setSkipExisting(true))
              .build());
    }
    for (List<String> expiredNames :
        groupNamesByPrecommit(listExpiredPartitions(table, now), image)) {
      commands.add(
          Command.newBuilder()
              .setDropPartitions(
                  Command.DropPartitions.newBuilder()
                      .setTableId(table.id())
                      .addAllNames(expiredNames))
              .build());
    }
    return commands;
  }

  /**
   * Separates the partitions with a pre-commit, so that the refusal of their drop delays no other.
   */
  private static Collection<List<String>> groupNamesByPrecommit(
      List<PartitionIndex.Entry> entries, MetadataImage image) {
    if (entries.isEmpty()) {
      return List.of();
    }
    Set<Long> precommittedIds =
        image.unfinishedTransactions().values().stream()
            .map(UnfinishedTransaction::getStatus)
            .filter(status -> status.getState() == TransactionState.PRECOMMITTED)
            .flatMap(status -> status.getPartitionsList().stream())
            .map(PartitionWrite::getPartitionId)
            .collect(Collectors.toSet());
    return entries.stream()
        .collect(
            Collectors.groupingBy(
                entry -> precommittedIds.contains(entry.id()),
                TreeMap::new,
                Collectors.mapping(PartitionIndex.Entry::name, Collectors.toList())))
        .values();
  }

  /**
   * Returns the partitions of {@code table} that end before the first kept period, and are not
   * reserved.
   */
  public List<PartitionIndex.Entry> listExpiredPartitions(Table table, Instant now) {
    if (firstKeptOffset.isEmpty()) {
      return List.of();
    }
    PartitionKey firstKeptKey = toKey(getPeriodStart(now, firstKeptOffset.getAsInt()));
    return table.partitions().getEntries().stream()
        .takeWhile(entry -> !PartitionKeys.isBelowUpperBound(firstKeptKey, entry.definition()))
        .filter(entry -> !isReserved(entry.definition()))
        .toList();
  }

  private boolean isReserved(PartitionDefinition partition) {
    return reservedPeriods.stream()
        .anyMatch(
            period ->
                PartitionKeys.isBelowUpperBound(toKey(period.lowerEndpoint()), partition)
                    && PartitionKeys.compare(
                            partition.getLowerBound(), toKey(period.upperEndpoint()))
                        <= 0);
  }

  /** Returns a time up to which the window stays that of {@code now}. */
  Instant getPeriodEnd(Instant now) {
    // A change of the zone's offset can also move the local time into another period.
    ZoneOffsetTransition transition = zone.getRules().nextTransition(now);
    Instant end = getPeriodStart(now, 1).toInstant(zone.getRules().getOffset(now));
    return transition == null ? end : Comparators.min(end, transition.getInstant());
  }

  private LocalDateTime getPeriodStart(Instant now, int offset) {
    LocalDateTime time = LocalDateTime.ofInstant(now, zone);
    LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
    LocalDateTime currentStart =
        switch (unit) {
          case HOUR -> time.truncatedTo(ChronoUnit.HOURS);
          case DAY -> day;
          case WEEK -> day.with(TemporalAdjusters.previousOrSame(DayOfWeek.of(firstDay)));
          case MONTH -> day.minusDays(firstDay - 1L).withDayOfMonth(firstDay);
          case YEAR -> day.withDayOfYear(1);
        };
    return currentStart.plus(offset, unit.getLength());
  }

  private PartitionKey toKey(LocalDateTime time) {
    long value =
        switch (columnKind) {
          case DATE -> time.toLocalDate().toEpochDay();
          case DATETIME -> TimeUnit.SECONDS.toMicros(time.toEpochSecond(ZoneOffset.UTC));
          default -> time.getYear() * 10_000L + time.getMonthValue() * 100L + time.getDayOfMonth();
        };
    return PartitionKey.newBuilder().addValues(Literal.newBuilder().setIntegerValue(value)).build();
  }

  private static boolean isInteger(TypeKind kind) {
    return kind == TypeKind.INT || kind == TypeKind.BIGINT;
  }

  private static TypeKind getPartitionColumnKind(TableDefinition table) {
    Partitioning partitioning = table.getPartitioning();
    return table.getColumnsList().stream()
        .map(ColumnDefinition::getColumn)
        .filter(
            column ->
                partitioning.getKind() == Partitioning.Kind.RANGE
                    && partitioning.getColumnIdsList().equals(List.of(column.getColumnId())))
        .map(column -> column.getType().getKind())
        .findFirst()
        .orElse(TypeKind.TYPE_KIND_UNSPECIFIED);
  }
}
