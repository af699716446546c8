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
 * @param hedgingAllowed false if the fragments are too costly to run on two replicas at once
 * @param fragmentPermits requests the permit of each fragment of a scan; null if all start at once
 */
public record DispatchContext(
    MetadataImage image,
    long deadlineNanos,
    long memoryLimitBytes,
    boolean hedgingAllowed,
    ReplicaFailures failures,
    @Nullable Supplier<Permit> fragmentPermits) {
  public DispatchContext(
      MetadataImage image,
      long deadlineNanos,
      long memoryLimitBytes,
      boolean hedgingAllowed,
      ReplicaFailures failures) {
    this(image, deadlineNanos, memoryLimitBytes, hedgingAllowed, failures, null);
  }

  public DispatchContext withPacing(Supplier<Permit> permits) {
    return new DispatchContext(
        image, deadlineNanos, memoryLimitBytes, hedgingAllowed, failures, permits);
  }
}
