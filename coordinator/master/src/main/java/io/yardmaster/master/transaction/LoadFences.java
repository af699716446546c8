package io.yardmaster.master.transaction;

import io.yardmaster.cluster.proto.LoadFenceLease;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The partitions that reject loads while they are overwritten. The leases are soft state: if one
 * ends early and a load commits, replay refuses the replacement.
 */
final class LoadFences {
  private final MasterContext masterContext;
  private final Map<Long, Long> expiryNanosByObjectId = new HashMap<>();

  LoadFences(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  void grantLease(LoadFenceLease lease) {
    long expiryNanos =
        masterContext.nanoTime() + TimeUnit.MILLISECONDS.toNanos(lease.getDurationMillis());
    lease.getPartitionIdsList().forEach(id -> expiryNanosByObjectId.put(id, expiryNanos));
    if (lease.getTableId() != 0) {
      expiryNanosByObjectId.put(lease.getTableId(), expiryNanos);
    }
    expiryNanosByObjectId.keySet().removeIf(id -> !isFenced(id));
  }

  Optional<String> findRejectionReason(Commit commit) {
    if (expiryNanosByObjectId.isEmpty() || isSecondPhase(commit)) {
      return Optional.empty();
    }
    return commit.getPartitionsList().stream()
        .map(PartitionWrite::getPartitionId)
        .filter(
            id ->
                isFenced(id)
                    || (isFenced(commit.getTableId())
                        && masterContext.getImage().isRegularPartition(id)))
        .findFirst()
        .map("an INSERT OVERWRITE is replacing partitionId=%d. Retry when it has ended"::formatted);
  }

  private static boolean isSecondPhase(Commit commit) {
    return commit.getLabelsList().stream().anyMatch(label -> label.getPrecommitTxnId() != 0);
  }

  private boolean isFenced(long objectId) {
    Long expiryNanos = expiryNanosByObjectId.get(objectId);
    return expiryNanos != null && expiryNanos - masterContext.nanoTime() > 0;
  }
}
