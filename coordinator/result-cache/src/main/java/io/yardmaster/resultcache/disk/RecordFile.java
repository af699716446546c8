package io.yardmaster.resultcache.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.hash.Hashing;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file of records, each with its length and a checksum. It is never synced: a killed process
 * loses nothing that it has written, and a power loss leaves records that fail their checksum.
 */
final class RecordFile {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** The JDK copies each read or write through a direct buffer of its size, and keeps that. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private RecordFile() {}

  /** Creates a missing file with mode 0600. Returns the bytes written. */
  static long appendRecords(Path path, List<byte[]> records) throws IOException {
    try (DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(
                Channels.newOutputStream(
                    Files.newByteChannel(
                        path,
                        Set.of(CREATE, APPEND),
                        PosixFilePermissions.asFileAttribute(
                            PosixFilePermissions.fromString("rw-------"))))))) {
      for (byte[] record : records) {
        output.writeInt(record.length);
        output.writeInt(computeChecksum(record));
        for (int start = 0; start < record.length; start += MAX_TRANSFER_BYTES) {
          output.write(record, start, Math.min(MAX_TRANSFER_BYTES, record.length - start));
        }
      }
    }
    return records.stream().mapToLong(record -> (long) HEADER_BYTES + record.length).sum();
  }

  /** Reads the records that a file has when it is opened. Not thread-safe. */
  static final class Reader implements Closeable {
    private final Path path;
    private final long maxRecordBytes;
    private final DataInputStream input;
    private long remainingBytes;

    /** {@code maxRecordBytes} keeps a damaged length from exhausting the heap. */
    Reader(Path path, long maxRecordBytes) throws IOException {
      this.path = path;
      this.maxRecordBytes = maxRecordBytes;
      remainingBytes = Files.size(path);
      input = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)));
    }

    /** Returns null at the end, which an incomplete or damaged record also is. */
    byte @Nullable [] findRecord() throws IOException {
      if (remainingBytes < HEADER_BYTES) {
        return null;
      }
      int length = input.readInt();
      int checksum = input.readInt();
      remainingBytes -= (long) HEADER_BYTES + length;
      if (length >= 0 && length <= maxRecordBytes && remainingBytes >= 0) {
        byte[] record = new byte[length];
        for (int start = 0; start < length; start += MAX_TRANSFER_BYTES) {
          input.readFully(record, start, Math.min(MAX_TRANSFER_BYTES, length - start));
        }
        if (computeChecksum(record) == checksum) {
          return record;
        }
      }
      remainingBytes = 0;
      return null;
    }

    byte[] readRecord() throws IOException {
      byte[] record = findRecord();
      if (record == null) {
        throw new IOException("A record of path=%s is incomplete or damaged".formatted(path));
      }
      return record;
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }

  /** Includes the length, so that a block of zeros is no record. */
  private static int computeChecksum(byte[] record) {
    return Hashing.crc32c().newHasher().putInt(record.length).putBytes(record).hash().asInt();
  }
}
