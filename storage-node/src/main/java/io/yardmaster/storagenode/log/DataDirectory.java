package io.yardmaster.storagenode.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names the node's files, keeps other processes out of them, and stores the checkpoint. */
public final class DataDirectory implements Closeable {
  /** The version of every format in the directory, and of the stream that a clone copies. */
  public static final int FORMAT_VERSION = 1;

  private static final String CHECKPOINT_FILE_NAME = "checkpoint";
  private static final String WATERMARK_FILE_NAME = "watermark";
  private static final Pattern SEGMENT_FILE_NAME = Pattern.compile("segment-([0-9]+)\\.log");

  /** The whole {@code state} that results from the log's records before {@code logAddress}. */
  public record Checkpoint(long logAddress, byte[] state) {}

  private final Path path;
  private final FileChannel lockFile;

  /** Opens the directory. If it holds no store yet, formats it with {@code initialState}. */
  public DataDirectory(Path path, Supplier<byte[]> initialState) throws IOException {
    this.path = Files.createDirectories(path).toAbsolutePath();
    lockFile =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockFile.tryLock() == null) {
        throw new IOException("Another process uses data_directory=" + path);
      }
      if (!Files.exists(path.resolve(CHECKPOINT_FILE_NAME)) && listSegmentIds().isEmpty()) {
        replaceFile(WATERMARK_FILE_NAME, SyncWatermark.createInitialContents());
        writeCheckpoint(new Checkpoint(LogAddress.FIRST, initialState.get()));
        syncFile(this.path.resolve(".."));
      }
    } catch (IOException e) {
      lockFile.close();
      throw e;
    }
  }

  public Checkpoint readCheckpoint() throws IOException {
    Path file = path.resolve(CHECKPOINT_FILE_NAME);
    ByteBuffer contents =
        ByteBuffer.wrap(Checksums.removeChecksum(Files.readAllBytes(file), file.toString()));
    int formatVersion = contents.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, expected %d".formatted(file, formatVersion, FORMAT_VERSION));
    }
    long logAddress = contents.getLong();
    return new Checkpoint(
        logAddress, Arrays.copyOfRange(contents.array(), contents.position(), contents.limit()));
  }

  /** Replaces the checkpoint atomically. The log must be synced up to its address. */
  public void writeCheckpoint(Checkpoint checkpoint) throws IOException {
    ByteBuffer contents =
        ByteBuffer.allocate(Integer.BYTES + Long.BYTES + checkpoint.state().length)
            .putInt(FORMAT_VERSION)
            .putLong(checkpoint.logAddress())
            .put(checkpoint.state());
    replaceFile(CHECKPOINT_FILE_NAME, Checksums.appendChecksum(contents.array()));
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  Path getWatermarkPath() {
    return path.resolve(WATERMARK_FILE_NAME);
  }

  Path getSegmentPath(int segmentId) {
    return path.resolve("segment-" + segmentId + ".log");
  }

  List<Integer> listSegmentIds() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> SEGMENT_FILE_NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(matcher -> Integer.valueOf(matcher.group(1)))
          .toList();
    }
  }

  /** Makes the names of new files durable. */
  void sync() throws IOException {
    syncFile(path);
  }

  private void replaceFile(String fileName, byte[] contents) throws IOException {
    Path temporaryFile = Files.write(path.resolve(fileName + ".tmp"), contents);
    syncFile(temporaryFile);
    Files.move(temporaryFile, path.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
    sync();
  }

  private static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true);
    }
  }
}
