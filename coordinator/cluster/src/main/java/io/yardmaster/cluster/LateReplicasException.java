package io.yardmaster.cluster;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;

/** A command has taken effect, but the nodes have not created its replicas in time. */
public final class LateReplicasException extends YardmasterException {
  private static final long serialVersionUID = 1;

  private final long objectId;

  LateReplicasException(long objectId, Throwable cause) {
    super(
        ErrorCode.REPLICA_UNAVAILABLE,
        "The partitions are in the catalog, but too few backends have created their replicas. They take loads once the backends return",
        cause);
    this.objectId = objectId;
  }

  /** Returns the command's {@code Outcome.object_id}. */
  public long getObjectId() {
    return objectId;
  }
}
