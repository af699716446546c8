package io.yardmaster.routineload;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * The clients of one Kafka cluster and identity: an admin client, which has the only platform
 * thread, and as few consumers as the jobs need. Thread-safe.
 */
final class KafkaConnection {
  /** The first one lets a call try another broker when one does not answer. */
  private static final int REQUEST_TIMEOUT_MILLIS = 3_000;

  private static final int CALL_TIMEOUT_MILLIS = 10_000;

  /** {@code id} is the same for all topics of brokers before Kafka 2.8. */
  record Topic(String id, int partitionCount) {}

  private final Map<String, Object> settings;
  private final List<Fetcher> fetchers = new ArrayList<>();
  private final Object adminLock = new Object();
  private final Map<String, CompletableFuture<Optional<Topic>>> waitingLookups = new HashMap<>();
  private boolean isLookupRunning;
  private @Nullable Admin admin;
  private boolean isClosed;

  KafkaConnection(Map<String, Object> settings) {
    ClientPatches.installPatches();
    this.settings = settings;
  }

  /** Has a consumer with {@code consumerSettings} feed {@code reader}, until that is closed. */
  synchronized void startReader(
      PartitionReader reader, Map<String, Object> consumerSettings, boolean isExclusive) {
    fetchers.removeIf(Fetcher::isClosed);
    if (isExclusive
        || fetchers.stream().noneMatch(fetcher -> fetcher.tryAddReader(reader, consumerSettings))) {
      Fetcher fetcher = Fetcher.start(reader, consumerSettings);
      if (!isExclusive) {
        fetchers.add(fetcher);
      }
    }
  }

  /** The future of a topic that does not exist has an empty result. */
  Map<String, CompletableFuture<Optional<Topic>>> describeTopics(Set<String> names) {
    Map<String, CompletableFuture<Optional<Topic>>> topics = new HashMap<>();
    getAdmin()
        .describeTopics(names)
        .topicNameValues()
        .forEach(
            (name, future) -> {
              CompletableFuture<Optional<Topic>> topic = new CompletableFuture<>();
              future.whenComplete(
                  (description, failure) -> {
                    if (failure == null) {
                      topic.complete(
                          Optional.of(
                              new Topic(
                                  String.valueOf(description.topicId()),
                                  description.partitions().size())));
                    } else if (Throwables.getRootCause(failure)
                        instanceof UnknownTopicOrPartitionException) {
                      topic.complete(Optional.empty());
                    } else {
                      topic.completeExceptionally(describeFailure(failure));
                    }
                  });
              topics.put(name, topic);
            });
    return topics;
  }

  /** Like {@link #describeTopics}, from a request that is sent after this call. */
  CompletableFuture<Optional<Topic>> describeTopic(String name) {
    synchronized (waitingLookups) {
      if (!isLookupRunning) {
        isLookupRunning = true;
        Thread.ofVirtual().name("kafka-lookup").start(this::runLookups);
      }
      return waitingLookups.computeIfAbsent(name, _ -> new CompletableFuture<>());
    }
  }

  /** The admin client sends one request at a time, so the waiting lookups share the next one. */
  private void runLookups() {
    while (true) {
      Map<String, CompletableFuture<Optional<Topic>>> lookups;
      synchronized (waitingLookups) {
        lookups = Map.copyOf(waitingLookups);
        waitingLookups.clear();
        isLookupRunning = !lookups.isEmpty();
        if (!isLookupRunning) {
          return;
        }
      }
      try {
        var topics = describeTopics(lookups.keySet());
        lookups.forEach(
            (name, lookup) -> {
              try {
                lookup.complete(Futures.await(Objects.requireNonNull(topics.get(name))));
              } catch (YardmasterException e) {
                lookup.completeExceptionally(e);
              }
            });
      } catch (RuntimeException e) {
        lookups.values().forEach(lookup -> lookup.completeExceptionally(e));
      }
    }
  }

  /** The end of a partition is that of its committed transactions. */
  Map<TopicPartition, CompletableFuture<Long>> listOffsets(Map<TopicPartition, OffsetSpec> specs) {
    if (specs.isEmpty()) {
      return Map.of();
    }
    ListOffsetsResult result =
        getAdmin().listOffsets(specs, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
    return Maps.toMap(
        specs.keySet(),
        partition ->
            result
                .partitionResult(partition)
                .toCompletionStage()
                .toCompletableFuture()
                .handle(
                    (info, failure) -> {
                      if (failure != null) {
                        throw describeFailure(failure);
                      }
                      return info.offset();
                    }));
  }

  void close() {
    synchronized (adminLock) {
      isClosed = true;
      if (admin != null) {
        admin.close(Duration.ZERO);
      }
    }
  }

  /** Returns the settings that the admin client and the consumers share. */
  static Map<String, Object> completeSettings(Map<String, Object> settings) {
    Map<String, Object> complete = new HashMap<>(settings);
    complete.putIfAbsent("client.id", "yardmaster");
    complete.put("enable.metrics.push", false);
    complete.put("metric.reporters", "");
    complete.put("default.api.timeout.ms", CALL_TIMEOUT_MILLIS);
    return complete;
  }

  /** All failures of Kafka can pass, also a refused login, and none of them skips a record. */
  static YardmasterException describeFailure(Throwable failure) {
    String causes =
        Throwables.getCausalChain(failure).stream()
            .filter(cause -> !(cause instanceof CompletionException))
            .map(cause -> Objects.toString(cause.getMessage(), cause.getClass().getSimpleName()))
            .distinct()
            .collect(Collectors.joining(": "));
    String advice =
        causes.contains("Timed out waiting for a node assignment")
            ? ". No broker has answered: check kafka_broker_list, the brokers' advertised.listeners and property.security.protocol"
            : "";
    return new YardmasterException(ErrorCode.UNAVAILABLE, "Kafka: " + causes + advice);
  }

  /** Creating it resolves the brokers' names, which can block or fail. */
  private Admin getAdmin() {
    synchronized (adminLock) {
      if (isClosed) {
        throw new YardmasterException(ErrorCode.CANCELLED, "The connection to Kafka is closed");
      }
      if (admin == null) {
        Map<String, Object> adminSettings = completeSettings(settings);
        adminSettings.put("request.timeout.ms", REQUEST_TIMEOUT_MILLIS);
        try {
          admin = Admin.create(adminSettings);
        } catch (KafkaException e) {
          throw describeFailure(e);
        }
      }
      return admin;
    }
  }
}
