package io.yardmaster.routineload;

import io.yardmaster.metadata.proto.Job;
import io.yardmaster.routineload.proto.TaskStatus;
import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The lag of some tasks of one job.
 *
 * @param recordCount counts offsets, and so also transaction markers and compacted records
 * @param seconds the age of the oldest record that is not loaded
 * @param error after which one of the tasks retries, or empty
 */
public record JobLag(
    SortedMap<Integer, Long> recordCountsByPartition,
    long recordCount,
    double seconds,
    String error) {
  public static JobLag combineTasks(Collection<TaskStatus> tasks) {
    SortedMap<Integer, Long> counts = new TreeMap<>();
    tasks.forEach(task -> counts.putAll(task.getLagByPartitionMap()));
    return new JobLag(
        counts,
        counts.values().stream().mapToLong(Long::longValue).sum(),
        tasks.stream().mapToLong(TaskStatus::getLagMillis).max().orElse(0) / 1000.0,
        tasks.stream()
            .map(TaskStatus::getError)
            .filter(error -> !error.isEmpty())
            .findFirst()
            .orElse(""));
  }

  /** Returns whether the lag of each partition of {@code job} is known. */
  public boolean isComplete(Job job) {
    return recordCountsByPartition.size() >= job.getSourceOffsetsCount();
  }
}
