package io.yardmaster.adoption.check;

import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.protocol.RowsetInfo;

/**
 * What the replicas of one tablet show about whether a committed transaction became visible.
 *
 * <p>A majority of the current replicas has published every visible version (S6), and a majority
 * has an unpublished transaction staged (S4, S9). Any stored replica may be a retired one, and any
 * unreached node may hold a current one. So the counts are compared with the majority of the
 * replication factor, and an outcome is possible if any choice of current replicas supports it.
 *
 * <p>A replica is <i>complete</i> if it has every merged version, and the transaction's version if
 * a rowset names it. One that was retired before the transaction's publish is not.
 *
 * @param stagedCount the replicas that have the transaction staged
 * @param completeStagedCount the complete replicas that have it staged
 * @param completeUnstagedCount the other complete replicas
 * @param unknownCount the current replicas that may be unreached, corrupt, or listed as quarantined
 */
record PublishEvidence(
    int majority,
    int stagedCount,
    int completeStagedCount,
    int completeUnstagedCount,
    int unknownCount) {

  static PublishEvidence countReplicas(
      ObservedPartition observed, int bucket, long txnId, int unreachedNodeCount) {
    ObservedCounter counter = observed.getCounter(bucket);
    long completeVersion =
        counter
            .streamNewRowsets()
            .filter(rowset -> rowset.getTxnId() == 0 || rowset.getTxnId() == txnId)
            .mapToLong(RowsetInfo::getEndVersion)
            .reduce(counter.visibleVersion(), Math::max);
    int stagedCount = 0;
    int completeStagedCount = 0;
    int completeUnstagedCount = 0;
    for (StoredReplica replica : observed.usableReplicas().get(bucket)) {
      boolean isComplete = replica.info().getContiguousVersion() >= completeVersion;
      if (replica.hasStaged(txnId)) {
        stagedCount++;
        completeStagedCount += isComplete ? 1 : 0;
      } else if (isComplete) {
        completeUnstagedCount++;
      }
    }
    return new PublishEvidence(
        observed.getReplicationMajority(),
        stagedCount,
        completeStagedCount,
        completeUnstagedCount,
        unreachedNodeCount + observed.unusableReplicas().get(bucket).size());
  }

  boolean provesUnpublished() {
    return stagedCount >= majority
        && completeUnstagedCount < majority
        && (completeStagedCount >= majority || completeUnstagedCount + unknownCount < majority);
  }

  /** The staged majority and the complete majority of an unpublished transaction overlap. */
  boolean provesVisible() {
    return completeUnstagedCount >= majority
        && (stagedCount + unknownCount < majority || completeStagedCount + unknownCount == 0);
  }
}
