package io.yardmaster.jobs;

import com.google.common.collect.Maps;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.List;

/** One coordinator's part in all jobs. They share one loop, so a job needs no thread. */
public final class JobService {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final JobScheduler scheduler;
  private final JobRunner runner;
  private final EventLoop loop;

  private JobService(JobScheduler scheduler, JobRunner runner, EventLoop loop) {
    this.scheduler = scheduler;
    this.runner = runner;
    this.loop = loop;
  }

  /** Closing {@code loop} stops the service. */
  public static void start(
      ClusterContext cluster, Admission admission, EventLoop loop, List<JobKind> kinds) {
    JobStore store = new JobStore(cluster.master());
    JobRunner runner =
        new JobRunner(
            cluster,
            Maps.uniqueIndex(kinds, JobKind::getName),
            store,
            admission.getQueue(ResourceGroup.PACED_FRAGMENTS),
            loop);
    JobScheduler scheduler = new JobScheduler(cluster, kinds, store, loop);
    loop.execute(new JobService(scheduler, runner, loop)::pollJobs);
  }

  private void pollJobs() {
    loop.schedule(POLL_INTERVAL, this::pollJobs);
    runner.updateExecutions();
    scheduler.runRound();
  }
}
