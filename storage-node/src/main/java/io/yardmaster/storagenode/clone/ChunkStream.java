package io.yardmaster.storagenode.clone;

import io.yardmaster.protocol.FetchRowsetsReply;
import io.yardmaster.storagenode.log.Checksums;
import io.yardmaster.storagenode.rpc.BufferedStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The bytes of a transfer, fetched a chunk at a time and verified. */
final class ChunkStream extends BufferedStream {
  /** Fetches one chunk. {@code transferId} is 0 for the first. */
  interface ChunkFetcher {
    FetchRowsetsReply fetchChunk(long transferId, long chunkIndex) throws IOException;
  }

  private final ChunkFetcher fetcher;
  private FetchRowsetsReply chunk = FetchRowsetsReply.getDefaultInstance();
  private ByteBuffer data = ByteBuffer.allocate(0);
  private long nextChunkIndex;

  ChunkStream(ChunkFetcher fetcher) {
    this.fetcher = fetcher;
  }

  /** Is known after the first read. */
  boolean isIncremental() {
    return chunk.getIncremental();
  }

  @Override
  protected ByteBuffer fillBuffer() throws IOException {
    while (!data.hasRemaining() && !chunk.getLast()) {
      chunk = fetcher.fetchChunk(chunk.getTransferId(), nextChunkIndex);
      data = ByteBuffer.wrap(chunk.getData().toByteArray());
      if (!data.hasRemaining() || Checksums.computeChecksum(data.array()) != chunk.getChecksum()) {
        throw new IOException("No data or a checksum mismatch in chunk_index=" + nextChunkIndex);
      }
      nextChunkIndex++;
    }
    return data;
  }
}
