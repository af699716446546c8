package io.yardmaster.routineload;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.routineload.proto.TaskStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleBiFunction;

/** Gauges for the partitions of each job that this coordinator reads. */
final class RoutineLoadMetrics {
  private final Map<MultiGauge, ToDoubleBiFunction<Job, JobLag>> gauges = new HashMap<>();
  private final MeterRegistry registry;

  RoutineLoadMetrics(MeterRegistry registry) {
    this.registry = registry;
    addGauge("lag.records", "Kafka offsets that are not loaded", (_, lag) -> lag.recordCount());
    addGauge(
        "lag.seconds", "Age of the oldest record that is not loaded", (_, lag) -> lag.seconds());
    addGauge(
        "paused",
        "1 for a paused routine load, else 0",
        (job, _) -> job.getState() == Job.State.PAUSED ? 1 : 0);
    addGauge(
        "failing",
        "1 for a routine load that retries after an error, else 0",
        (_, lag) -> lag.error().isEmpty() ? 0 : 1);
  }

  /** {@code image} has the job of each of {@code tasks}. */
  void updateGauges(MetadataImage image, List<TaskStatus> tasks) {
    gauges.forEach(
        (gauge, getValue) -> {
          List<MultiGauge.Row<?>> rows = new ArrayList<>();
          for (TaskStatus task : tasks) {
            Job job = Objects.requireNonNull(image.jobs().get(task.getJobId()));
            rows.add(
                MultiGauge.Row.of(
                    Tags.of(
                        "database",
                        RoutineLoads.getDatabaseName(image, job),
                        "name",
                        job.getName()),
                    getValue.applyAsDouble(job, JobLag.combineTasks(List.of(task)))));
          }
          if (rows.isEmpty()) {
            // Tells a coordinator without jobs from one that is not scraped.
            rows.add(MultiGauge.Row.of(Tags.of("database", "", "name", ""), 0));
          }
          gauge.register(rows, /* overwrite= */ true);
        });
  }

  private void addGauge(String name, String description, ToDoubleBiFunction<Job, JobLag> getValue) {
    gauges.put(
        MultiGauge.builder("yardmaster.routine.load." + name)
            .description(description)
            .register(registry),
        getValue);
  }
}
