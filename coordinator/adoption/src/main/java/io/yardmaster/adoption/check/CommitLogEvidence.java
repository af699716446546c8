package io.yardmaster.adoption.check;

import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the {@link CommitLogs} show about the pre-commits of a manifest.
 *
 * @param sharedTxnIdsByPrecommitId those that have committed, with the transactions that did it
 * @param unreadNodeCount the nodes whose logs were not all read
 * @param hasUnreadRowsets whether a half-published transaction may have further entries
 */
record CommitLogEvidence(
    Map<Long, Long> sharedTxnIdsByPrecommitId,
    Map<Long, Integer> replicaCountsByLogId,
    int unreadNodeCount,
    boolean hasUnreadRowsets) {
  /**
   * Returns why a pre-commit without an entry may have committed all the same. A majority has each
   * committed transaction published or staged (S4, S9), so an entry survives any unread minority.
   */
  Optional<String> findGap(MetadataImage manifest, TransactionStatus precommit) {
    Partition base =
        CommitLogs.findBasePartition(manifest, precommit.getPartitionsList()).orElseThrow();
    List<Long> logIds = base.writes().commitLogIds();
    int majority = base.layout().getReplicationFactor() / 2 + 1;
    if (logIds.isEmpty()) {
      return Optional.of("the manifest lists no commit log for it");
    }
    if (unreadNodeCount >= majority) {
      return Optional.of("the commit logs of %d nodes were not read".formatted(unreadNodeCount));
    }
    if (logIds.stream().anyMatch(id -> replicaCountsByLogId.getOrDefault(id, 0) < majority)) {
      return Optional.of("its commit log is gone");
    }
    return hasUnreadRowsets
        ? Optional.of("a commit log is half published, which `adopt run` completes")
        : Optional.empty();
  }
}
