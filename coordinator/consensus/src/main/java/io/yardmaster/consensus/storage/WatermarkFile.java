package io.yardmaster.consensus.storage;

import com.google.common.base.StandardSystemProperty;
import io.yardmaster.consensus.proto.LogPosition;
import io.yardmaster.consensus.proto.MemberRecord;
import io.yardmaster.consensus.proto.Watermark;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file on a tmpfs that tells a restarted process what its predecessor had made durable. A disk
 * cannot show that it has been rolled back; a file that is never restored with it can.
 *
 * <p>The file is named after the RPC address, which is what other members attribute votes and
 * acknowledgments to, so whichever process had the address last has also written the file last.
 * Losing the file is always safe. Not thread-safe.
 */
public final class WatermarkFile implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(WatermarkFile.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private final Path file;

  /** Empty if this machine cannot keep a watermark. */
  private final String bootId;

  /** Not a {@code FileChannel}, which an interrupt of the writing thread would close. */
  private @Nullable RandomAccessFile output;

  private boolean closed;

  public WatermarkFile(Path watermarkDirectory, String rpcAddress) {
    Path userDirectory =
        watermarkDirectory.resolve("yardmaster-" + StandardSystemProperty.USER_NAME.value());
    file = userDirectory.resolve(rpcAddress);
    bootId = prepareDirectory(userDirectory);
  }

  /** Returns the watermark, if an intact one was written since the machine booted. */
  Optional<Watermark> readWatermark() {
    try {
      return Optional.of(ChecksummedFiles.readMessage(file, Watermark.parser()))
          .filter(watermark -> !bootId.isEmpty() && watermark.getBootId().equals(bootId));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Replaces the watermark in one system call, which the death of the process cannot tear. */
  void writeWatermark(MemberRecord member, LogPosition lastLog) throws IOException {
    if (closed) {
      throw new IOException(file + " is closed");
    }
    if (bootId.isEmpty()) {
      return;
    }
    if (output == null) {
      output = new RandomAccessFile(file.toFile(), "rw");
    }
    output.seek(0);
    output.write(
        ChecksummedFiles.encodeMessage(
            Watermark.newBuilder()
                .setBootId(bootId)
                .setMember(member)
                .setLastLog(lastLog)
                .build()));
  }

  void deleteWatermark() throws IOException {
    if (Files.exists(file)) {
      Files.delete(file);
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    if (output != null) {
      output.close();
    }
  }

  /** Creates {@code userDirectory} for this user alone, and returns the boot id. */
  private static String prepareDirectory(Path userDirectory) {
    try {
      Files.createDirectories(userDirectory);
      if (!Files.getOwner(userDirectory, LinkOption.NOFOLLOW_LINKS)
          .equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new IOException("it belongs to another user");
      }
      Files.setPosixFilePermissions(userDirectory, PosixFilePermissions.fromString("rwx------"));
      return Files.readString(BOOT_ID_FILE).strip();
    } catch (IOException e) {
      logger.warn(
          "Cannot keep a watermark in {}, so every restart waits for all other voters: {}",
          userDirectory,
          e.toString());
      return "";
    }
  }
}
