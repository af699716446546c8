package io.yardmaster.ingest.transaction;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Companion;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction has written for the {@link Companions} of its table. It gives up one whose
 * segment cannot take a write, so that an index fails no load. Runs on the event loop.
 */
final class CompanionTracker {
  private final TransactionContext context;
  private final long tableId;
  private final boolean isPrecommit;
  private final Map<Long, Long> companionIdsBySegmentId = new HashMap<>();
  private final SetMultimap<Long, Long> baseIdsBySegmentId = TreeMultimap.create();

  /** The companions that every chunk of rows has maintained; null before the first. */
  private @Nullable Set<Long> maintainedIds;

  CompanionTracker(TransactionContext context, long tableId, boolean isPrecommit) {
    this.context = context;
    this.tableId = tableId;
    this.isPrecommit = isPrecommit;
  }

  /** Returns {@code chunk} without the entries that cannot be written at present. */
  Chunk removeUnwritableSegments(Chunk chunk) {
    // A chunk that has only entries must fail without their segment.
    if (!(chunk instanceof Chunk.Rows rows)
        || rows.indexWrites().segments().isEmpty()
        || rows.batches().isEmpty()) {
      return chunk;
    }
    return new Chunk.Rows(
        rows.sourceBatches(),
        rows.batches(),
        rows.effects(),
        rows.indexWrites().retainSegments(id -> !isPrecommit && context.guard().isWritable(id)));
  }

  /** Call it for each chunk, exactly as it is written. */
  void recordChunk(Chunk chunk) {
    if (!(chunk instanceof Chunk.Rows rows)) {
      return; // A delete predicate only leaves obsolete entries.
    }
    IndexWrites writes = rows.indexWrites();
    writes
        .segments()
        .forEach(
            (segmentId, write) -> {
              companionIdsBySegmentId.put(segmentId, write.companionId());
              baseIdsBySegmentId.putAll(segmentId, write.basePartitionIds());
            });
    maintainedIds =
        maintainedIds == null
            ? writes.maintainedIds()
            : Sets.intersection(maintainedIds, writes.maintainedIds()).immutableCopy();
  }

  /** Returns {@code partitionIds} without the segments that DROP INDEX has purged. */
  Collection<Long> removePurgedSegments(Set<Long> partitionIds) {
    MetadataImage image = context.getImage();
    return Sets.filter(
        partitionIds,
        id -> !companionIdsBySegmentId.containsKey(id) || image.partitions().containsKey(id));
  }

  /** Call it once {@code commit} has its writes. */
  void describeCommit(Commit.Builder commit) {
    Table table = context.getImage().catalog().tables().get(tableId);
    if (table != null && !isPrecommit) {
      for (Companion companion : table.companions()) {
        if (maintainedIds == null || maintainedIds.contains(companion.getId())) {
          commit.addMaintainedCompanionIds(companion.getId());
        }
      }
    }
    for (int index = 0; index < commit.getPartitionsCount(); index++) {
      long partitionId = commit.getPartitions(index).getPartitionId();
      Long companionId = companionIdsBySegmentId.get(partitionId);
      if (companionId != null) {
        commit
            .getPartitionsBuilder(index)
            .setCompanionId(companionId)
            .setDeletesKeys(false)
            .setKeysReadIndex(0)
            .addAllBasePartitionIds(baseIdsBySegmentId.get(partitionId));
      }
    }
  }
}
