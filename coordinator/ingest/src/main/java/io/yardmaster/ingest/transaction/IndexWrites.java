package io.yardmaster.ingest.transaction;

import io.yardmaster.cluster.IndexEntries;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.IndexFormat;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.protocol.DataType;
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
  /** Many indexes on long keys could exhaust the heap. A job builds those beyond this ratio. */
  private static final int MAX_ENTRY_BYTES_PER_ROW_BYTE = 3;

  private static final long MIN_COUNTED_ROW_BYTES = 256 << 10;

  static final IndexWrites NONE = new IndexWrites(Set.of(), Map.of());

  /** Encoded entries by bucket, for the rows in {@code basePartitionIds}. */
  record SegmentWrite(
      long companionId, Set<Long> basePartitionIds, @Nullable EncodedBatch[] batches) {
    long countBytes() {
      long byteCount = 0;
      for (EncodedBatch batch : batches) {
        byteCount += batch == null ? 0 : batch.bytes().size();
      }
      return byteCount;
    }
  }

  /** Derives the entries of {@code rows} for each index that their table has in {@code image}. */
  static IndexWrites ofRows(WriteSchema schema, PartitionedRows rows, MetadataImage image) {
    Table table = image.catalog().tables().get(schema.tableId());
    if (table == null || table.companions().isEmpty()) {
      return NONE;
    }
    Set<Long> maintainedIds = new HashSet<>();
    Map<Long, SegmentWrite> segments = new TreeMap<>();
    long remainingBytes = computeByteLimit(rows.byteCount());
    for (Companion index : table.companions()) {
      if (remainingBytes > 0
          && !schema.hasEarlierGeneration(
              table.getColumn(index.getIndexedColumnId()).getColumn())) {
        Map<Long, SegmentWrite> added = encodeSegment(table, index, schema, rows, image);
        remainingBytes -= added.values().stream().mapToLong(SegmentWrite::countBytes).sum();
        segments.putAll(added);
        maintainedIds.add(index.getId());
      }
    }
    return new IndexWrites(maintainedIds, segments);
  }

  /**
   * Returns an upper bound on the memory for the entries of {@code rowBytes} of rows: the encoded
   * ones of all indexes, and those of one index before their encoding.
   */
  public static long estimateBytes(WriteSchema schema, MetadataImage image, long rowBytes) {
    Table table = image.catalog().tables().get(schema.tableId());
    if (table == null || table.companions().isEmpty()) {
      return 0;
    }
    long indexCount =
        table.companions().stream().filter(index -> findValueIndex(schema, index) >= 0).count();
    List<DataType> types = schema.getTypes();
    List<DataType> keyTypes = types.subList(0, table.definition().getKeyColumnCount());
    double entryToRowRatio =
        (double) (IndexFormat.FIRST_KEY_COLUMN * Long.BYTES + sumFixedBytes(keyTypes))
            / sumFixedBytes(types);
    if (keyTypes.stream().anyMatch(Types::isString)) {
      entryToRowRatio = Math.max(1, entryToRowRatio); // The key can be nearly all of a row.
    }
    long bytesPerIndex = (long) (entryToRowRatio * rowBytes);
    return indexCount == 0
        ? 0
        : bytesPerIndex
            + Math.min(indexCount * bytesPerIndex, computeByteLimit(rowBytes) + bytesPerIndex);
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

  /**
   * Returns the write to one segment, or none if the rows have no entries. {@code schema} starts
   * with the key columns of {@code table} (R5).
   */
  static Map<Long, SegmentWrite> encodeSegment(
      Table table, Companion index, WriteSchema schema, PartitionedRows rows, MetadataImage image) {
    int valueIndex = findValueIndex(schema, index);
    if (valueIndex < 0) {
      return Map.of(); // The rows keep their stored values, or get the default.
    }
    List<Integer> keyIndexes =
        IntStream.range(0, table.definition().getKeyColumnCount()).boxed().toList();
    IndexEntries entries = new IndexEntries(schema.columns().get(valueIndex));
    Partition segment = image.getPartition(Companions.getWritableSegmentId(index, image));
    RowBuffer buffer = new RowBuffer(WriteSchema.ofAllColumns(IndexFormat.createTable(table)));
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
    return pages == null
        ? Map.of()
        : Map.of(
            segment.id(),
            new SegmentWrite(
                index.getId(),
                basePartitionIds,
                BucketEncoder.encodeBuckets(
                    pages, List.of(IndexFormat.HASH_COLUMN), segment.layout().getBucketCount())));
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

  /** No further index is maintained once the entries have this size. */
  private static long computeByteLimit(long rowBytes) {
    return MAX_ENTRY_BYTES_PER_ROW_BYTE * Math.max(rowBytes, MIN_COUNTED_ROW_BYTES);
  }

  private static long sumFixedBytes(List<DataType> types) {
    return types.stream().mapToLong(RowBuffer::getFixedBytes).sum();
  }

  private static int findValueIndex(WriteSchema schema, Companion index) {
    return schema.findColumnIndexes(List.of(index.getIndexedColumnId())).getFirst();
  }
}
