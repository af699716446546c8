package io.yardmaster.server.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Reservation;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.admission.SpillSpace;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of a finished query, which the client fetches between its other commands. A
 * result of more than one block is kept in the spill directory. Confined to one thread.
 */
final class ResultCursor implements AutoCloseable {
  private static final int BLOCK_BYTES = 32 << 10;

  private final SpillSpace spillSpace;
  private final Reservation memory;
  private final Deque<SpillFile.Extent> spilledBlocks = new ArrayDeque<>();
  private @Nullable SpillFile file;

  /** The rows after those in {@link #spilledBlocks}. Each is preceded by its length. */
  private ByteBuf lastBlock = Unpooled.buffer();

  /** The bytes of the first spilled block that have been fetched. */
  private int fetchedBytes;

  ResultCursor(Admission admission) {
    spillSpace = admission.getSpillSpace();
    memory = new Reservation(admission.getMemory(MemoryShare.SESSION_STATE));
  }

  void appendRow(ByteBuf row) {
    lastBlock.writeInt(row.readableBytes()).writeBytes(row);
    if (lastBlock.readableBytes() < BLOCK_BYTES) {
      memory.growTo(lastBlock.capacity());
      return;
    }
    if (file == null) {
      memory.growTo(BLOCK_BYTES); // This bounds the number of open files.
      file = spillSpace.new QueryFiles().createFile();
    }
    spilledBlocks.add(file.appendBytes(ByteBufUtil.getBytes(lastBlock)));
    lastBlock = Unpooled.buffer();
  }

  boolean hasRows() {
    return !spilledBlocks.isEmpty() || lastBlock.isReadable();
  }

  /** Sends the next rows, at most {@code maxRowCount}. */
  void sendRows(long maxRowCount, PacketChannel packets) {
    long remainingCount = maxRowCount;
    while (file != null && !spilledBlocks.isEmpty() && remainingCount > 0) {
      ByteBuf block = Unpooled.wrappedBuffer(file.readBytes(spilledBlocks.getFirst()));
      remainingCount -= sendBlock(block.skipBytes(fetchedBytes), remainingCount, packets);
      fetchedBytes = block.readerIndex();
      if (!block.isReadable()) {
        spilledBlocks.removeFirst();
        fetchedBytes = 0;
      }
    }
    var _ = sendBlock(lastBlock, remainingCount, packets);
  }

  @Override
  public void close() {
    memory.release();
    if (file != null) {
      file.close();
    }
  }

  /** Returns the number of rows sent. */
  private static int sendBlock(ByteBuf block, long maxRowCount, PacketChannel packets) {
    int rowCount = 0;
    for (; rowCount < maxRowCount && block.isReadable(); rowCount++) {
      packets.beginPacket().writeBytes(block, block.readInt());
      packets.endPacket();
    }
    return rowCount;
  }
}
