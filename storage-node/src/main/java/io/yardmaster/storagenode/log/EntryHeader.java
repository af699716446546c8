package io.yardmaster.storagenode.log;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What precedes each payload in the log. Its own checksum covers the entry's address, so a header
 * inside a payload, or one written to the wrong position, is invalid.
 *
 * @param startsGroup all earlier entries were synced before this one was written
 */
record EntryHeader(Kind kind, boolean startsGroup, int payloadLength, int payloadChecksum) {
  static final int BYTES = 1 + 3 * Integer.BYTES;

  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;
  private static final int STARTS_GROUP_FLAG = 0x80;
  private static final List<Kind> KINDS = List.of(Kind.values());

  enum Kind {
    /** State changes, which replay applies. */
    RECORD('R'),
    /** Data, which records refer to by address and which carries checksums of its own. */
    BLOCK('B'),
    /** The log continues in the next segment. */
    SEGMENT_END('E');

    private final int code;

    Kind(int code) {
      this.code = code;
    }
  }

  /** Returns the header at {@code address} of a segment's contents, or null if none is valid. */
  static @Nullable EntryHeader read(byte[] segment, long address) {
    int offset = LogAddress.getOffset(address);
    if (offset > segment.length - BYTES || segment[offset] == 0) {
      return null;
    }
    int flags = Byte.toUnsignedInt(segment[offset]);
    for (Kind kind : KINDS) {
      if (kind.code == (flags & ~STARTS_GROUP_FLAG)) {
        ByteBuffer fields = ByteBuffer.wrap(segment).position(offset + 1);
        EntryHeader header =
            new EntryHeader(kind, flags != kind.code, fields.getInt(), fields.getInt());
        return fields.getInt() == computeChecksum(segment, offset, address) ? header : null;
      }
    }
    return null;
  }

  byte[] encode(long address) {
    ByteBuffer header =
        ByteBuffer.allocate(BYTES)
            .put((byte) (startsGroup ? kind.code | STARTS_GROUP_FLAG : kind.code))
            .putInt(payloadLength)
            .putInt(payloadChecksum);
    return header.putInt(computeChecksum(header.array(), 0, address)).array();
  }

  private static int computeChecksum(byte[] bytes, int offset, long address) {
    return Checksums.computeChecksum(bytes, offset, CHECKED_BYTES) ^ Long.hashCode(address);
  }
}
