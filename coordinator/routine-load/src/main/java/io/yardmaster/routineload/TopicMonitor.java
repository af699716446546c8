package io.yardmaster.routineload;

import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Asks each Kafka cluster about the topics of all local tasks at once. Thread-safe. */
final class TopicMonitor {
  private final Set<KafkaConnection> busyConnections = ConcurrentHashMap.newKeySet();

  /** Starts a round for each connection whose previous one has ended. */
  void startRounds(Collection<RoutineLoadTask> tasks) {
    Map<KafkaConnection, List<RoutineLoadTask>> tasksByConnection = new HashMap<>();
    for (RoutineLoadTask task : tasks) {
      task.findConnection()
          .ifPresent(
              connection ->
                  tasksByConnection.computeIfAbsent(connection, _ -> new ArrayList<>()).add(task));
    }
    tasksByConnection.forEach(
        (connection, sharingTasks) -> {
          if (busyConnections.add(connection)) {
            Thread.ofVirtual()
                .name("kafka-monitor")
                .start(() -> runRound(connection, sharingTasks));
          }
        });
  }

  private void runRound(KafkaConnection connection, List<RoutineLoadTask> tasks) {
    try {
      fetchEndOffsets(connection, checkTopics(connection, tasks));
    } catch (YardmasterException e) {
      tasks.forEach(task -> task.setBrokerError(String.valueOf(e.getMessage())));
    } finally {
      busyConnections.remove(connection);
    }
  }

  /** Returns the tasks whose topics exist. */
  private static List<RoutineLoadTask> checkTopics(
      KafkaConnection connection, List<RoutineLoadTask> tasks) {
    var topics =
        connection.describeTopics(
            tasks.stream().map(TopicMonitor::getTopic).collect(Collectors.toSet()));
    List<RoutineLoadTask> validTasks = new ArrayList<>();
    for (RoutineLoadTask task : tasks) {
      try {
        var topic = Futures.await(Objects.requireNonNull(topics.get(getTopic(task))));
        task.checkTopic(topic);
        if (topic.isPresent() && topic.get().id().equals(task.getDefinition().getTopicId())) {
          validTasks.add(task);
        } else {
          task.setBrokerError("Kafka no longer has the job's topic");
        }
      } catch (YardmasterException e) {
        task.setBrokerError(String.valueOf(e.getMessage()));
      }
    }
    return validTasks;
  }

  private static void fetchEndOffsets(KafkaConnection connection, List<RoutineLoadTask> tasks) {
    Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
    for (RoutineLoadTask task : tasks) {
      task.getPartitions()
          .forEach(
              number -> specs.put(new TopicPartition(getTopic(task), number), OffsetSpec.latest()));
    }
    var offsets = connection.listOffsets(specs);
    for (RoutineLoadTask task : tasks) {
      String error = "";
      for (int partition : task.getPartitions()) {
        try {
          var offset = offsets.get(new TopicPartition(getTopic(task), partition));
          task.setEndOffset(partition, Futures.await(Objects.requireNonNull(offset)));
        } catch (YardmasterException e) {
          error = "Partition %d: %s".formatted(partition, e.getMessage());
        }
      }
      task.setBrokerError(error);
    }
  }

  private static String getTopic(RoutineLoadTask task) {
    return task.getDefinition().getTopic();
  }
}
