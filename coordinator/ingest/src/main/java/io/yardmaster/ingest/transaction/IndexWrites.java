package io.yardmaster.ingest.transaction;

import com.google.common.collect.Lists;
import io.yardmaster.cluster.IndexEntries;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.IndexFormat;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.protocol.ColumnBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Chunk} adds to the indexes of its table. Immutable.
 *
 * @param maintainedIds the companions that get all entries of the chunk's rows, which may be none
 * @param segments by partition id
 */
public record IndexWrites(Set<Long> maintainedIds, Map<Long, SegmentWrite> segments) {
  static final IndexWrites NONE = new IndexWrites(Set.of(), Map.of());

  /** Encoded entries by bucket, for the rows in {@code basePartitionIds}. */
  record SegmentWrite(
      long companionId, Set<Long> basePartitionIds, @Nullable ColumnBatch[] batches) {}

  /** Derives the entries of {@code rows} for each index that their table has in {@code image}. */
  static IndexWrites ofRows(WriteSchema schema, PartitionedRows rows, MetadataImage image) {
    Table table = image.catalog().tables().get(schema.tableId());
    if (table == null || table.companions().isEmpty()) {
      return NONE;
    }
    return new IndexWrites(
        Set.copyOf(Lists.transform(table.companions(), Companion::getId)),
        encodeSegments(table, table.companions(), schema, rows, image));
  }

  /** Returns the ids of the segments that a write with {@code schema} may add a version to. */
  public static List<Long> listSegmentIds(WriteSchema schema, MetadataImage image) {
    Table table = image.catalog().tables().get(schema.tableId());
    return table == null
        ? List.of()
        : table.companions().stream()
            .filter(index -> findValueIndex(schema, index) >= 0)
            .map(index -> Companions.getWritableSegmentId(index, image))
            .toList();
  }

  /** {@code schema} starts with the key columns of {@code table} (R5). */
  static Map<Long, SegmentWrite> encodeSegments(
      Table table,
      List<Companion> indexes,
      WriteSchema schema,
      PartitionedRows rows,
      MetadataImage image) {
    WriteSchema entrySchema = WriteSchema.ofAllColumns(IndexFormat.createTable(table));
    List<Integer> keyIndexes =
        IntStream.range(0, table.definition().getKeyColumnCount()).boxed().toList();
    Map<Long, SegmentWrite> segments = new TreeMap<>();
    for (Companion index : indexes) {
      int valueIndex = findValueIndex(schema, index);
      if (valueIndex < 0) {
        continue; // The rows keep their stored values, or get the default.
      }
      IndexEntries entries = new IndexEntries(schema.columns().get(valueIndex));
      Partition segment = image.getPartition(Companions.getWritableSegmentId(index, image));
      RowBuffer buffer = new RowBuffer(entrySchema);
      Set<Long> basePartitionIds = new TreeSet<>();
      rows.forEachPage(
          (partitionId, page) -> {
            Batch batch =
                entries.createEntries(
                    partitionId,
                    page.rows().getColumn(valueIndex),
                    page.rows().selectColumns(keyIndexes));
            if (batch.getRowCount() > 0) {
              basePartitionIds.add(partitionId);
              buffer.appendRows(segment.id(), batch);
            }
          });
      PagedBatch pages = buffer.takeRows().partitions().get(segment.id());
      if (pages != null) {
        segments.put(
            segment.id(),
            new SegmentWrite(
                index.getId(),
                basePartitionIds,
                BucketEncoder.encodeBuckets(
                    pages, List.of(IndexFormat.HASH_COLUMN), segment.layout().getBucketCount())));
      }
    }
    return segments;
  }

  /** Gives up maintaining the companions whose segments fail {@code isRetained}. */
  IndexWrites retainSegments(LongPredicate isRetained) {
    Set<Long> retainedIds = new HashSet<>(maintainedIds);
    Map<Long, SegmentWrite> retained = new TreeMap<>();
    segments.forEach(
        (segmentId, write) -> {
          if (isRetained.test(segmentId)) {
            retained.put(segmentId, write);
          } else {
            retainedIds.remove(write.companionId());
          }
        });
    return new IndexWrites(retainedIds, retained);
  }

  private static int findValueIndex(WriteSchema schema, Companion index) {
    return schema.findColumnIndexes(List.of(index.getIndexedColumnId())).getFirst();
  }
}
