package io.yardmaster.ingest.row;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.yardmaster.engine.type.Casts;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Literal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Derives a table's automatic partitions from their keys. */
record AutomaticPartitioning(Table table) {
  private static final DateTimeFormatter RANGE_NAME =
      DateTimeFormatter.ofPattern("'p'uuuuMMddHHmmss", Locale.ROOT);
  private static final Pattern NON_NAME_CHARACTERS = Pattern.compile("[^A-Za-z0-9]");
  private static final int MAX_NAME_PREFIX_LENGTH = 32;

  /** Returns the partition that a row with {@code key} needs, if any can hold it. */
  Optional<PartitionDefinition> definePartition(PartitionKey key) {
    Partitioning partitioning = table.definition().getPartitioning();
    List<DataType> types =
        partitioning.getColumnIdsList().stream()
            .map(id -> table.getColumn(id).getColumn().getType())
            .toList();
    return partitioning.getKind() == Partitioning.Kind.LIST
        ? Optional.of(defineList(key, types))
        : defineRange(key.getValues(0), types.getFirst(), partitioning.getTimeUnit());
  }

  /** Returns whether a load would create {@code partition} again with the same definition. */
  boolean isReproducible(Partition partition) {
    PartitionDefinition actual = partition.definition();
    PartitionKey key =
        actual.getListKeysCount() > 0 ? actual.getListKeys(0) : actual.getLowerBound();
    return key.getValuesCount() > 0
        && (table.definition().getDistribution().getIsAutomatic()
            || actual.getBucketCount() == table.definition().getDistribution().getBucketCount())
        && definePartition(key).equals(Optional.of(actual.toBuilder().clearBucketCount().build()));
  }

  private static PartitionDefinition defineList(PartitionKey key, List<DataType> types) {
    StringBuilder text = new StringBuilder("p");
    for (int index = 0; index < types.size(); index++) {
      text.append(Values.fromLiteral(key.getValues(index), types.get(index)));
    }
    // The hash tells apart keys that differ only in characters that a name cannot have.
    String name =
        Ascii.truncate(NON_NAME_CHARACTERS.matcher(text).replaceAll(""), MAX_NAME_PREFIX_LENGTH, "")
            + "_"
            + Hashing.farmHashFingerprint64().hashBytes(key.toByteArray());
    return PartitionDefinition.newBuilder().setName(name).addListKeys(key).build();
  }

  /** Returns nothing for NULL, which belongs to no period. */
  private static Optional<PartitionDefinition> defineRange(
      Literal key, DataType type, String unit) {
    Object value = Values.fromLiteral(key, type);
    if (value == null) {
      return Optional.empty();
    }
    LocalDateTime time =
        value instanceof LocalDate date ? date.atStartOfDay() : (LocalDateTime) value;
    LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
    TemporalUnit period =
        unit.equals("quarter")
            ? IsoFields.QUARTER_YEARS
            : ChronoUnit.valueOf(unit.toUpperCase(Locale.ROOT) + "S");
    LocalDateTime start =
        switch (unit) {
          case "year" -> day.withDayOfYear(1);
          case "quarter" -> day.with(IsoFields.DAY_OF_QUARTER, 1);
          case "month" -> day.withDayOfMonth(1);
          case "week" -> day.with(DayOfWeek.MONDAY);
          default -> time.truncatedTo(period);
        };
    LocalDateTime end = start.plus(1, period);
    if (Dates.toMicros(start) < Dates.MIN_MICROS) {
      return Optional.empty();
    }
    PartitionDefinition.Builder definition =
        PartitionDefinition.newBuilder()
            .setName(RANGE_NAME.format(start))
            .setLowerBound(toKey(start, type));
    if (Dates.toMicros(end) <= Dates.MAX_MICROS) {
      definition.setUpperBound(toKey(end, type));
    }
    return Optional.of(definition.build());
  }

  private static PartitionKey toKey(LocalDateTime time, DataType type) {
    return PartitionKey.newBuilder()
        .addValues(Values.toLiteral(Casts.cast(time, Types.DATETIME, type), type))
        .build();
  }
}
