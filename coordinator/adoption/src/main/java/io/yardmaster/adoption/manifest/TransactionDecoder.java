package io.yardmaster.adoption.manifest;

import static io.yardmaster.adoption.manifest.ManifestFormat.getReferenced;
import static io.yardmaster.statement.support.Errors.checkValid;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.adoption.manifest.ManifestLine.TransactionLine;
import io.yardmaster.adoption.manifest.ManifestLine.VersionEntry;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionWrites;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.JournaledRows;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.ColumnBatch;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Decodes the unfinished transactions of a manifest. */
final class TransactionDecoder {
  private record VersionKey(long partitionId, long version) {}

  private final Map<Long, Partition> partitions;
  private final Map<Long, UnfinishedTransaction> transactions = new HashMap<>();
  private final Map<VersionKey, TransactionLine> committedByVersion = new LinkedHashMap<>();

  /** {@code partitions} is the caller's map by id, which {@link #commitTransactions} updates. */
  TransactionDecoder(Map<Long, Partition> partitions) {
    this.partitions = partitions;
  }

  void addTransaction(TransactionLine line, Table table, Rewrites rewrites) {
    checkValid(!transactions.containsKey(line.txnId()), "txn_id=%d is listed twice", line.txnId());
    checkValid(
        line.partitions().stream().map(VersionEntry::id).distinct().count()
            == line.partitions().size(),
        "txn_id=%d lists a partition twice",
        line.txnId());
    boolean isCommitted = line.precommitTimeoutMillis() <= 0;
    TransactionStatus.Builder status =
        TransactionStatus.newBuilder()
            .setTxnId(line.txnId())
            .setState(isCommitted ? TransactionState.COMMITTED : TransactionState.PRECOMMITTED)
            .setDatabaseId(table.databaseId())
            .setTableId(table.id())
            .addAllOtherTableIds(line.otherTableIds())
            .setFirstLabel(line.label());
    for (VersionEntry entry : line.partitions()) {
      long tableId = getReferenced(partitions, "partition id", entry.id()).tableId();
      checkValid(
          tableId == table.id() || line.otherTableIds().contains(tableId),
          "Partition id=%d is not in table_id=%d",
          entry.id(),
          table.id());
      checkValid(
          isCommitted == (entry.version() != 0),
          "txn_id=%d must have either versions or precommit_timeout_millis",
          line.txnId());
      checkValid(
          !isCommitted
              || committedByVersion.put(new VersionKey(entry.id(), entry.version()), line) == null,
          "Two transactions have version=%d of partition id=%d",
          entry.version(),
          entry.id());
      PartitionWrite write =
          PartitionWrite.newBuilder()
              .setPartitionId(entry.id())
              .addAllBuckets(entry.buckets())
              .setRowCount(entry.rowCount())
              .setTableId(line.otherTableIds().isEmpty() ? 0 : tableId)
              .build();
      checkValid(
          getPartition(entry).acceptsBuckets(write),
          "Invalid buckets=%s: expected ascending buckets of partition id=%d, whose tablets have their own visible_version",
          entry.buckets(),
          entry.id());
      status.addPartitions(write);
    }
    ByteString rows = ByteString.copyFrom(Base64.getDecoder().decode(line.rows()));
    UnfinishedTransaction.Builder transaction = UnfinishedTransaction.newBuilder();
    if (!line.extents().isEmpty()) {
      transaction.setLoggedRows(decodeLoggedRows(line));
    } else if (!rows.isEmpty()) {
      setRowCounts(status, rows, rewrites);
    }
    checkValid(
        isCommitted ? rows.isEmpty() : line.precommitTxnIds().isEmpty(),
        "txn_id=%d may have rows only if it is pre-committed, and precommit_txn_ids only if it is committed",
        line.txnId());
    if (!line.commitLogIds().isEmpty()) {
      setCommitLogIds(line);
    }
    transactions.put(
        line.txnId(),
        transaction
            .setStatus(status)
            .setRows(rows)
            .setDatabaseName(line.databaseName())
            .setTableName(line.tableName())
            .addAllPrecommitTxnIds(line.precommitTxnIds())
            .setPrecommitTimeoutMillis(line.precommitTimeoutMillis())
            .build());
  }

