package io.yardmaster.ingest.transaction;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.ResolvedName;
import io.yardmaster.metadata.proto.StagedReplicas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Lets the loads of several tables, its <i>parts</i>, write under one txn_id, and journals their
 * commits as one record once the last has arrived. Thread-safe.
 */
public final class JointCommit implements CommitSink {
  private final TransactionContext context;
  private final long txnId;
  private final int partCount;
  private final List<LoadLabel> labels;
  private final List<ResolvedName> names;
  private final List<Commit> parts = new ArrayList<>();
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private final Map<Long, CompletableFuture<Void>> drainsByTableId = new ConcurrentHashMap<>();
  private boolean isProposed;

  /** {@code labels} replace those of the parts. Each lists the partitions of its rows. */
  public JointCommit(
      TransactionContext context,
      long txnId,
      int partCount,
      List<LoadLabel> labels,
      List<ResolvedName> names) {
    this.context = context;
    this.txnId = txnId;
    this.partCount = partCount;
    this.labels = labels;
    this.names = names;
  }

  @Override
  public CompletableFuture<Long> allocateTxnId() {
    return CompletableFuture.completedFuture(txnId);
  }

  @Override
  public synchronized CompletableFuture<Outcome> commit(Commit part, Duration timeout) {
    parts.add(part);
    if (parts.size() == partCount && !outcome.isDone()) {
      Commit commit = mergeParts(context.getImage());
      isProposed = true;
      LoadTransaction.proposeCommit(context, commit, context.loop().nanoTime() + timeout.toNanos())
          .whenComplete(
              (result, failure) -> {
                if (failure == null) {
                  outcome.complete(result);
                } else {
                  outcome.completeExceptionally(failure);
                }
              });
    }
    return outcome.copy();
  }

  @Override
  public void recordDrain(long tableId) {
    awaitDrain(tableId).complete(null);
  }

  /** Completes if the part of {@code tableId} holds no more rows before the outcome is known. */
  public CompletableFuture<Void> awaitDrain(long tableId) {
    return drainsByTableId.computeIfAbsent(tableId, _ -> new CompletableFuture<>());
  }

  /** Fails the waiting and later parts, unless the record has been proposed. */
  public synchronized void abort(Throwable cause) {
    if (!isProposed) {
      outcome.completeExceptionally(cause);
    }
  }

  /** Fails with the cause of an {@link #abort}, or with {@code OUTCOME_UNKNOWN}. */
  public CompletableFuture<Outcome> getOutcome() {
    return outcome.copy();
  }

  private Commit mergeParts(MetadataImage image) {
    parts.sort(comparingLong(Commit::getTableId));
    Commit.Builder commit =
        Commit.newBuilder()
            .setTxnId(txnId)
            .setTableId(parts.getFirst().getTableId())
            .addAllOtherTableIds(Lists.transform(parts.subList(1, partCount), Commit::getTableId))
            .addAllResolvedNames(names)
            .addAllLabels(labels)
            .setStaged(mergeEvidence(parts, image));
    for (Commit part : parts) {
      commit
          .addAllPartitions(part.getPartitionsList())
          .addAllUnmarkedColumns(part.getUnmarkedColumnsList())
          .addAllReadVersions(part.getReadVersionsList())
          .addAllMaintainedCompanionIds(part.getMaintainedCompanionIdsList())
          .setStoredSumBound(Math.max(commit.getStoredSumBound(), part.getStoredSumBound()));
      // Without the hashes of deleted keys, the master assumes that any key may be deleted.
      part.getLabels(0)
          .getKeys()
          .getEnlargedRowsList()
          .forEach(row -> commit.getLabelsBuilder(0).getKeysBuilder().addEnlargedRows(row));
    }
    Set<Long> writtenIds =
        commit.getPartitionsList().stream()
            .map(PartitionWrite::getPartitionId)
            .collect(Collectors.toSet());
    for (LoadLabel.Builder label : commit.getLabelsBuilderList()) {
      // After a TRUNCATE, the rows can go to other partitions than the label expected.
      if (labels.size() == 1 || !writtenIds.containsAll(label.getPartitionIdsList())) {
        label.clearPartitionIds();
      }
    }
    return commit.build();
  }

  /**
   * A node that is listed for one part would count for all of them, so this excludes each replica
   * on a listed node that its own part does not show as staged.
   */
  private static StagedReplicas mergeEvidence(List<Commit> parts, MetadataImage image) {
    SortedSet<Long> nodeIds = new TreeSet<>();
    record Replica(long id, long nodeId) {}
    List<Replica> unstagedReplicas = new ArrayList<>();
    for (Commit part : parts) {
      StagedAcknowledgments staged = new StagedAcknowledgments(part.getStaged(), image.nodes());
      for (PartitionWrite write : part.getPartitionsList()) {
        Partition partition = image.partitions().get(write.getPartitionId());
        if (partition == null) {
          continue;
        }
        TabletLayout layout = partition.layout();
        for (int bucket : partition.listWrittenBuckets(write)) {
          for (int slot = layout.getFirstReplicaIndex(bucket);
              slot < layout.getEndSlot(bucket);
              slot++) {
            if (staged.isStaged(layout, slot)) {
              nodeIds.add(layout.getNodeId(slot));
            } else {
              unstagedReplicas.add(new Replica(layout.getReplicaId(slot), layout.getNodeId(slot)));
            }
          }
        }
      }
    }
    StagedReplicas.Builder evidence = StagedReplicas.newBuilder().setReplicaIdLimit(image.nextId());
    for (long nodeId : nodeIds) {
      evidence
          .addNodeIds(nodeId)
          .addIncarnationHashes(
              StagedAcknowledgments.hashIncarnation(image.getNode(nodeId).getIncarnationId()));
    }
    unstagedReplicas.stream()
        .filter(replica -> nodeIds.contains(replica.nodeId()))
        .forEach(replica -> evidence.addExcludedReplicaIds(replica.id()));
    return evidence.build();
  }
}
