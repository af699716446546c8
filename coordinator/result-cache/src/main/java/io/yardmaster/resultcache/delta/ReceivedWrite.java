package io.yardmaster.resultcache.delta;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.replay.VersionChange;
import io.yardmaster.protocol.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one transaction and partition that have arrived, by ascending index.
 *
 * @param omittedColumnIds the written columns that every chunk lacks
 */
record ReceivedWrite(
    List<WrittenChunk> chunks, long retainedBytes, ImmutableSet<Integer> omittedColumnIds) {
  static final ReceivedWrite EMPTY = new ReceivedWrite(List.of(), 0, ImmutableSet.of());

  /** A parsed message's objects, relative to its encoding. */
  private static final int PARSED_SIZE_FACTOR = 16;

  private static long getRetainedBytes(WrittenChunk chunk) {
    return switch (chunk) {
      case WrittenChunk.Rows rows -> ColumnRows.estimateBytes(rows.retainedBytes(), rows.columns());
      case WrittenChunk.Deletion deletion ->
          (long) PARSED_SIZE_FACTOR * deletion.predicate().getSerializedSize();
    };
  }

  static ReceivedWrite ofChunk(WrittenChunk chunk, ImmutableSet<Integer> omittedColumnIds) {
    return ofChunks(List.of(chunk), omittedColumnIds);
  }

  /**
   * Chunks may arrive in any order, and more than once. They differ in their omitted columns if a
   * subscription has changed between them, and then keep those that all have.
   */
  ReceivedWrite withChunk(ReceivedWrite added) {
    WrittenChunk chunk = Iterables.getOnlyElement(added.chunks);
    if (chunks.isEmpty()) {
      return added;
    }
    if (chunks.stream().anyMatch(received -> getIndex(received) == getIndex(chunk))) {
      return this;
    }
    ImmutableSet<Integer> omittedIds =
        Sets.union(omittedColumnIds, added.omittedColumnIds).immutableCopy();
    IntPredicate isKept = columnId -> !omittedIds.contains(columnId);
    return ofChunks(
        Stream.concat(
                retainColumns(isKept).chunks.stream(), added.retainColumns(isKept).chunks.stream())
            .sorted(Comparator.comparingInt(ReceivedWrite::getIndex))
            .toList(),
        omittedIds);
  }

  /** See {@link ColumnRows#retainColumns}. */
  ReceivedWrite retainColumns(IntPredicate isKept) {
    if (!(Iterables.getFirst(chunks, null) instanceof WrittenChunk.Rows first)
        || first.columns().stream().mapToInt(Column::getColumnId).allMatch(isKept)) {
      return this;
    }
    List<WrittenChunk> keptChunks = new ArrayList<>();
    ImmutableSet<Integer> omittedIds = omittedColumnIds;
    for (WrittenChunk chunk : chunks) {
      WrittenChunk.Rows rows = (WrittenChunk.Rows) chunk;
      ColumnRows kept = ColumnRows.ofChunks(List.of(rows), omittedColumnIds).retainColumns(isKept);
      keptChunks.add(
          new WrittenChunk.Rows(
              rows.txnId(),
              rows.partitionId(),
              rows.chunkIndex(),
              kept.columns(),
              rows.partial(),
              kept.batch()));
      omittedIds = kept.omittedColumnIds();
    }
    return ofChunks(keptChunks, omittedIds);
  }

  /** Returns whether all chunks of the write that became {@code change} have arrived. */
  boolean isComplete(VersionChange change) {
    long rowCount = 0;
    for (WrittenChunk chunk : chunks) {
      if (!(chunk instanceof WrittenChunk.Rows rows)) {
        return true;
      }
      rowCount += rows.pages().stream().mapToLong(Batch::getRowCount).sum();
    }
    return !chunks.isEmpty() && rowCount == change.rowCount();
  }

  /**
   * Returns what the nodes applied in {@code change}, or null unless these chunks are exactly that.
   */
  @Nullable VisibleWrite toVisibleWrite(VersionChange change) {
    if (!isComplete(change) || change.lostRowsDiscarded()) {
      return null;
    }
    return switch (chunks.getFirst()) {
      case WrittenChunk.Deletion deletion ->
          new VisibleWrite.Deletion(change, deletion.predicate());
      case WrittenChunk.Rows first ->
          new VisibleWrite.Rows(
              change,
              ColumnRows.ofChunks(
                  chunks.stream().map(WrittenChunk.Rows.class::cast).toList(), omittedColumnIds),
              first.partial());
    };
  }

  private static ReceivedWrite ofChunks(
      List<WrittenChunk> chunks, ImmutableSet<Integer> omittedColumnIds) {
    return new ReceivedWrite(
        chunks,
        chunks.stream().mapToLong(ReceivedWrite::getRetainedBytes).sum()
            + ColumnRows.OMITTED_COLUMN_BYTES * omittedColumnIds.size(),
        omittedColumnIds);
  }

  private static int getIndex(WrittenChunk chunk) {
    return chunk instanceof WrittenChunk.Rows rows ? rows.chunkIndex() : 0;
  }
}
