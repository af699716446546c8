package io.yardmaster.consensus.storage;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.common.io.MoreFiles;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a copy of the leader's snapshot continue where a failed one ended. The library's filter
 * keeps the files whose name and checksum the leader lists, links such files from this member's own
 * snapshot, and deletes the others. The result is verified against its manifest before it is
 * loaded.
 */
final class ResumableSnapshotStorage extends LocalSnapshotStorage {
  private static final Logger logger = LoggerFactory.getLogger(ResumableSnapshotStorage.class);
  private static final String TEMPORARY_NAME = "temp";

  private final Path temporaryDirectory;
  private final RaftOptions options;
  private volatile @Nullable SnapshotCopier latestCopier;

  ResumableSnapshotStorage(Path directory, RaftOptions options) {
    super(directory.toString(), directory.resolve(TEMPORARY_NAME).toString(), options);
    temporaryDirectory = directory.resolve(TEMPORARY_NAME);
    this.options = options;
  }

  @Override
  public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions copierOptions) {
    LocalSnapshotCopier copier = new LocalSnapshotCopier();
    copier.setStorage(this);

    if (!copier.init(uri, copierOptions)) {
      return null;
    }
    latestCopier = copier;
    copier.start();
    return copier;
  }

  /** Only a copier passes {@code fromEmpty=false}. */
  @Override
  public @Nullable SnapshotWriter create(boolean fromEmpty) {
    if (fromEmpty) {
      return super.create(true);
    }
    try {
      // The library's table can list an incomplete file, so the checksums are computed again.
      createLinkDirectories();
      Files.deleteIfExists(temporaryDirectory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE));
      CopyWriter writer = new CopyWriter(requireNonNull(latestCopier));
      try (Stream<Path> paths = Files.walk(temporaryDirectory)) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          writer.addFile(
              temporaryDirectory.relativize(file).toString(),
              SnapshotDirectory.createFileMeta(SnapshotDirectory.computeChecksum(file)));
          checkNotCancelled();
        }
      }
      return writer;
    } catch (IOException | UncheckedIOException e) {
      logger.warn("Cannot continue the snapshot copy in {}: {}", temporaryDirectory, e.toString());
      checkNotCancelled();
      return super.create(true);
    }
  }

  /** The library's filter does not create the directory of a link. */
  private void createLinkDirectories() throws IOException {
    Files.createDirectories(temporaryDirectory);
    Path ownSnapshot =
        temporaryDirectory.resolveSibling(Snapshot.JRAFT_SNAPSHOT_PREFIX + getLastSnapshotIndex());
    if (Files.exists(ownSnapshot)) {
      for (Path directory : listDirectories(ownSnapshot)) {
        Files.createDirectories(temporaryDirectory.resolve(ownSnapshot.relativize(directory)));
      }
    }
  }

  /** Returns the directories below {@code root}, parents first. */
  private static List<Path> listDirectories(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.skip(1).filter(Files::isDirectory).toList();
    }
  }

  /** A cancelled copier must delete nothing, because the next one may already use the directory. */
  private static void checkNotCancelled() {
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("The snapshot copy was cancelled");
    }
  }

  private final class CopyWriter extends LocalSnapshotWriter {
    private final SnapshotCopier copier;

    CopyWriter(SnapshotCopier copier) {
      super(temporaryDirectory.toString(), ResumableSnapshotStorage.this, options);
      this.copier = copier;
    }

    /** Makes a failed copier skip the remaining files, each of which it would retry for 2 s. */
    @Override
    public @Nullable Message getFileMeta(String fileName) {
      return copier.isOk() ? super.getFileMeta(fileName) : LocalFileMeta.getDefaultInstance();
    }

    @Override
    public void close() throws IOException {
      if (isOk()) {
        for (Path directory : listDirectories(temporaryDirectory).reversed()) {
          if (MoreFiles.listFiles(directory).isEmpty()) {
            Files.delete(directory);
          }
        }
      }
      close(/* keepDataOnError= */ true);
    }
  }
}
