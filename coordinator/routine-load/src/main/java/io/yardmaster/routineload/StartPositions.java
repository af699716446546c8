package io.yardmaster.routineload;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Where a statement tells a job to read: {@code kafka_partitions}, {@code kafka_offsets} and {@code
 * property.kafka_default_offsets}.
 *
 * @param positionsByPartition empty without kafka_partitions
 */
record StartPositions(
    Map<Integer, String> positionsByPartition,
    Optional<String> defaultPosition,
    boolean isExplicit) {
  private static final String BEGINNING = "OFFSET_BEGINNING";
  private static final String END = "OFFSET_END";
  private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults();

  /** Removes its properties from {@code source}. */
  static StartPositions removeFrom(Map<String, String> source) {
    String plainDefault = source.remove("kafka_default_offsets");
    Optional<String> defaultPosition =
        Optional.ofNullable(source.remove("property.kafka_default_offsets"))
            .or(() -> Optional.ofNullable(plainDefault));
    String partitionText = source.remove("kafka_partitions");
    String offsetText = source.remove("kafka_offsets");
    List<String> partitions =
        partitionText == null ? List.of() : LIST_SPLITTER.splitToList(partitionText);
    List<String> positions =
        offsetText == null
            ? Collections.nCopies(partitions.size(), defaultPosition.orElse(END))
            : LIST_SPLITTER.splitToList(offsetText);
    if (positions.size() != partitions.size()) {
      throw JobProperties.createError(
          "kafka_offsets",
          String.valueOf(offsetText),
          "one for each of the %d kafka_partitions".formatted(partitions.size()));
    }
    Map<Integer, String> positionsByPartition = new TreeMap<>();
    for (int index = 0; index < partitions.size(); index++) {
      Integer partition = Ints.tryParse(partitions.get(index));
      if (partition == null
          || partition < 0
          || positionsByPartition.put(partition, positions.get(index)) != null) {
        throw JobProperties.createError(
            "kafka_partitions", String.valueOf(partitionText), "distinct numbers, such as 0,1,2");
      }
    }
    return new StartPositions(
        positionsByPartition, defaultPosition, offsetText != null || defaultPosition.isPresent());
  }

  /** Returns the listed partitions or else all, each with its offset. Blocks. */
  Map<Integer, Long> resolveOffsets(
      KafkaConnection connection, String topic, int partitionCount, ZoneId zone) {
    Map<Integer, String> positions = new TreeMap<>(positionsByPartition);
    for (int partition = 0;
        positionsByPartition.isEmpty() && partition < partitionCount;
        partition++) {
      positions.put(partition, defaultPosition.orElse(END));
    }
    if (positions.size() > RoutineLoads.MAX_PARTITION_COUNT) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED, RoutineLoads.describeExcess(partitionCount));
    }
    Map<TopicPartition, String> requested = new LinkedHashMap<>();
    Map<TopicPartition, OffsetSpec> times = new HashMap<>();
    positions.forEach(
        (number, position) -> {
          if (number >= partitionCount) {
            throw JobProperties.createError(
                "kafka_partitions", number.toString(), "a number below " + partitionCount);
          }
          TopicPartition partition = new TopicPartition(topic, number);
          requested.put(partition, position);
          if (!position.matches("(?i)\\d{1,18}|" + BEGINNING + "|" + END)) {
            times.put(partition, OffsetSpec.forTimestamp(parseTime(position, zone)));
          }
        });
    var starts =
        awaitOffsets(connection, Maps.toMap(requested.keySet(), _ -> OffsetSpec.earliest()));
    // A time after the last record stands for the end, which must not be later than that lookup.
    var ends = awaitOffsets(connection, Maps.toMap(requested.keySet(), _ -> OffsetSpec.latest()));
    var timedOffsets = awaitOffsets(connection, times);
    Map<Integer, Long> offsets = new TreeMap<>();
    requested.forEach(
        (partition, position) -> {
          long start = Objects.requireNonNull(starts.get(partition));
          long end = Objects.requireNonNull(ends.get(partition));
          Long number = Longs.tryParse(position);
          if (number != null && (number < start || number > end)) {
            throw JobProperties.createError(
                "kafka_offsets",
                position,
                "%d to %d in partition %d".formatted(start, end, partition.partition()));
          }
          long offset = number != null ? number : timedOffsets.getOrDefault(partition, -1L);
          offsets.put(
              partition.partition(),
              offset >= 0 ? offset : position.equalsIgnoreCase(BEGINNING) ? start : end);
        });
    return offsets;
  }

  private static Map<TopicPartition, Long> awaitOffsets(
      KafkaConnection connection, Map<TopicPartition, OffsetSpec> specs) {
    return Map.copyOf(Maps.transformValues(connection.listOffsets(specs), Futures::await));
  }

  private static long parseTime(String position, ZoneId zone) {
    try {
      return Math.max(
          0,
          LocalDateTime.parse(position.replace(' ', 'T')).atZone(zone).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      throw JobProperties.createError(
          "kafka_offsets",
          position,
          "a number, %s, %s, or a time such as 2027-01-31 08:00:00".formatted(BEGINNING, END));
    }
  }
}
