package io.yardmaster.server.console;

import com.google.common.collect.ListMultimap;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.routineload.JobLag;
import io.yardmaster.routineload.RoutineLoadService;
import io.yardmaster.routineload.RoutineLoads;
import io.yardmaster.routineload.proto.TaskStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One unfinished routine load. Its lag is null while that of a partition is unknown. */
record RoutineLoadRow(
    String name,
    String state,
    @Nullable Long lagRecords,
    @Nullable Double lagSeconds,
    long rejectedRows,
    String message) {
  private static final int MAX_ROW_COUNT = 20;

  /** Returns the jobs with a message, and then those that are furthest behind. */
  static List<RoutineLoadRow> collect(MetadataImage image, RoutineLoadService service) {
    List<Job> jobs = RoutineLoads.streamJobs(image).filter(job -> !Jobs.isFinished(job)).toList();
    if (jobs.isEmpty()) {
      return List.of();
    }
    ListMultimap<Long, TaskStatus> tasks = service.fetchTasks(image);
    return jobs.stream()
        .map(job -> describeJob(image, job, JobLag.combineTasks(tasks.get(job.getId()))))
        .sorted(
            Comparator.comparing((RoutineLoadRow row) -> row.message().isEmpty())
                .thenComparingDouble(
                    row -> -Objects.requireNonNullElse(row.lagSeconds(), Double.MAX_VALUE)))
        .limit(MAX_ROW_COUNT)
        .toList();
  }

  private static RoutineLoadRow describeJob(MetadataImage image, Job job, JobLag lag) {
    return new RoutineLoadRow(
        RoutineLoads.getDatabaseName(image, job) + "." + job.getName(),
        job.getState().name(),
        lag.isComplete(job) ? lag.recordCount() : null,
        lag.isComplete(job) ? lag.seconds() : null,
        job.getStreamState().getRejectedRowCount(),
        job.getMessage().isEmpty() ? lag.error() : job.getMessage());
  }
}
