package io.yardmaster.consensus.storage;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.util.Utils;
import com.google.common.hash.Hashing;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * Small files that hold one message: a CRC-32C of the rest, a format version, the message's length
 * and the message. Trailing bytes are ignored, so that a file can be overwritten in place.
 */
public final class ChecksummedFiles {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  /** The unit that a disk writes wholly or not at all. */
  static final int SECTOR_BYTES = 512;

  private ChecksummedFiles() {}

  /** Replaces {@code file} atomically and durably. */
  public static void writeMessage(Path file, MessageLite message) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile())) {
      output.write(encodeMessage(message));
      output.getFD().sync();
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    Utils.fsync(requireNonNull(file.getParent()).toFile());
  }

  /**
   * Like {@link #writeMessage}, but overwrites the file in place if the message fits its first
   * sector. That takes one fdatasync instead of two commits of the file system's journal.
   */
  static void overwriteMessage(Path file, MessageLite message) throws IOException {
    byte[] bytes = encodeMessage(message);
    if (Files.exists(file) && bytes.length <= Math.min(SECTOR_BYTES, Files.size(file))) {
      Files.write(file, bytes, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    } else {
      writeMessage(file, message);
    }
  }

  static byte[] encodeMessage(MessageLite message) {
    byte[] body = message.toByteArray();
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + body.length);
    buffer.putInt(0).putInt(FORMAT_VERSION).putInt(body.length).put(body);
    return buffer.putInt(0, computeChecksum(buffer.array(), body.length)).array();
  }

  /** Throws {@link DamagedFileException} if {@code file} is missing or fails its checksum. */
  public static <M> M readMessage(Path file, Parser<M> parser) throws IOException {
    if (Files.notExists(file) || Files.size(file) < HEADER_BYTES) {
      throw new DamagedFileException(file, "it is missing or truncated");
    }
    byte[] bytes = Files.readAllBytes(file);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int checksum = buffer.getInt();
    int formatVersion = buffer.getInt();
    int length = buffer.getInt();
    if (length < 0 || length > buffer.remaining() || checksum != computeChecksum(bytes, length)) {
      throw new DamagedFileException(file, "checksum mismatch");
    }
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "%s has formatVersion=%d, expected %d".formatted(file, formatVersion, FORMAT_VERSION));
    }
    return parser.parseFrom(bytes, HEADER_BYTES, length);
  }

  private static int computeChecksum(byte[] bytes, int messageLength) {
    return Hashing.crc32c()
        .hashBytes(bytes, Integer.BYTES, HEADER_BYTES - Integer.BYTES + messageLength)
        .asInt();
  }
}
