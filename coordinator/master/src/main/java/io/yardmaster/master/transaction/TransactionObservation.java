package io.yardmaster.master.transaction;

import com.google.common.collect.ListMultimap;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.ReplicaInfo;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The replies to {@code GetReplicas} for the tablets of unfinished transactions.
 *
 * @param image the image before the calls were sent
 * @param unobservedNodeIds the nodes whose replicas are unknown
 */
record TransactionObservation(
    MetadataImage image, Map<Long, ObservedReplica> replicasById, Set<Long> unobservedNodeIds) {
  record ObservedReplica(ReplicaInfo info, LongSet stagedTxnIds) {
    ObservedReplica(ReplicaInfo info) {
      this(info, new LongOpenHashSet(info.getStagedTxnIdsList()));
    }
  }

  /**
   * How many of a tablet's writable replicas hold a transaction, lack it, or were not observed.
   *
   * @param hasVisibleVersion whether an observed or a new replica has the tablet's visible version
   */
  record TabletCopies(
      Partition partition,
      int bucket,
      int copyCount,
      int missingCount,
      List<Long> unobservedNodeIds,
      boolean hasVisibleVersion) {
    long tabletId() {
      return partition.layout().getTabletId(bucket);
    }

    /** Returns whether the copies would be a minority even if every unobserved node had one. */
    boolean lacksMajority() {
      return copyCount + unobservedNodeIds.size() < partition.layout().getMajority(bucket);
    }
  }

  /** Counts lazily, for each written tablet whose partition has not been purged. */
  Stream<TabletCopies> countCopies(TransactionStatus transaction) {
    return transaction.getPartitionsList().stream()
        .filter(write -> image.partitions().containsKey(write.getPartitionId()))
        .flatMap(
            write -> {
              Partition partition = image.getPartition(write.getPartitionId());
              UnfinishedWrite unfinished = new UnfinishedWrite(transaction, write);
              return IntStream.of(partition.listWrittenBuckets(write))
                  .mapToObj(bucket -> countTabletCopies(unfinished, partition, bucket));
            });
  }

  Optional<TabletCopies> findTabletWithoutCopy(TransactionStatus transaction) {
    return countCopies(transaction).filter(tablet -> tablet.copyCount() == 0).findFirst();
  }

  /** Describes pre-committed rows in {@code tablets} that no observed replica holds, if any. */
  Optional<String> findPrecommitWithoutCopy(List<TabletCopies> tablets) {
    ListMultimap<Long, UnfinishedWrite> writes = UnfinishedWrite.indexByPartition(image);
    for (TabletCopies tablet : tablets) {
      for (UnfinishedWrite write : writes.get(tablet.partition().id())) {
        if (write.isPrecommitted()
            && write.includesBucket(tablet.bucket())
            && countTabletCopies(write, tablet.partition(), tablet.bucket()).copyCount() == 0) {
          return Optional.of(describeRows(write.transaction(), tablet));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether the redo log of {@code txnId} was observed, or is on a node that may return.
   */
  boolean mayHaveRedoLog(long txnId, Set<Long> expiredNodeIds) {
    return PrecommitRedoLogs.findRedoLog(image, txnId).stream()
        .flatMap(redoLog -> redoLog.layout().getTablet(0).replicas().stream())
        .filter(replica -> replica.state() != ReplicaState.QUARANTINED)
        .anyMatch(
            replica -> {
              ObservedReplica observed = replicasById.get(replica.id());
              return observed == null
                  ? unobservedNodeIds.contains(replica.nodeId())
                      && !expiredNodeIds.contains(replica.nodeId())
                  : !observed.info().getCorrupt()
                      && observed.info().getContiguousVersion() >= PrecommitRedoLogs.VERSION;
            });
  }

  String describeRows(TransactionStatus transaction, TabletCopies tablet) {
    return "the rows of txnId=%d (label=%s) for tabletId=%d in partition '%s' of table '%s'"
        .formatted(
            transaction.getTxnId(),
            transaction.getFirstLabel(),
            tablet.tabletId(),
            tablet.partition().definition().getName(),
            image.getTableOf(tablet.partition()).name());
  }

  private TabletCopies countTabletCopies(UnfinishedWrite write, Partition partition, int bucket) {
    TabletLayout layout = partition.layout();
    int copyCount = 0;
    int missingCount = 0;
    List<Long> unobservedIds = new ArrayList<>();
    long highestVersion = Partition.INITIAL_VERSION;
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      if (!layout.isWritable(slot)) {
        continue;
      }
      ObservedReplica replica = replicasById.get(layout.getReplicaId(slot));
      if (replica != null && !replica.info().getCorrupt()) {
        highestVersion = Math.max(highestVersion, replica.info().getContiguousVersion());
      }
      if (unobservedNodeIds.contains(layout.getNodeId(slot))) {
        unobservedIds.add(layout.getNodeId(slot));
      } else if (replica == null
          || write.isMissingFrom(bucket, replica.info(), replica.stagedTxnIds())) {
        missingCount++;
      } else {
        copyCount++;
      }
    }
    return new TabletCopies(
        partition,
        bucket,
        copyCount,
        missingCount,
        unobservedIds,
        highestVersion >= partition.getVisibleTabletVersion(bucket));
  }
}
