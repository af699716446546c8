package io.yardmaster.routineload;

import com.google.common.base.Verify;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/** One consumer, on a virtual thread, that fetches for the readers of several topics. */
final class Fetcher {
  /** One thread decodes the records of all of them. */
  private static final int MAX_READER_COUNT = 64;

  /** It bounds the delay until a new reader starts, or one that had no memory continues. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  private static final ImmutableMap<String, Object> CONSUMER_SETTINGS =
      ImmutableMap.of(
          "allow.auto.create.topics",
          false,
          "auto.offset.reset",
          "none",
          "fetch.max.wait.ms",
          200,
          "isolation.level",
          "read_committed",
          "max.poll.records",
          2_000,
          "receive.buffer.bytes",
          -1,
          "request.timeout.ms",
          10_000);

  private final Map<String, Object> settings;
  private final FetchMemory memory;
  private final ValueDeserializer values;

  /** Guarded by this. A consumer has one position in a partition, and so one reader of a topic. */
  private final Map<String, PartitionReader> readersByTopic = new HashMap<>();

  private boolean isClosed;

  /**
   * The consumer holds a decompressed record of it, which {@link #values} has refused. It is not
   * paused, or the consumer would go on and hold such a record of every partition.
   */
  private @Nullable TopicPartition interruptedPartition;

  private Fetcher(Map<String, Object> settings, FetchMemory memory) {
    this.settings = settings;
    this.memory = memory;
    values = new ValueDeserializer(memory);
  }

  /** It ends with its last reader. */
  static Fetcher start(PartitionReader reader, Map<String, Object> settings) {
    Fetcher fetcher = new Fetcher(settings, reader.getMemory());
    Verify.verify(fetcher.tryAddReader(reader, settings));
    Thread.ofVirtual().name("kafka-fetcher").start(fetcher::runConsumer);
    return fetcher;
  }

  synchronized boolean tryAddReader(PartitionReader reader, Map<String, Object> readerSettings) {
    PartitionReader earlier = readersByTopic.get(reader.getTopic());
    if (isClosed
        || (earlier == null ? readersByTopic.size() >= MAX_READER_COUNT : earlier.isFetching())
        || !settings.equals(readerSettings)) {
      return false;
    }
    readersByTopic.put(reader.getTopic(), reader);
    return true;
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  private void runConsumer() {
    Map<String, Object> consumerSettings = KafkaConnection.completeSettings(settings);
    consumerSettings.putAll(CONSUMER_SETTINGS);
    int fetchBytes = memory.addConsumer();
    consumerSettings.put("fetch.max.bytes", fetchBytes);
    consumerSettings.put("max.partition.fetch.bytes", fetchBytes / 2);
    // Without a group, the consumer starts no thread.
    try (KafkaConsumer<Boolean, byte[]> consumer =
        new KafkaConsumer<>(consumerSettings, /* keyDeserializer= */ (_, _) -> true, values)) {
      Map<String, PartitionReader> assigned = Map.of();
      for (var readers = listReaders(); !readers.isEmpty(); readers = listReaders()) {
        if (!readers.equals(assigned)) {
          assignPartitions(consumer, readers, assigned);
          assigned = readers;
        }
        pollRecords(consumer, readers);
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // The cause may be in one topic, so each reader's next attempt gets a consumer of its own.
      Collection<PartitionReader> readers = closeFetcher();
      readers.forEach(
          reader -> reader.failFetch(KafkaConnection.describeFailure(e), readers.size() > 1));
    } finally {
      memory.removeConsumer();
    }
  }

  private synchronized Map<String, PartitionReader> listReaders() {
    readersByTopic.values().removeIf(reader -> !reader.isFetching());
    isClosed = readersByTopic.isEmpty();
    return Map.copyOf(readersByTopic);
  }

  private synchronized Collection<PartitionReader> closeFetcher() {
    isClosed = true;
    return List.copyOf(readersByTopic.values());
  }

  private static void assignPartitions(
      KafkaConsumer<?, ?> consumer,
      Map<String, PartitionReader> readers,
      Map<String, PartitionReader> previousReaders) {
    consumer.assign(
        readers.values().stream()
            .flatMap(reader -> reader.getStartOffsets().keySet().stream())
            .toList());
    readers.forEach(
        (topic, reader) -> {
          if (!reader.equals(previousReaders.get(topic))) {
            reader.getStartOffsets().forEach(consumer::seek);
          }
        });
  }

  private void pollRecords(
      KafkaConsumer<Boolean, byte[]> consumer, Map<String, PartitionReader> readers) {
    Set<TopicPartition> full = new HashSet<>();
    readers.values().forEach(reader -> reader.collectFullPartitions(full));
    full.remove(interruptedPartition);
    interruptedPartition = null;
    consumer.resume(Sets.difference(consumer.paused(), full).immutableCopy());
    consumer.pause(full);
    try {
      values.startPoll();
      distributeRecords(consumer.poll(POLL_TIMEOUT), readers);
      if (values.isRefusing()) {
        // Only a poll without earlier records throws, and so names the partition.
        distributeRecords(consumer.poll(Duration.ZERO), readers);
      }
    } catch (RecordDeserializationException e) {
      if (!(e.getCause() instanceof ValueDeserializer.PollLimitException)) {
        throw e;
      }
      interruptedPartition = e.topicPartition();
    } catch (OffsetOutOfRangeException e) {
      Map<TopicPartition, OffsetAndMetadata> truncations =
          e instanceof LogTruncationException truncated ? truncated.divergentOffsets() : Map.of();
      e.offsetOutOfRangePartitions()
          .forEach(
              (partition, offset) ->
                  Objects.requireNonNull(readers.get(partition.topic()))
                      .reportMissingOffset(
                          partition.partition(), offset, truncations.get(partition)));
    } catch (TopicAuthorizationException e) {
      Maps.filterKeys(readers, e.unauthorizedTopics()::contains)
          .values()
          .forEach(reader -> reader.failFetch(KafkaConnection.describeFailure(e), false));
    }
    ClientLimits.checkResponses();
    readers.values().forEach(PartitionReader::startBatches);
    if (interruptedPartition != null && !memory.hasRoom()) {
      Uninterruptibles.sleepUninterruptibly(POLL_TIMEOUT);
    }
  }

  private static void distributeRecords(
      ConsumerRecords<Boolean, byte[]> records, Map<String, PartitionReader> readers) {
    records
        .nextOffsets()
        .forEach(
            (partition, next) ->
                Objects.requireNonNull(readers.get(partition.topic()))
                    .addRecords(partition.partition(), records.records(partition), next));
  }
}
