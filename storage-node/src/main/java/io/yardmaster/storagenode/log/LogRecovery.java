package io.yardmaster.storagenode.log;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Replays the log at start-up, and tells a torn tail from damage (O4, T3). */
final class LogRecovery {
  private final DataDirectory directory;
  private final long watermark;
  private final Consumer<byte[]> recordConsumer;
  private long address;
  private byte[] segment;

  LogRecovery(
      DataDirectory directory, long startAddress, long watermark, Consumer<byte[]> recordConsumer)
      throws IOException {
    this.directory = directory;
    this.watermark = watermark;
    this.recordConsumer = recordConsumer;
    address = startAddress;
    segment = readSegment(directory, startAddress);
  }

  /**
   * Passes on every valid record, removes a torn tail and returns the end of the log. It syncs what
   * it replayed, since the previous process may have died between a write and its fsync.
   */
  long recoverLog() throws IOException {
    for (EntryHeader header = readEntry(); header != null; header = readEntry()) {
      int payloadOffset = LogAddress.getOffset(address) + EntryHeader.BYTES;
      address += EntryHeader.BYTES + header.payloadLength();
      switch (header.kind()) {
        case RECORD ->
            recordConsumer.accept(
                Arrays.copyOfRange(segment, payloadOffset, payloadOffset + header.payloadLength()));
        case BLOCK -> {}
        case SEGMENT_END -> {
          syncSegment();
          address = LogAddress.of(LogAddress.getSegmentId(address) + 1, 0);
          segment = readSegment(directory, address);
        }
      }
    }
    if (wasInvalidEntrySynced()) {
      throw new DamagedDataException(
          "The log is damaged at " + LogAddress.format(address) + ", before its last synced entry");
    }
    syncSegment();
    directory.sync();
    return address;
  }

  /** Returns the header of the entry at the current address, or null if the entry is invalid. */
  private @Nullable EntryHeader readEntry() {
    EntryHeader header = EntryHeader.read(segment, address);
    int payloadOffset = LogAddress.getOffset(address) + EntryHeader.BYTES;
    if (header == null
        || Integer.compareUnsigned(header.payloadLength(), segment.length - payloadOffset) > 0) {
      return null;
    }
    boolean isIntact =
        header.payloadChecksum()
            == Checksums.computeChecksum(segment, payloadOffset, header.payloadLength());
    // Damage in a synced block concerns one replica, and is reported when that block is read.
    return isIntact || (header.kind() == EntryHeader.Kind.BLOCK && wasInvalidEntrySynced())
        ? header
        : null;
  }

  private boolean wasInvalidEntrySynced() {
    int segmentId = LogAddress.getSegmentId(address);
    long segmentEnd = LogAddress.of(segmentId, segment.length);
    if (address < watermark
        || address > segmentEnd
        || Files.exists(directory.getSegmentPath(segmentId + 1))) {
      return true;
    }
    // The watermark can be behind after a power loss, but a later group is evidence too.
    for (long laterAddress = address + 1; laterAddress < segmentEnd; laterAddress++) {
      EntryHeader header = EntryHeader.read(segment, laterAddress);
      if (header != null && header.startsGroup()) {
        return true;
      }
    }
    return false;
  }

  /** Truncates the current segment at the current address, and syncs it. */
  private void syncSegment() throws IOException {
    if (segment.length > 0) {
      try (FileChannel file =
          FileChannel.open(
              directory.getSegmentPath(LogAddress.getSegmentId(address)),
              StandardOpenOption.WRITE)) {
        file.truncate(LogAddress.getOffset(address)).force(true);
      }
    }
  }

  private static byte[] readSegment(DataDirectory directory, long address) throws IOException {
    Path path = directory.getSegmentPath(LogAddress.getSegmentId(address));
    return Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
  }
}
