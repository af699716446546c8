package io.yardmaster.query.dispatch;

import io.yardmaster.admission.Permit;
import io.yardmaster.metadata.MetadataImage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all stages of one query share.
 *
 * @param newestImage has the replicas of the tablets that have moved since {@code image}
 * @param deadlineNanos on the dispatcher's clock
 * @param memoryLimitBytes for each fragment; 0 leaves the limit to the node
 * @param extraFragmentsAllowed whether a scan may be hedged and split, which costs work and saves
 *     time
 * @param fragmentPermits requests the permit of each fragment of a paced scan; null for any other
 * @param nodePermits null unless each fragment of a scan waits for a permit of its own node
 */
public record DispatchContext(
    MetadataImage image,
    Supplier<MetadataImage> newestImage,
    long deadlineNanos,
    long memoryLimitBytes,
    boolean extraFragmentsAllowed,
    ReplicaFailures failures,
    @Nullable Supplier<Permit> fragmentPermits,
    @Nullable NodePermits nodePermits) {
  public DispatchContext(
      MetadataImage image,
      long deadlineNanos,
      long memoryLimitBytes,
      boolean extraFragmentsAllowed,
      ReplicaFailures failures) {
    this(
        image,
        () -> image,
        deadlineNanos,
        memoryLimitBytes,
        extraFragmentsAllowed,
        failures,
        null,
        null);
  }

  public DispatchContext withNewestImage(Supplier<MetadataImage> newest) {
    return new DispatchContext(
        image,
        newest,
        deadlineNanos,
        memoryLimitBytes,
        extraFragmentsAllowed,
        failures,
        fragmentPermits,
        nodePermits);
  }

  public DispatchContext withPacing(Supplier<Permit> permits) {
    return new DispatchContext(
        image,
        newestImage,
        deadlineNanos,
        memoryLimitBytes,
        extraFragmentsAllowed,
        failures,
        permits,
        null);
  }

  public DispatchContext withNodePermits(NodePermits permits) {
    return new DispatchContext(
        image,
        newestImage,
        deadlineNanos,
        memoryLimitBytes,
        extraFragmentsAllowed,
        failures,
        null,
        permits);
  }

  /** Returns 0 if a fragment would start on the node at once. */
  int getQueuePosition(long nodeId) {
    return nodePermits == null ? 0 : nodePermits.queues().getQueuePosition(nodeId);
  }
}
