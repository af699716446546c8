package io.yardmaster.server.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.yardmaster.admission.Reservation;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.admission.SpillSpace;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of a finished query, which the client fetches between its other commands. A
 * result of more than one block is kept in the spill directory. Confined to one thread.
 */
final class ResultCursor implements AutoCloseable {
  private static final int BLOCK_BYTES = 32 << 10;

  private final SpillSpace spillSpace;
  private final Reservation memory;
  private @Nullable SpillFile file;
  private long spilledBytes;

  /** The bytes after those in {@link #file}. Each row is preceded by its length. */
  private ByteBuf lastBlock = Unpooled.buffer();

  private long fetchedBytes;

  /** During a fetch, the bytes from {@link #fetchedBytes} on that have been read. */
  private ByteBuf readBlock = Unpooled.EMPTY_BUFFER;

  ResultCursor(SpillSpace spillSpace, Reservation memory) {
    this.spillSpace = spillSpace;
    this.memory = memory;
  }

  void appendRow(ByteBuf row) {
    lastBlock.writeInt(row.readableBytes());
    while (lastBlock.readableBytes() + row.readableBytes() >= BLOCK_BYTES) {
      lastBlock.writeBytes(row, Math.max(0, BLOCK_BYTES - lastBlock.readableBytes()));
      if (file == null) {
        memory.growTo(BLOCK_BYTES); // This bounds the number of open files.
        file = spillSpace.new QueryFiles().createFile();
      }
      spilledBytes += file.appendBytes(ByteBufUtil.getBytes(lastBlock)).length();
      lastBlock = Unpooled.buffer();
    }
    memory.growTo(lastBlock.writeBytes(row).capacity());
  }

  boolean hasRows() {
    return fetchedBytes < spilledBytes + lastBlock.readableBytes();
  }

  /**
   * Sends the next rows, at most {@code maxRowCount}. It holds one block, however long a row is.
   */
  void sendRows(long maxRowCount, PacketChannel packets) {
    ByteBuf rowLength = Unpooled.buffer(Integer.BYTES);
    for (long rowCount = 0; rowCount < maxRowCount && hasRows(); rowCount++) {
      copyNextBytes(rowLength.clear(), Integer.BYTES);
      packets.streamPacket(rowLength.readInt(), this::copyNextBytes);
    }
    readBlock = Unpooled.EMPTY_BUFFER;
  }

  @Override
  public void close() {
    memory.release();
    if (file != null) {
      file.close();
    }
  }

  private void copyNextBytes(ByteBuf destination, int byteCount) {
    long endOffset = fetchedBytes + byteCount;
    while (fetchedBytes < endOffset) {
      if (!readBlock.isReadable()) {
        readBlock = readNextBlock();
      }
      int length = (int) Math.min(endOffset - fetchedBytes, readBlock.readableBytes());
      destination.writeBytes(readBlock, length);
      fetchedBytes += length;
    }
  }

  private ByteBuf readNextBlock() {
    if (file == null || fetchedBytes >= spilledBytes) {
      return lastBlock.slice().skipBytes((int) (fetchedBytes - spilledBytes));
    }
    int length = (int) Math.min(BLOCK_BYTES, spilledBytes - fetchedBytes);
    return Unpooled.wrappedBuffer(file.readBytes(new SpillFile.Extent(fetchedBytes, length)));
  }
}
