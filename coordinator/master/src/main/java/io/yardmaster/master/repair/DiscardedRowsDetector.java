package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.protocol.RowsetInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the replicas on returned disks that had published rows which an operator has discarded
 * since. The other replicas hold an empty rowset of the same transaction at that version.
 */
final class DiscardedRowsDetector {
  private final MasterContext masterContext;

  /** By txn_id: an id from which on all replicas were allocated after the discard. */
  private final Map<Long, Long> firstLaterReplicaIds = new HashMap<>();

  DiscardedRowsDetector(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  List<Replica> listSuspectReplicas(Tablet tablet, TabletObservation observation) {
    List<NavigableMap<Long, RowsetInfo>> voterIndexes = new ArrayList<>();
    for (Replica voter : tablet.getVoters()) {
      NavigableMap<Long, RowsetInfo> rowsetsByEndVersion = new TreeMap<>();
      streamRowsets(voter, observation)
          .forEach(rowset -> rowsetsByEndVersion.put(rowset.getEndVersion(), rowset));
      voterIndexes.add(rowsetsByEndVersion);
    }
    return tablet.replicas().stream()
        .filter(replica -> replica.state() != ReplicaState.QUARANTINED)
        .filter(
            replica ->
                streamRowsets(replica, observation)
                    .filter(rowset -> rowset.getTxnId() != 0 && rowset.getRowCount() > 0)
                    .anyMatch(rowset -> isSuspect(replica, rowset, voterIndexes)))
        .toList();
  }

  private boolean isSuspect(
      Replica replica, RowsetInfo rowset, List<NavigableMap<Long, RowsetInfo>> voterIndexes) {
    long version = rowset.getEndVersion();
    List<RowsetInfo> voterRowsets =
        voterIndexes.stream()
            .flatMap(index -> Stream.ofNullable(index.ceilingEntry(version)))
            .map(Map.Entry::getValue)
            .filter(other -> other.getStartVersion() <= version)
            .toList();
    List<RowsetInfo> uncompacted =
        voterRowsets.stream().filter(other -> other.getTxnId() == rowset.getTxnId()).toList();
    if (!uncompacted.isEmpty()) {
      return uncompacted.stream().anyMatch(other -> other.getRowCount() == 0)
          && isDiscarded(rowset.getTxnId());
    }
    // The voters have compacted the version. Its rows may have survived in this tablet, but only a
    // new clone is certain to equal them.
    return !voterRowsets.isEmpty()
        && isDiscarded(rowset.getTxnId())
        && replica.id()
            < firstLaterReplicaIds.computeIfAbsent(
                rowset.getTxnId(), _ -> masterContext.getImage().nextId());
  }

  private boolean isDiscarded(long txnId) {
    return masterContext.getTransactionStore().getTransaction(txnId).getLostRowsDiscarded();
  }

  private static Stream<RowsetInfo> streamRowsets(Replica replica, TabletObservation observation) {
    return observation.findInfo(replica).filter(info -> !info.getCorrupt()).stream()
        .flatMap(info -> info.getRowsetsList().stream());
  }
}
