package io.yardmaster.metadata;

import com.google.common.collect.Maps;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.Rewrite;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The online rewrites of tables. A job copies a partition, the <i>source</i>, to a hidden one in
 * the new layout, the <i>target</i>. A <i>switch</i> then makes the target its <i>successor</i>.
 * Loads, pre-commits and labels that name the source follow it there. See journal/rewrites.md.
 *
 * @param byTableId the unfinished ones
 * @param successorIds by each of the {@code former_ids} of a partition: that partition's id
 */
public record Rewrites(PSortedMap<Long, Rewrite> byTableId, PSortedMap<Long, Long> successorIds) {
  static final Rewrites EMPTY = new Rewrites(TreePMap.empty(), TreePMap.empty());

  public static boolean isTarget(Partition partition) {
    return partition.definition().getRewriteSourceId() != 0;
  }

  /**
   * Returns whether {@code commit} is a step of a rewrite, which no other write can conflict with.
   */
  public static boolean writesOnlyTargets(Commit commit, MetadataImage image) {
    return commit.getJobUpdatesCount() > 0
        && commit.getPartitionsCount() > 0
        && commit.getPartitionsList().stream()
            .map(write -> image.partitions().get(write.getPartitionId()))
            .allMatch(partition -> partition != null && isTarget(partition));
  }

  /** Returns whether a value of {@code table} may not fit its column after {@code rewrite}. */
  public static boolean convertsValues(Rewrite rewrite, Table table) {
    return rewrite.getDefinition().getColumnsList().stream()
        .anyMatch(
            column ->
                column.getFormerIdsCount() > 0
                    && column.getColumn().getColumnId() >= table.definition().getNextColumnId());
  }

  /** Returns the ids of the regular and the recycled partitions of {@code table}. */
  public static List<Long> listSourceIds(Table table, MetadataImage image) {
    return Stream.concat(
            table.partitions().getEntries().stream().map(PartitionIndex.Entry::id),
            image.catalog().recycleBin().keySet().stream()
                .map(image.partitions()::get)
                .filter(partition -> partition != null && partition.tableId() == table.id())
                .map(Partition::id))
        .toList();
  }

  /** Returns the definition of the target of {@code source}, while it is hidden. */
  public static PartitionDefinition defineTarget(Rewrite rewrite, Partition source) {
    return source.definition().toBuilder()
        .clearStaging()
        .setRewriteSourceId(source.id())
        .setBucketCount(
            rewrite.getBucketCount() == 0
                ? source.layout().getBucketCount()
                : rewrite.getBucketCount())
        .build();
  }

  public Optional<Rewrite> find(long tableId) {
    return Optional.ofNullable(byTableId.get(tableId));
  }

  /** Returns whether {@code job} is that of an unfinished rewrite. */
  public boolean isRunBy(Job job) {
    return find(job.getTableId()).filter(rewrite -> rewrite.getJobId() == job.getId()).isPresent();
  }

  /** Returns whether {@code partitionId} is the source of a target. */
  public boolean hasTarget(long tableId, long partitionId) {
    Rewrite rewrite = byTableId.get(tableId);
    return rewrite != null && rewrite.containsTargetIds(partitionId);
  }

  public boolean hasSuccessor(long partitionId) {
    return !successorIds.isEmpty() && successorIds.containsKey(partitionId);
  }

  /** Returns the id of the partition's successor, or its own if it has none. */
  public long resolveId(long partitionId) {
    return successorIds.isEmpty()
        ? partitionId
        : successorIds.getOrDefault(partitionId, partitionId);
  }

  /** Returns {@code table} with the definition that its targets have. */
  public Table viewTargetTable(Table table) {
    return find(table.id())
        .filter(Rewrite::hasDefinition)
        .map(rewrite -> table.withDefinition(rewrite.getDefinition()))
        .orElse(table);
  }

  public Rewrites withRewrite(long tableId, Rewrite rewrite) {
    return new Rewrites(byTableId.plus(tableId, rewrite), successorIds);
  }

  public Rewrites withoutRewrite(long tableId) {
    return new Rewrites(byTableId.minus(tableId), successorIds);
  }

  /** Makes the partition with {@code partitionId} the successor of its former ids. */
  public Rewrites withSuccessor(long partitionId, PartitionDefinition definition) {
    return new Rewrites(
        byTableId,
        successorIds.plusAll(Maps.toMap(definition.getFormerIdsList(), _ -> partitionId)));
  }

  public Rewrites withoutSuccessor(PartitionDefinition definition) {
    return new Rewrites(byTableId, successorIds.minusAll(definition.getFormerIdsList()));
  }
}
