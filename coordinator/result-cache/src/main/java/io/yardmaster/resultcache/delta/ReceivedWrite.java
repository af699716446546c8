package io.yardmaster.resultcache.delta;

import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.metadata.replay.VersionChange;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The chunks of one transaction and partition that have arrived, by ascending index. */
record ReceivedWrite(List<WrittenChunk> chunks, long retainedBytes) {
  static final ReceivedWrite EMPTY = new ReceivedWrite(List.of(), 0);

  /** A parsed message's objects, relative to its encoding. */
  private static final int PARSED_SIZE_FACTOR = 16;

  static long getRetainedBytes(WrittenChunk chunk) {
    return switch (chunk) {
      case WrittenChunk.Rows rows -> ColumnRows.estimateBytes(rows.retainedBytes(), rows.columns());
      case WrittenChunk.Deletion deletion ->
          (long) PARSED_SIZE_FACTOR * deletion.predicate().getSerializedSize();
    };
  }

  /** Chunks may arrive in any order, and more than once. */
  ReceivedWrite withChunk(WrittenChunk chunk) {
    if (chunks.stream().anyMatch(received -> getIndex(received) == getIndex(chunk))) {
      return this;
    }
    return new ReceivedWrite(
        Stream.concat(chunks.stream(), Stream.of(chunk))
            .sorted(Comparator.comparingInt(ReceivedWrite::getIndex))
            .toList(),
        retainedBytes + getRetainedBytes(chunk));
  }

  /**
   * Returns what the nodes applied in {@code change}, or null unless these chunks are exactly that.
   */
  @Nullable VisibleWrite toVisibleWrite(VersionChange change) {
    if (chunks.isEmpty() || change.lostRowsDiscarded()) {
      return null;
    }
    return switch (chunks.getFirst()) {
      case WrittenChunk.Deletion deletion ->
          new VisibleWrite.Deletion(change, deletion.predicate());
      case WrittenChunk.Rows first -> {
        ColumnRows rows =
            ColumnRows.ofChunks(chunks.stream().map(WrittenChunk.Rows.class::cast).toList());
        yield rows.batch().getRowCount() == change.rowCount()
            ? new VisibleWrite.Rows(change, rows, first.partial())
            : null;
      }
    };
  }

  private static int getIndex(WrittenChunk chunk) {
    return chunk instanceof WrittenChunk.Rows rows ? rows.chunkIndex() : 0;
  }
}
