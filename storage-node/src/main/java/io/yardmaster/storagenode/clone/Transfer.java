package io.yardmaster.storagenode.clone;

import com.google.protobuf.UnsafeByteOperations;
import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.FetchRowsetsReply;
import io.yardmaster.storagenode.log.Checksums;
import io.yardmaster.storagenode.log.DataDirectory;
import io.yardmaster.storagenode.log.SegmentSet;
import io.yardmaster.storagenode.rowset.Block;
import io.yardmaster.storagenode.rowset.BlockCodec;
import io.yardmaster.storagenode.rowset.Layout;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.rowset.Run;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.ReplicaIds;
import io.yardmaster.storagenode.store.StateEncoder;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** The source's side of one clone: the chosen rowsets, and the position in their stream. */
final class Transfer {
  private static final int CHUNK_BYTES = 256 << 10;

  private record StoredBlock(Block block, Layout layout) {}

  private final ReplicaIds ids;
  private final boolean incremental;
  private final SegmentSet segments;
  private final SegmentSet.Lease lease;
  private final Queue<StoredBlock> remainingBlocks = new ArrayDeque<>();
  private ByteBuffer pendingBytes;
  private long nextChunkIndex;

  Transfer(
      Replica replica,
      List<Rowset> rowsets,
      boolean incremental,
      SegmentSet segments,
      SegmentSet.Lease lease) {
    this.incremental = incremental;
    this.segments = segments;
    this.lease = lease;
    ids = replica.getIds();
    byte[] schema = replica.getSchema().encoding().toByteArray();
    byte[] rowsetList = StateEncoder.encodeRowsets(rowsets);
    pendingBytes =
        ByteBuffer.allocate(3 * Integer.BYTES + schema.length + rowsetList.length)
            .putInt(DataDirectory.FORMAT_VERSION)
            .putInt(schema.length)
            .put(schema)
            .putInt(rowsetList.length)
            .put(rowsetList)
            .flip();
    for (Run run : RowsetPart.getRuns(Rowset.concatenateParts(rowsets))) {
      run.blocks().forEach(block -> remainingBlocks.add(new StoredBlock(block, run.layout())));
    }
  }

  ReplicaIds getIds() {
    return ids;
  }

  /** Returns the next chunk, or throws {@link DamagedDataException}. */
  FetchRowsetsReply.Builder readChunk(long chunkIndex) {
    if (chunkIndex != nextChunkIndex) {
      throw EngineException.invalidArgument(
          "chunk_index=%d is not the transfer's next chunk".formatted(chunkIndex));
    }
    nextChunkIndex++;
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    while (chunk.size() < CHUNK_BYTES && !isComplete()) {
      if (!pendingBytes.hasRemaining()) {
        StoredBlock next = remainingBlocks.remove();
        pendingBytes =
            ByteBuffer.wrap(BlockCodec.readVerifiedBytes(segments, next.block(), next.layout()));
      }
      int length = Math.min(pendingBytes.remaining(), CHUNK_BYTES - chunk.size());
      chunk.write(pendingBytes.array(), pendingBytes.position(), length);
      pendingBytes.position(pendingBytes.position() + length);
    }
    byte[] data = chunk.toByteArray();
    return FetchRowsetsReply.newBuilder()
        .setIncremental(incremental)
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .setChecksum(Checksums.computeChecksum(data))
        .setLast(isComplete());
  }

  /** Releases the rowsets. No chunk may be read afterwards. */
  void close() {

    lease.close();
  }

  private boolean isComplete() {
    return !pendingBytes.hasRemaining() && remainingBlocks.isEmpty();
  }
}