  /** Only a recovery reads them. The logs are not partitions of the manifest. */
  private void setCommitLogIds(TransactionLine line) {
    checkValid(
        !line.partitions().isEmpty(),
        "txn_id=%d has commit_log_ids, but no partitions",
        line.txnId());
    Partition base =
        getPartition(
            Collections.max(line.partitions(), Comparator.comparingLong(VersionEntry::id)));
    partitions.put(base.id(), base.withWrites(base.writes().withCommitLogIds(line.commitLogIds())));
  }

  private static LoggedRows decodeLoggedRows(TransactionLine line) {
    checkValid(
        !line.rows().isEmpty()
            && line.partitions().stream().allMatch(entry -> entry.rowCount() > 0)
            && line.extents().stream().allMatch(extent -> extent.byteCount() > 0),
        "txn_id=%d has extents, so it needs rows, and a positive row_count and byte_count in each entry",
        line.txnId());
    LoggedRows.Builder rows =
        LoggedRows.newBuilder().setStreamId(line.streamId()).setRowBytes(line.rowBytes());
    line.extents()
        .forEach(
            extent ->
                rows.addExtentsBuilder()
                    .setRedoLogTxnId(extent.redoLogTxnId())
                    .setVersion(extent.version())
                    .setByteCount(extent.byteCount()));
    return rows.build();
  }

  private void setRowCounts(TransactionStatus.Builder status, ByteString rows, Rewrites rewrites) {
    Map<Long, ColumnBatch> batches = new TreeMap<>();
    try {
      JournaledRows.parseFrom(rows)
          .getBatchesByPartitionIdMap()
          .forEach((id, batch) -> batches.put(rewrites.resolveId(id), batch));
      batches.keySet().retainAll(partitions.keySet());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("Cannot parse the rows of txn_id=" + status.getTxnId(), e);
    }
    checkValid(
        batches
            .keySet()
            .equals(
                Set.copyOf(
                    Lists.transform(status.getPartitionsList(), PartitionWrite::getPartitionId))),
        "txn_id=%d must list the partitions of its rows, %s",
        status.getTxnId(),
        batches.keySet());
    for (PartitionWrite.Builder write : status.getPartitionsBuilderList()) {
      write.setRowCount(requireNonNull(batches.get(write.getPartitionId())).getRowCount());
    }
  }

  /**
   * Raises the committed versions of the partitions, one transaction at a time. If there is no such
   * order, because of a gap or a cycle, the master could never make the transactions visible.
   */
  PSortedMap<Long, UnfinishedTransaction> commitTransactions() {
    Queue<TransactionLine> candidates = new ArrayDeque<>(committedByVersion.values());
    while (!candidates.isEmpty()) {
      TransactionLine line = candidates.remove();
      List<VersionEntry> versions = line.partitions();
      if (versions.stream()
          .allMatch(entry -> getPartition(entry).committedVersion() + 1 == entry.version())) {
        assignVersions(line.txnId());
        for (VersionEntry entry : versions) {
          committedByVersion.remove(new VersionKey(entry.id(), entry.version()));
          Optional.ofNullable(
                  committedByVersion.get(new VersionKey(entry.id(), entry.version() + 1)))
              .ifPresent(candidates::add);
        }
      }
    }
    checkValid(
        committedByVersion.isEmpty(),
        "The versions of txn_ids=%s do not follow their partitions' visible_version in one order without gaps",
        committedByVersion.values().stream()
            .map(TransactionLine::txnId)
            .distinct()
            .limit(10)
            .toList());
    return TreePMap.from(transactions);
  }

  private void assignVersions(long txnId) {
    UnfinishedTransaction.Builder transaction = requireNonNull(transactions.get(txnId)).toBuilder();
    List<PartitionWrite> writes = transaction.getStatus().getPartitionsList();
    transaction.getStatusBuilder().clearPartitions();
    for (PartitionWrite write : writes) {
      Partition committed =
          requireNonNull(partitions.get(write.getPartitionId())).withNextVersionCommitted(write);
      partitions.put(committed.id(), committed);
      transaction
          .getStatusBuilder()
          .addPartitions(PartitionWrites.assignVersions(write, committed));
    }
    transactions.put(txnId, transaction.build());
  }

  private Partition getPartition(VersionEntry entry) {
    return requireNonNull(partitions.get(entry.id()));
  }
}
