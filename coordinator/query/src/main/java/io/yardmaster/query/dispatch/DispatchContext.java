package io.yardmaster.query.dispatch;

import io.yardmaster.admission.Permit;
import io.yardmaster.metadata.MetadataImage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all stages of one query share.
 *
 * @param deadlineNanos on the dispatcher's clock
 * @param memoryLimitBytes for each fragment; 0 leaves the limit to the node
 * @param extraFragmentsAllowed whether a scan may be hedged and split, which costs work and saves
 *     time
 * @param fragmentPermits requests the permit of each fragment of a scan; null if all start at once
 */
public record DispatchContext(
    MetadataImage image,
    long deadlineNanos,
    long memoryLimitBytes,
    boolean extraFragmentsAllowed,
    ReplicaFailures failures,
    @Nullable Supplier<Permit> fragmentPermits) {
  public DispatchContext(
      MetadataImage image,
      long deadlineNanos,
      long memoryLimitBytes,
      boolean extraFragmentsAllowed,
      ReplicaFailures failures) {
    this(image, deadlineNanos, memoryLimitBytes, extraFragmentsAllowed, failures, null);
  }

  public DispatchContext withPacing(Supplier<Permit> permits) {
    return new DispatchContext(
        image, deadlineNanos, memoryLimitBytes, extraFragmentsAllowed, failures, permits);
  }
}
