package io.yardmaster.storagenode.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The append side of the log. An append only assigns an address and queues the entry; {@link #sync}
 * writes all queued entries with one write and one fsync. Any thread may append, even during a
 * sync, but only one thread at a time may sync.
 */
public final class SegmentLog implements Closeable {
  public static final int ENTRY_OVERHEAD_BYTES = EntryHeader.BYTES;

  // A segment is the unit of space reclamation, so its size follows the size of the store.
  private static final int TARGET_SEGMENT_COUNT = 64;
  private static final int MIN_SEGMENT_BYTES = 1 << 20;
  private static final int MAX_SEGMENT_BYTES = 16 << 20;

  private static final int WRITE_BUFFER_BYTES = 256 << 10;

  private record Entry(EntryHeader.Kind kind, long address, byte[] payload) {}

  private final SegmentSet segments;
  private final SyncWatermark watermark;
  private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
  private final AtomicLong fsyncCount = new AtomicLong();

  // Guarded by this.
  private List<Entry> queuedEntries = new ArrayList<>();
  private long queuedBytes;
  private long endAddress;

  /**
   * Opens the log, and passes the records from {@code startAddress} on to {@code recordConsumer}.
   */
  public SegmentLog(DataDirectory directory, long startAddress, Consumer<byte[]> recordConsumer)
      throws IOException {
    watermark = new SyncWatermark(directory.getWatermarkPath());
    endAddress =
        new LogRecovery(directory, startAddress, watermark.getAddress(), recordConsumer)
            .recoverLog();

    watermark.setAddress(endAddress);
    segments = new SegmentSet(directory);
  }

  public SegmentSet getSegments() {
    return segments;
  }

  /** Queues a record. After a crash it is replayed wholly or not at all. */
  public void appendRecord(byte[] record) {
    appendEntry(EntryHeader.Kind.RECORD, record);
  }

  /** Queues a block, and returns the address at which it can be read after the next sync. */
  public long appendBlock(byte[] block) {
    return appendEntry(EntryHeader.Kind.BLOCK, block) + EntryHeader.BYTES;
  }

  public synchronized long getEndAddress() {
    return endAddress;
  }

  public synchronized long getQueuedBytes() {
    return queuedBytes;
  }

  public long getFsyncCount() {
    return fsyncCount.get();
  }

  /** Makes every queued entry durable. After an exception the log must not be used again (O4). */
  public void sync() throws IOException {
    List<Entry> entries;
    long targetAddress;
    synchronized (this) {
      entries = queuedEntries;
      targetAddress = endAddress;
      queuedEntries = new ArrayList<>();
      queuedBytes = 0;
    }
    int groupStart = 0;
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).kind() == EntryHeader.Kind.SEGMENT_END
          || index == entries.size() - 1) {
        writeGroup(entries.subList(groupStart, index + 1));
        groupStart = index + 1;
      }
    }
    watermark.setAddress(targetAddress);
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }

  private synchronized long appendEntry(EntryHeader.Kind kind, byte[] payload) {
    int entryBytes = EntryHeader.BYTES + payload.length;
    int offset = LogAddress.getOffset(endAddress);
    int segmentBytes =
        Integer.highestOneBit(
            Math.clamp(
                segments.getSizeBytes() / TARGET_SEGMENT_COUNT,
                MIN_SEGMENT_BYTES,
                MAX_SEGMENT_BYTES));
    if (offset > 0 && offset + entryBytes + EntryHeader.BYTES > segmentBytes) {
      queuedEntries.add(new Entry(EntryHeader.Kind.SEGMENT_END, endAddress, new byte[0]));
      endAddress = LogAddress.of(LogAddress.getSegmentId(endAddress) + 1, 0);
    }
    long address = endAddress;
    queuedEntries.add(new Entry(kind, address, payload));
    queuedBytes += entryBytes;
    endAddress += entryBytes;
    return address;
  }

  /** Writes and syncs adjacent entries of one segment. */
  private void writeGroup(List<Entry> entries) throws IOException {
    long startAddress = entries.getFirst().address();
    Segment segment = segments.getOrCreateSegment(LogAddress.getSegmentId(startAddress));
    long offset = LogAddress.getOffset(startAddress);
    writeBuffer.clear();
    for (Entry entry : entries) {
      byte[] payload = entry.payload();
      EntryHeader header =
          new EntryHeader(
              entry.kind(),
              entry.address() == startAddress,
              payload.length,
              Checksums.computeChecksum(payload));
      offset = bufferBytes(header.encode(entry.address()), segment, offset);
      offset = bufferBytes(payload, segment, offset);
    }
    segments.syncSegment(segment, segment.write(writeBuffer.flip(), offset));
    fsyncCount.incrementAndGet();
  }

  /** Takes and returns the offset in {@code segment} at which the buffer's contents belong. */
  private long bufferBytes(byte[] bytes, Segment segment, long bufferOffset) throws IOException {
    long offset = bufferOffset;
    int position = 0;
    while (bytes.length - position > writeBuffer.remaining()) {
      int length = writeBuffer.remaining();
      offset = segment.write(writeBuffer.put(bytes, position, length).flip(), offset);
      writeBuffer.clear();
      position += length;
    }
    writeBuffer.put(bytes, position, bytes.length - position);
    return offset;
  }
}
