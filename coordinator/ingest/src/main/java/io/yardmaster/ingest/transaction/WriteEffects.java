package io.yardmaster.ingest.transaction;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.HashMap;
import java.util.Map;

/**
 * What replay must know about written rows to check them against other writes. Immutable.
 *
 * @param sumBounds see {@link SumColumn#computeBounds}
 * @param deletesRows whether the write may remove stored rows
 * @param predicates the delete predicates, by partition id
 */
public record WriteEffects(
    Map<Long, Double> sumBounds, boolean deletesRows, Map<Long, TabletPredicates> predicates) {
  public static final WriteEffects NONE =
      new WriteEffects(Map.of(), /* deletesRows= */ false, Map.of());

  public static WriteEffects ofRows(WriteSchema schema, PartitionedRows rows, MetadataImage image) {
    return new WriteEffects(
        SumColumn.computeBounds(schema, rows),
        image
            .catalog()
            .findTable(schema.tableId())
            .filter(table -> DeleteMarker.of(table, schema).isSetInAnyRow(rows))
            .isPresent(),
        Map.of());
  }

  public WriteEffects plus(WriteEffects other) {
    Map<Long, Double> totalBounds = new HashMap<>(sumBounds);
    other.sumBounds.forEach((id, bound) -> totalBounds.merge(id, bound, Double::sum));
    // A deletion is its transaction's only chunk.
    return new WriteEffects(
        totalBounds,
        deletesRows || other.deletesRows,
        predicates.isEmpty() ? other.predicates : predicates);
  }

  /** Returns {@code write} with these effects. */
  public PartitionWrite describeWrite(PartitionWrite.Builder write, CommitOptions options) {
    write
        .setSumBound(sumBounds.getOrDefault(write.getPartitionId(), 0.0))
        .setDeletesKeys(deletesRows)
        .setKeysReadIndex(options.keysReadIndex());
    TabletPredicates tablets = predicates.get(write.getPartitionId());
    if (tablets != null) {
      write.addAllPredicateHeapBytes(tablets.estimateHeapBytes());
    }
    return write.build();
  }
}
