package io.yardmaster.server.load;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copy of one body: a temporary file, which continues in the heap if the disk fails. Not
 * thread-safe.
 */
final class SpoolFile implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(SpoolFile.class);
  private static final int BLOCK_OVERHEAD_BYTES = 96;

  /** Its files leave at least half of {@code memory} free. Thread-safe. */
  record Factory(Path directory, Budget memory) {
    SpoolFile createFile() {
      return new SpoolFile(this);
    }
  }

  private final Factory factory;
  private final Reservation reservation;
  private final NavigableMap<Long, byte[]> heapBlocksByPosition = new TreeMap<>();
  private @Nullable FileChannel channel;
  private long sizeBytes;
  private long heapBytes;

  private SpoolFile(Factory factory) {
    this.factory = factory;
    reservation = new Reservation(factory.memory());
  }

  /**
   * Returns false if neither the disk nor the heap takes {@code bytes}. The copy is then
   * unreadable.
   */
  boolean tryAppend(ByteBuffer bytes) {
    try {
      while (heapBlocksByPosition.isEmpty() && bytes.hasRemaining()) {
        sizeBytes += openChannel().write(bytes);
      }
    } catch (IOException e) {
      logger.warn(
          "Cannot copy a load's body to directory={}: {}", factory.directory(), e.toString());
    }
    if (!bytes.hasRemaining()) {
      return true;
    }
    heapBytes += bytes.remaining() + BLOCK_OVERHEAD_BYTES;
    if (!reservation.tryGrowTo(heapBytes, factory.memory().getLimit() / 2)) {
      heapBlocksByPosition.clear();
      reservation.release();
      return false;
    }
    byte[] block = new byte[bytes.remaining()];
    bytes.get(block);
    heapBlocksByPosition.put(sizeBytes, block);

    sizeBytes += block.length;
    return true;
  }

  /** Reads from {@code position}, which must have been appended, and returns the byte count. */
  int readBytes(ByteBuffer destination, long position) throws IOException {
    Map.Entry<Long, byte[]> block = heapBlocksByPosition.floorEntry(position);
    if (block == null) {
      return Objects.requireNonNull(channel).read(destination, position);
    }
    int offset = (int) (position - block.getKey());
    int byteCount = Math.min(destination.remaining(), block.getValue().length - offset);
    destination.put(block.getValue(), offset, byteCount);
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    reservation.release();
    if (channel != null) {
      channel.close();
    }
  }

  private FileChannel openChannel() throws IOException {
    if (channel == null) {
      channel =
          FileChannel.open(
              Files.createTempFile(factory.directory(), "yardmaster-load-", ""),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return channel;
  }
}
