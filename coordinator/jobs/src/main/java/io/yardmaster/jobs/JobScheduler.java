package io.yardmaster.jobs;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Equivalence;
import com.google.common.collect.Iterables;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.ClusterHealth;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.EventLoop;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the master's coordinator: creates periodic jobs, assigns runners, removes old jobs and raises
 * the jobs' alerts. A late request of a former master can at worst move a job needlessly.
 */
final class JobScheduler {
  private static final Logger logger = LoggerFactory.getLogger(JobScheduler.class);

  /** A new master lists a coordinator as dead until its first heartbeat. */
  private static final Duration EPOCH_GRACE_PERIOD = Duration.ofSeconds(2);

  /** Of assignments, and of removals. It keeps the journal's queue free for commits. */
  private static final int MAX_COMMANDS_PER_ROUND = 100;

  private final ClusterContext cluster;
  private final ClusterHealth health;
  private final List<JobKind> kinds;
  private final JobStore store;
  private final EventLoop loop;
  private long statusEpoch;
  private long epochStartNanos;
  private int pendingCommandCount;
  private Catalog plannedCatalog = MetadataImage.EMPTY.catalog();
  private List<Job> requiredJobs = List.of();

  JobScheduler(ClusterContext cluster, List<JobKind> kinds, JobStore store, EventLoop loop) {
    this.cluster = cluster;
    this.kinds = kinds;
    this.store = store;
    this.loop = loop;
    health = cluster.health();
  }

  void runRound() {
    MetadataImage image = cluster.metadata().getImage();
    if (health.getJournalStatus().state() != JournalStatus.State.LEADER || image.awaitsAdoption()) {
      store.discardSoftJobs();
      health.setJobAlert("");
      return;
    }
    Collection<Job> jobs = store.getJobs(image).values();
    health.setJobAlert(
        kinds.stream()
            .flatMap(
                kind ->
                    findNewestJob(kind, jobs).flatMap(job -> kind.findAlert(job, image)).stream())
            .collect(joining("; ")));
    if (isStatusComplete() && pendingCommandCount == 0) {
      kinds.forEach(kind -> createDueJob(kind, jobs, image));
      createRequiredJobs(jobs, image);
      assignJobs(jobs, image);
      JobRetention.listExpiredJobIds(jobs).stream()
          .limit(MAX_COMMANDS_PER_ROUND)
          .forEach(jobId -> trackCommand(store.removeJob(jobId)));
    }
  }

  private boolean isStatusComplete() {
    long epoch = health.getStatusEpoch();
    if (epoch != statusEpoch) {
      statusEpoch = epoch;
      epochStartNanos = loop.nanoTime();
    }
    return epoch == cluster.metadata().getImage().epoch()
        && loop.nanoTime() - epochStartNanos >= EPOCH_GRACE_PERIOD.toNanos();
  }

  private void createDueJob(JobKind kind, Collection<Job> jobs, MetadataImage image) {
    Optional<Job> stored = findNewestJob(kind, jobs);
    if (stored.map(Jobs::isFinished).orElse(true)) {
      // When the feature level is raised, the first journaled job continues the soft one.
      Optional<Job> previous = stored.or(() -> findNewestJob(kind, store.listSoftJobs()));
      // With a name, replay refuses a duplicate from a former master.
      previous
          .filter(job -> !Jobs.isFinished(job))
          .or(() -> kind.planNextJob(previous, loop.currentTimeMillis()))
          .map(job -> job.toBuilder().setKind(kind.getName()).setName("periodic").build())
          .ifPresent(job -> trackCommand(store.createJob(job, image)));
    }
  }

  private void createRequiredJobs(Collection<Job> jobs, MetadataImage image) {
    if (!Equivalence.identity().equivalent(plannedCatalog, image.catalog())) {
      plannedCatalog = image.catalog();
      requiredJobs =
          kinds.stream().flatMap(kind -> kind.listRequiredJobs(plannedCatalog).stream()).toList();
    }
    if (requiredJobs.isEmpty()) {
      return;
    }
    Map<String, Job.State> lastStatesByName = new HashMap<>();
    jobs.forEach(job -> lastStatesByName.put(job.getName(), job.getState()));
    requiredJobs.stream()
        .filter(
            job ->
                lastStatesByName.getOrDefault(job.getName(), Job.State.SUCCEEDED)
                    == Job.State.SUCCEEDED)
        .limit(MAX_COMMANDS_PER_ROUND)
        .forEach(job -> trackCommand(store.createJob(job, image)));
  }

  /** The updates are unconditional, or a runner with short steps could never be replaced. */
  private void assignJobs(Collection<Job> jobs, MetadataImage image) {
    List<String> addresses =
        image.supports(Feature.JOBS)
            ? health.getStatus().getCoordinatorsList().stream()
                .filter(coordinator -> coordinator.getAlive() && coordinator.getServing())
                .map(CoordinatorStatus::getRpcAddress)
                .toList()
            : List.of(cluster.settings().get(CoordinatorSettings.RPC_ADDRESS));
    var assignments = cluster.ownership().planJobAssignments(jobs, addresses).entrySet();
    for (var assignment : Iterables.limit(assignments, MAX_COMMANDS_PER_ROUND)) {
      trackCommand(
          store.updateJob(
              JobUpdate.newBuilder()
                  .setJobId(assignment.getKey())
                  .setRunner(assignment.getValue())
                  .build()));
    }
  }

  private static Optional<Job> findNewestJob(JobKind kind, Collection<Job> jobs) {
    return jobs.stream()
        .filter(job -> job.getKind().equals(kind.getName()))
        .reduce((_, later) -> later);
  }

  /** A later round repeats a failed command if it is still needed. */
  private void trackCommand(CompletableFuture<?> command) {
    pendingCommandCount++;
    var _ =
        command.whenCompleteAsync(
            (_, failure) -> {
              pendingCommandCount--;
              if (failure != null) {
                logger.info("A command of the job scheduler failed: {}", failure.toString());
              }
            },
            loop);
  }
}
