package io.yardmaster.ingest.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.DeletePredicate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a transaction sends to its tablets in one step. Immutable. */
public sealed interface Chunk {
  Collection<Long> partitionIds();

  WriteEffects effects();

  /** Returns the content of each partition, for change listeners, in parts that fit a peer call. */
  List<WrittenChunk> splitByPartition(long txnId, int firstIndex, WriteSchema schema);

  /** Returns whether the chunk has content for a tablet of one of its partitions. */
  boolean hasContent(long partitionId, int bucket);

  /**
   * A delete predicate, which is its transaction's only chunk.
   *
   * @param tabletsByPartitionId what the tablets store, which removes the same rows as {@code
   *     predicate}
   */
  record Deletion(DeletePredicate predicate, Map<Long, TabletPredicates> tabletsByPartitionId)
      implements Chunk {
    @Override
    public Collection<Long> partitionIds() {
      return tabletsByPartitionId.keySet();
    }

    @Override
    public List<WrittenChunk> splitByPartition(long txnId, int firstIndex, WriteSchema schema) {
      return partitionIds().stream()
          .<WrittenChunk>map(id -> new WrittenChunk.Deletion(txnId, id, predicate))
          .toList();
    }

    @Override
    public WriteEffects effects() {
      return new WriteEffects(Map.of(), /* deletesRows= */ true, tabletsByPartitionId);
    }

    /** Requires {@link #hasContent}. */
    DeletePredicate getTabletPredicate(long partitionId, int bucket) {
      return getTablets(partitionId).predicates().get(bucket);
    }

    @Override
    public boolean hasContent(long partitionId, int bucket) {
      return getTablets(partitionId).hasPredicate(bucket);
    }

    private TabletPredicates getTablets(long partitionId) {
      return requireNonNull(tabletsByPartitionId.get(partitionId));
    }
  }

  /** Encoded rows by partition id and bucket. All replicas of a tablet share one encoding. */
  record Rows(
      Map<Long, PagedBatch> sourceBatches,
      Map<Long, @Nullable EncodedBatch[]> batches,
      WriteEffects effects,
      IndexWrites indexWrites)
      implements Chunk {
    private static final long MAX_WRITTEN_CHUNK_BYTES = 4 << 20;

    /** Creates a chunk that maintains no index. */
    Rows(
        Map<Long, PagedBatch> sourceBatches,
        Map<Long, @Nullable EncodedBatch[]> batches,
        WriteEffects effects) {
      this(sourceBatches, batches, effects, IndexWrites.NONE);
    }

    /**
     * Assigns rows to buckets (W7), on any thread.
     *
     * @param sequenceNumber selects the bucket in a randomly distributed table
     */
    public static Rows encode(
        WriteSchema schema, PartitionedRows rows, MetadataImage image, long sequenceNumber) {
      return encode(schema, rows, image, sequenceNumber, /* sharedEntries= */ null);
    }

    /** With {@code sharedEntries}, the chunk has no entries of its own. */
    public static Rows encode(
        WriteSchema schema,
        PartitionedRows rows,
        MetadataImage image,
        long sequenceNumber,
        @Nullable SharedIndexEntries sharedEntries) {
      schema.requireCurrent(image);
      return new Rows(
          rows.partitions(),
          encodeBuckets(schema, rows, image, sequenceNumber),
          WriteEffects.ofRows(schema, rows, image),
          sharedEntries == null
              ? IndexWrites.ofRows(schema, rows, image)
              : sharedEntries.indexWrites());
    }

    /** Creates a chunk without rows. */
    static Rows ofEntries(IndexWrites indexWrites) {
      return new Rows(Map.of(), Map.of(), WriteEffects.NONE, indexWrites);
    }

    static Map<Long, @Nullable EncodedBatch[]> encodeBuckets(
        WriteSchema schema, PartitionedRows rows, MetadataImage image, long sequenceNumber) {
      List<Integer> keyIndexes = schema.findColumnIndexes(schema.distributionColumnIds());
      Map<Long, @Nullable EncodedBatch[]> batches = new TreeMap<>();
      rows.partitions()
          .forEach(
              (partitionId, pages) -> {
                int bucketCount =
                    PartitionGuard.getLivePartition(image, partitionId).layout().getBucketCount();
                @Nullable EncodedBatch[] encoded;
                if (keyIndexes.isEmpty()) {
                  encoded = new EncodedBatch[bucketCount];
                  encoded[Math.floorMod(sequenceNumber, bucketCount)] =
                      BucketEncoder.encodeBatch(pages);
                } else {
                  encoded = BucketEncoder.encodeBuckets(pages, keyIndexes, bucketCount);
                }
                batches.put(partitionId, encoded);
              });
      return batches;
    }

    Rows withSegmentWrite(long segmentId, IndexWrites.SegmentWrite write) {
      Map<Long, IndexWrites.SegmentWrite> segments = new TreeMap<>(indexWrites.segments());
      segments.put(segmentId, write);
      return new Rows(
          sourceBatches, batches, effects, new IndexWrites(indexWrites.maintainedIds(), segments));
    }

    @Override
    public Collection<Long> partitionIds() {
      return Sets.union(batches.keySet(), indexWrites.segments().keySet());
    }

    @Override
    public List<WrittenChunk> splitByPartition(long txnId, int firstIndex, WriteSchema schema) {
      List<WrittenChunk> chunks = new ArrayList<>(sourceBatches.size());
      sourceBatches.forEach(
          (id, rows) -> {
            for (PagedBatch part : rows.splitAtPages(MAX_WRITTEN_CHUNK_BYTES)) {
              chunks.add(
                  new WrittenChunk.Rows(
                      txnId,
                      id,
                      firstIndex + chunks.size(),
                      schema.columns(),
                      schema.partial(),
                      part.listBatches(),
                      part.getByteCount()));
            }
          });
      return chunks;
    }

    @Override
    public boolean hasContent(long partitionId, int bucket) {
      return findBatch(partitionId, bucket) != null;
    }

    @Nullable EncodedBatch findBatch(long partitionId, int bucket) {
      IndexWrites.SegmentWrite segment = indexWrites.segments().get(partitionId);
      @Nullable EncodedBatch[] encoded =
          segment == null ? batches.get(partitionId) : segment.batches();
      return encoded == null ? null : encoded[bucket];
    }
  }
}
