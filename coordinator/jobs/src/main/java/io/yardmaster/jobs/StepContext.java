package io.yardmaster.jobs;

import io.yardmaster.admission.AdmissionQueue;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What one {@link JobStep} may use. Confined to {@link #getLoop}. */
public final class StepContext {
  private final Job job;
  private final ClusterContext cluster;
  private final JobStore store;
  private final AdmissionQueue permits;
  private final EventLoop loop;
  private final BooleanSupplier isStopped;

  StepContext(
      Job job,
      ClusterContext cluster,
      JobStore store,
      AdmissionQueue permits,
      EventLoop loop,
      BooleanSupplier isStopped) {
    this.job = job;
    this.cluster = cluster;
    this.store = store;
    this.permits = permits;
    this.loop = loop;
    this.isStopped = isStopped;
  }

  public ClusterContext getCluster() {
    return cluster;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /**
   * Starts the update that ends this step. A step with an effect adds it to the {@code job_updates}
   * of its {@code Commit} or {@code Command}; any other passes it to {@link #updateJob}.
   */
  public JobUpdate.Builder newUpdate() {
    JobUpdate.Builder update =
        JobUpdate.newBuilder().setJobId(job.getId()).setExpectedStep(job.getStep());
    // The message of a running job is the cause of its last retry.
    return job.getMessage().isEmpty() ? update : update.setMessage("");
  }

  public CompletableFuture<?> updateJob(JobUpdate.Builder update) {
    return store.updateJob(update.build());
  }

  /**
   * Runs {@code fragments}, each with a permit like a fragment of a large query, so that they use
   * only the capacity that loads leave. It takes each from the iterator once its permit is granted.
   * It fails with the first failure, or with {@code CANCELLED} once the job has left this runner.
   */
  public CompletableFuture<?> runFragments(
      Iterator<Supplier<CompletableFuture<?>>> fragments, int maxConcurrency) {
    return new PacedFragments(fragments, maxConcurrency, permits, loop, isStopped).start();
  }
}
