package io.yardmaster.simulator.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.IndexFormat;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that an index has an entry for each committed row of the partitions for which the catalog
 * calls it complete. It knows only the requests to the nodes, and that a BIGINT is its own hash.
 * The segments of {@link CommitLogs} must name exactly the pre-commits of their transactions.
 */
final class IndexChecker {
  private record Entry(long value, long basePartitionId) {}

  private record Write(long tabletId, List<Column> columns, ColumnBatch batch) {}

  private final Scheduler scheduler;
  private final SetMultimap<Long, Write> writesByTxnId = LinkedHashMultimap.create();
  private final ListMultimap<Long, Write> writesByPartitionId = ArrayListMultimap.create();
  private final SetMultimap<Long, Entry> entriesBySegmentId = HashMultimap.create();

  IndexChecker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordRequest(WriteRowsRequest request) {
    for (WriteItem item : request.getItemsList()) {
      if (item.hasBatch()) {
        writesByTxnId.put(
            request.getTxnId(),
            new Write(item.getTabletId(), request.getColumnsList(), item.getBatch()));
      }
    }
  }

  /** Call it once for each transaction that commits, with the image after it. */
  void checkCommit(TransactionStatus transaction, MetadataImage image) {
    ListMultimap<Long, Write> added = ArrayListMultimap.create();
    Set<Long> loggedTxnIds = new HashSet<>();
    for (PartitionWrite partitionWrite : transaction.getPartitionsList()) {
      Partition partition = image.getPartition(partitionWrite.getPartitionId());
      for (Write write : writesByTxnId.get(transaction.getTxnId())) {
        if (partition.layout().findBucket(write.tabletId()) < 0) {
          continue;
        }
        if (CommitLogs.isCommitLog(partition)) {
          scheduler.incrementCounter("commit log: entries committed");
          Arrays.stream(readColumn(write, /* columnId= */ 0)).forEach(loggedTxnIds::add);
        } else if (Companions.isSegment(partition)) {
          scheduler.incrementCounter("index: entries committed");
          long[] values = readColumn(write, IndexFormat.HASH_COLUMN);
          long[] partitionIds = readColumn(write, IndexFormat.PARTITION_COLUMN);
          for (int row = 0; row < values.length; row++) {
            entriesBySegmentId.put(partition.id(), new Entry(values[row], partitionIds[row]));
          }
        } else {
          added.put(partition.id(), write);
        }
      }
    }
    if (transaction.getPartitionsList().stream().allMatch(Companions::isSegmentWrite)
        && transaction.getPartitionsCount() > 0) {
      scheduler.incrementCounter("index: shared entries");
    }
    writesByPartitionId.putAll(added);
    checkWrites(added, image);
    checkCommitLog(transaction, loggedTxnIds, image);
  }

  void checkCatalog(MetadataImage before, MetadataImage after) {
    if (!before.catalog().equals(after.catalog())) {
      checkWrites(writesByPartitionId, after);
      Set<Long> listedIds =
          after.catalog().tables().values().stream()
              .flatMap(table -> table.companions().stream())
              .flatMap(companion -> companion.getSegmentsList().stream())
              .map(Companion.Segment::getPartitionId)
              .collect(Collectors.toSet());
      Set<Long> segmentIds =
          Maps.filterValues(
                  after.partitions(),
                  partition ->
                      Companions.isSegment(partition) && !CommitLogs.isCommitLog(partition))
              .keySet();
      scheduler.checkRule(
          listedIds.equals(segmentIds),
          Rule.INDEX,
          "The catalog lists segments=%s, expected %s",
          listedIds,
          segmentIds);
    }
  }

  /** A group that began before the feature level was raised has no entries. */
  private void checkCommitLog(
      TransactionStatus transaction, Set<Long> loggedTxnIds, MetadataImage image) {
    UnfinishedTransaction shared = image.unfinishedTransactions().get(transaction.getTxnId());
    Set<Long> expectedIds = shared == null ? Set.of() : Set.copyOf(shared.getPrecommitTxnIdsList());
    scheduler.checkRule(
        loggedTxnIds.isEmpty() || loggedTxnIds.equals(expectedIds),
        Rule.S4,
        "txnId=%d logged the pre-commits %s, expected %s",
        transaction.getTxnId(),
        loggedTxnIds,
        expectedIds);
  }

  private void checkWrites(ListMultimap<Long, Write> writes, MetadataImage image) {
    for (long partitionId : Sets.intersection(writes.keySet(), image.partitions().keySet())) {
      for (Companion index : image.getTableOf(image.getPartition(partitionId)).companions()) {
        if (index.containsMissedVersions(partitionId)) {
          scheduler.incrementCounter("index: incomplete partition");
        } else {
          writes.get(partitionId).forEach(write -> checkEntries(index, partitionId, write));
        }
      }
    }
  }

  private void checkEntries(Companion index, long partitionId, Write write) {
    List<Long> segmentIds =
        index.getSegmentsList().stream()
            .filter(segment -> segment.getBasePartitionIdsList().contains(partitionId))
            .map(Companion.Segment::getPartitionId)
            .toList();
    for (long value : readColumn(write, index.getIndexedColumnId())) {
      Entry entry = new Entry(value, partitionId);
      scheduler.checkRule(
          segmentIds.stream().anyMatch(id -> entriesBySegmentId.containsEntry(id, entry)),
          Rule.INDEX,
          "%s lacks %s",
          index,
          entry);
    }
  }

  private static long[] readColumn(Write write, int columnId) {
    Batch rows =
        BatchCodec.decode(write.batch(), Lists.transform(write.columns(), Column::getType));
    int index = Lists.transform(write.columns(), Column::getColumnId).indexOf(columnId);
    return Arrays.copyOf(rows.getColumn(index).getSlots(), rows.getRowCount());
  }
}
