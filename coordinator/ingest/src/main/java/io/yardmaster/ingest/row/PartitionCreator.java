package io.yardmaster.ingest.row;

import com.google.common.math.LongMath;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Creates automatic partitions. A definition depends only on the key, so loads that race ask for
 * the same partition, and replay creates it once. Thread-safe.
 *
 * <p>The partitions of a failed load stay, because other loads may be writing to them. A load that
 * would exceed a limit drops unused partitions instead, oldest first (journal/catalog-limits.md).
 */
public record PartitionCreator(ClusterContext cluster) {
  /**
   * Blocks, and returns the table's partitions afterwards.
   *
   * @param usedPartitionIds the existing partitions for which the load has rows
   */
  PartitionIndex createPartitions(
      long tableId, Collection<PartitionKey> keys, LongSet usedPartitionIds) {
    Table table = getImage().catalog().getTable(tableId);
    AutomaticPartitioning partitioning = new AutomaticPartitioning(table);
    LongSet retainedIds = new LongOpenHashSet(usedPartitionIds);
    Set<PartitionDefinition> generated = new LinkedHashSet<>();
    for (PartitionKey key : keys) {
      table
          .partitions()
          .findByKey(key)
          .ifPresentOrElse(
              entry -> retainedIds.add(entry.id()),
              () -> partitioning.definePartition(key).ifPresent(generated::add));
    }
    List<PartitionDefinition> missing = table.partitions().findMissing(List.copyOf(generated));
    if (missing.isEmpty()) {
      return table.partitions();
    }
    enforcePartitionLimit(table, missing.size(), retainedIds);
    addPartitions(tableId, missing, retainedIds);
    PartitionIndex partitions = getImage().catalog().getTable(tableId).partitions();
    // Their rows would count as invalid, and max_filter_ratio could discard them.
    if (keys.stream()
        .anyMatch(
            key ->
                partitions.findByKey(key).isEmpty()
                    && partitioning.definePartition(key).isPresent())) {
      throw new YardmasterException(
          ErrorCode.TRANSACTION_ABORTED,
          "An automatic partition of table '%s' was dropped during the load"
              .formatted(table.name()));
    }
    return partitions;
  }

  /** Blocks, and returns the table's partitions with all acknowledged DDL. */
  PartitionIndex fetchPartitions(long tableId) {
    return Futures.await(cluster.metadata().awaitReadBarrier())
        .catalog()
        .findTable(tableId)
        .map(Table::partitions)
        .orElse(PartitionIndex.EMPTY);
  }

  private void enforcePartitionLimit(Table table, int addedCount, LongSet retainedIds) {
    int maxPartitionCount = cluster.settings().get(IngestSettings.MAX_AUTOMATIC_PARTITIONS);
    int excessCount = table.partitions().size() + addedCount - maxPartitionCount;
    if (excessCount <= 0) {
      return;
    }
    List<Long> unusedIds = findUnusedPartitionIds(List.of(table.id()), retainedIds, excessCount);
    if (unusedIds.size() < excessCount) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The load needs %d new partitions beside the %d of table '%s', which exceeds max_automatic_partitions=%d"
              .formatted(addedCount, table.partitions().size(), table.name(), maxPartitionCount));
    }
    dropUnusedPartitions(unusedIds);
  }

  /** The limits of the master are those of the cluster, so any table's unused partitions count. */
  private void addPartitions(
      long tableId, List<PartitionDefinition> definitions, LongSet retainedIds) {
    Command.AddPartitions.Builder addition =
        Command.AddPartitions.newBuilder()
            .setTableId(tableId)
            .addAllPartitions(definitions)
            .setSkipExisting(true);
    for (long dropCount = definitions.size();
        ;
        dropCount = LongMath.saturatedMultiply(dropCount, 2)) {
      try {
        executeCommand(Command.newBuilder().setAddPartitions(addition));
        return;
      } catch (YardmasterException e) {
        List<Long> unusedIds =
            e.getCode() == ErrorCode.LIMIT_EXCEEDED
                ? findUnusedPartitionIds(
                    getImage().catalog().tables().keySet(), retainedIds, dropCount)
                : List.of();
        if (unusedIds.isEmpty()) {
          throw e;
        }
        dropUnusedPartitions(unusedIds);
      }
    }
  }

  /** Returns the oldest partitions whose removal loses neither rows nor a user's definition. */
  private List<Long> findUnusedPartitionIds(
      Collection<Long> tableIds, LongSet retainedIds, long maxCount) {
    MetadataImage image = getImage();

    Predicate<Partition> isUnused = image.createUnusedPartitionFilter();
    return tableIds.stream()
        .flatMap(tableId -> image.catalog().findTable(tableId).stream())
        .filter(table -> table.definition().getPartitioning().getAutomatic())
        .flatMap(
            table ->
                table.partitions().getEntries().stream()
                    .filter(entry -> !retainedIds.contains(entry.id()))
                    .map(entry -> image.getPartition(entry.id()))
                    .filter(isUnused.and(new AutomaticPartitioning(table)::isReproducible)))
        .map(Partition::id)
        .sorted()
        .limit(maxCount)
        .toList();
  }

  private void dropUnusedPartitions(List<Long> partitionIds) {
    executeCommand(
        Command.newBuilder()
            .setDropUnusedPartitions(
                Command.DropUnusedPartitions.newBuilder().addAllPartitionIds(partitionIds)));
  }

  private void executeCommand(Command.Builder command) {
    try {
      Futures.await(cluster.master().execute(command.build()));
    } catch (YardmasterException e) {
      // Whatever became of the partitions, the load itself has certainly failed.
      throw new YardmasterException(
          e.getCode() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : e.getCode(),
          "Cannot create automatic partitions: " + e.getMessage(),
          e);
    }
  }

  private MetadataImage getImage() {
    return cluster.metadata().getImage();
  }
}
