package io.yardmaster.consensus.storage;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.util.Utils;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.PrivateDirectories;
import io.yardmaster.common.YardmasterException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The layout of the journal's part of a data directory. */
public record JournalDirectory(Path root) {
  public static JournalDirectory inDataDirectory(Path dataDirectory) {
    return new JournalDirectory(dataDirectory.toAbsolutePath().normalize().resolve("journal"));
  }

  public Path memberFile() {
    return root.resolve("member");
  }

  public Path logDirectory() {
    return root.resolve("log");
  }

  public Path snapshotsDirectory() {
    return root.resolve("snapshots");
  }

  public Path snapshotDirectory(long lastIncludedIndex) {
    return snapshotsDirectory().resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + lastIncludedIndex);
  }

  /** Returns the file whose existence is an operator's order to stop waiting for other voters. */
  public Path overrideFile() {
    return root.resolve("force-recovery");
  }

  /** Returns the file whose existence says that the previous process ended with a fatal error. */
  public Path failureMarkerFile() {
    return root.resolve("failed");
  }

  /** Returns the file whose existence says that the applied entries contradict the leader's. */
  public Path divergenceMarkerFile() {
    return root.resolve("diverged");
  }

  /**
   * Returns the file that exists from a start without a watermark until a master's confirmation.
   */
  public Path unconfirmedMarkerFile() {
    return root.resolve("unconfirmed");
  }

  public Optional<SnapshotDirectory> findLatestSnapshot() throws IOException {
    if (Files.notExists(snapshotsDirectory())) {
      return Optional.empty();
    }
    String prefix = Snapshot.JRAFT_SNAPSHOT_PREFIX;
    try (Stream<Path> paths = Files.list(snapshotsDirectory())) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> name.startsWith(prefix))
          .map(name -> Long.parseLong(name.substring(prefix.length())))
          .max(Long::compare)
          .map(index -> new SnapshotDirectory(snapshotDirectory(index)));
    }
  }

  /** Creates the directory and locks it against other processes, until the result is closed. */
  public Closeable acquireLock() throws IOException {
    PrivateDirectories.createDirectories(root);
    Path dataDirectory = requireNonNull(root.getParent());
    Utils.fsync(dataDirectory.toFile());
    Utils.fsync(dataDirectory.resolve("..").toFile());
    FileChannel channel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock(channel)) {
      channel.close();
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE, "Another coordinator is using data_directory=" + dataDirectory);
    }
    return channel;
  }

  /**
   * Creates the Raft library's directories durably, which the library does not. Also makes durable
   * the last rename of a process that was killed before its fsync.
   */
  public void createStorageDirectories() throws IOException {
    Files.createDirectories(logDirectory());
    Utils.fsync(Files.createDirectories(snapshotsDirectory()).toFile());
    Utils.fsync(root.toFile());
  }

  /** Moves {@code paths} to a new directory, which it returns. They are kept for the operator. */
  public Path quarantinePaths(List<Path> paths) throws IOException {
    Path target = Files.createTempDirectory(root, "damaged-");
    for (Path path : paths) {
      if (Files.exists(path)) {
        Files.move(path, target.resolve(path.getFileName()));
      }
    }
    Utils.fsync(root.toFile());
    return target;
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }
}
