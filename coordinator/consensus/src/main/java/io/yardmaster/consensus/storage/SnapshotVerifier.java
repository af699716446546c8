package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import io.yardmaster.consensus.JournalStateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the stored snapshot without making the start slower as the labels accumulate.
 *
 * <p>A file that the state machine checks on every read cannot cause a wrong answer, so its
 * checksum can wait until the member runs. Damage that is found then stops the member, and the next
 * start reads everything first, which leads to the repair.
 */
public final class SnapshotVerifier {
  /** This much is read in a fraction of a second, which is cheaper than a second start. */
  public static final long MAX_UNDEFERRED_BYTES = 64L << 20;

  private static final Logger logger = LoggerFactory.getLogger(SnapshotVerifier.class);

  private final JournalDirectory directory;
  private final JournalStateMachine<?> stateMachine;
  private volatile Set<String> deferredNames = Set.of();

  public SnapshotVerifier(JournalDirectory directory, JournalStateMachine<?> stateMachine) {
    this.directory = directory;
    this.stateMachine = stateMachine;
  }

  /** Verifies what cannot wait, or throws {@link DamagedFileException}. */
  Optional<SnapshotMeta> verifyAtStart() throws IOException {
    Optional<SnapshotDirectory> snapshot = directory.findLatestSnapshot();
    if (snapshot.isEmpty()) {
      return Optional.empty();
    }
    boolean hasFailed = Files.exists(directory.failureMarkerFile());
    Set<String> names = hasFailed ? Set.of() : selectDeferredNames(snapshot.get());
    SnapshotMeta meta = snapshot.get().verifyFilesExcept(names);
    if (hasFailed) {
      snapshot.get().verifyContents(stateMachine);
    }
    deferredNames = names;
    Files.deleteIfExists(directory.failureMarkerFile());
    return Optional.of(meta);
  }

  /**
   * Reads the files that {@link #verifyAtStart} skipped, or throws {@link DamagedFileException}.
   */
  public void verifyDeferredFiles() throws IOException {
    for (String name : deferredNames) {
      verifyInLatestSnapshot(name);
    }
    if (!deferredNames.isEmpty()) {
      logger.info("Verified the remaining {} files of the snapshot", deferredNames.size());
    }
  }

  /**
   * Makes the next start defer nothing. Call it on any fatal error, because replay can meet the
   * damage before the checksum does, and would then do so at every start.
   */
  public void requestFullVerification() {
    try {
      Files.write(directory.failureMarkerFile(), new byte[0]);
    } catch (IOException e) {
      logger.warn("Cannot create {}: {}", directory.failureMarkerFile(), e.toString());
    }
  }

  private Set<String> selectDeferredNames(SnapshotDirectory snapshot) throws IOException {
    Path root = snapshot.directory();
    Set<String> names =
        snapshot.listStateFileNames().stream()
            .filter(name -> stateMachine.isCheckedOnRead(root.resolve(name)))
            .filter(name -> Files.exists(root.resolve(name)))
            .collect(Collectors.toSet());
    long totalBytes = names.stream().mapToLong(name -> root.resolve(name).toFile().length()).sum();
    return totalBytes > MAX_UNDEFERRED_BYTES ? names : Set.of();
  }

  /** A newer snapshot can replace the directory at any time, and links the files that remain. */
  private void verifyInLatestSnapshot(String name) throws IOException {
    Optional<SnapshotDirectory> snapshot = directory.findLatestSnapshot();
    try {
      if (snapshot.isPresent()) {
        snapshot.get().verifyFileIfListed(name);
      }
    } catch (IOException e) {
      if (snapshot.equals(directory.findLatestSnapshot())) {
        throw e;
      }
      verifyInLatestSnapshot(name);
    }
  }
}
