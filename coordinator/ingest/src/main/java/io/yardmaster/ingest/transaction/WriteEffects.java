package io.yardmaster.ingest.transaction;

import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.HashMap;
import java.util.Map;

/**
 * What replay must know about written rows to check them against other writes. Immutable.
 *
 * @param sumBounds see {@link SumColumn#computeBounds}
 * @param deletesRows whether the write may remove stored rows
 */
public record WriteEffects(Map<Long, Double> sumBounds, boolean deletesRows) {
  static final WriteEffects NONE = new WriteEffects(Map.of(), /* deletesRows= */ false);

  static WriteEffects ofRows(WriteSchema schema, PartitionedRows rows, MetadataImage image) {
    return new WriteEffects(
        SumColumn.computeBounds(schema, rows),
        image
            .catalog()
            .findTable(schema.tableId())
            .filter(table -> DeleteMarker.of(table, schema).isSetInAnyRow(rows))
            .isPresent());
  }

  WriteEffects plus(WriteEffects other) {
    Map<Long, Double> totalBounds = new HashMap<>(sumBounds);
    other.sumBounds.forEach((id, bound) -> totalBounds.merge(id, bound, Double::sum));
    return new WriteEffects(totalBounds, deletesRows || other.deletesRows);
  }

  /** Returns {@code write} with these effects, as far as the feature level allows. */
  PartitionWrite describeWrite(
      PartitionWrite.Builder write, CommitOptions options, MetadataImage image) {
    if (image.supports(Feature.SUM_BOUNDS)) {
      write.setSumBound(sumBounds.getOrDefault(write.getPartitionId(), 0.0));
    }
    if (image.supports(Feature.KEY_DELETION_CONFLICTS)) {
      write.setDeletesKeys(deletesRows).setKeysReadIndex(options.keysReadIndex());
    }
    return write.build();
  }
}
