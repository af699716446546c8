package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.jobs.JobKind;
import io.yardmaster.jobs.JobService;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Adds the job service to the coordinators of a {@link ScriptedFixture}. */
abstract class JobFixture extends ScriptedFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  abstract void startJobService(CoordinatorHost host);

  static void startJobService(CoordinatorHost host, JobKind kind) {
    CoordinatorHost.Services services = host.getServices();
    JobService.start(
        services.context(),
        services.admission(),
        services.process().createEventLoop(),
        List.of(kind));
  }

  void restartCoordinator(CoordinatorHost host) {
    host.getProcess().kill();
    host.startIfDead();
    startJobService(host);
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = scheduler.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(scheduler.nanoTime()).as("time of jobs=%s", listJobs()).isLessThan(deadlineNanos);
      scheduler.runFor(POLL_INTERVAL);
    }
  }

  void setJobState(Job.State state) {
    executeCommand(
        Command.newBuilder()
            .setUpdateJob(
                JobUpdate.newBuilder().setJobId(listJobs().getFirst().getId()).setState(state)));
  }

  List<Job> listJobs() {
    return List.copyOf(cluster.getCommittedImage().jobs().values());
  }

  CoordinatorHost getRunner(Job job) {
    return cluster.getCoordinators().stream()
        .filter(host -> host.getAddress().equals(job.getRunner()))
        .findFirst()
        .orElseThrow();
  }
}
