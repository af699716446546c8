package io.yardmaster.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.consensus.JournalStateMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Keeps every entry as a line of text; an entry's outcome is the number of lines. */
final class ListStateMachine implements JournalStateMachine<Integer> {
  static final String IDENTITY_LINE = "identity";

  /** A shared file of this size fails its own checksums. */
  static final int DAMAGED_FILE_BYTES = 13;

  private static final String FILE_NAME = "lines";

  private final List<String> lines = new ArrayList<>();
  private final Path sharedFile;
  private final int formatVersion;
  private volatile boolean defersIdentity;
  private volatile CompletableFuture<Void> applyGate = CompletableFuture.allOf();

  /** If {@code sharedFile} exists, every snapshot has a hard link to it. */
  ListStateMachine(Path sharedFile, int formatVersion) {
    this.formatVersion = formatVersion;
    this.sharedFile = sharedFile;
  }

  synchronized List<String> getLines() {
    return List.copyOf(lines);
  }

  /** Blocks the apply thread until the result is completed. */
  CompletableFuture<Void> blockApplyThread() {
    applyGate = new CompletableFuture<>();
    return applyGate;
  }

  @Override
  public synchronized Integer apply(long index, long term, ByteBuffer entry) {
    applyGate.join();
    lines.add(UTF_8.decode(entry).toString());
    return lines.size();
  }

  @Override
  public JournalStateMachine.Snapshot captureSnapshot() {
    List<String> capturedLines = getLines();
    return directory -> {
      Files.write(
          Files.createDirectory(directory.resolve("nested")).resolve(FILE_NAME), capturedLines);
      if (Files.exists(sharedFile)) {
        Files.createLink(directory.resolve(sharedFile.getFileName()), sharedFile);
      }
    };
  }

  @Override
  public Optional<String> findDamage(Path file) throws IOException {
    return isCheckedOnRead(file) && Files.size(file) == DAMAGED_FILE_BYTES
        ? Optional.of("block checksum mismatch")
        : Optional.empty();
  }

  @Override
  public boolean supportsJournalIdentity() {
    return !defersIdentity || getLines().contains(IDENTITY_LINE);
  }

  /** Imitates a feature level without identities, until {@link #IDENTITY_LINE} is applied. */
  void deferIdentity() {
    defersIdentity = true;
  }

  @Override
  public int getFormatVersion() {
    return formatVersion;
  }

  @Override
  public boolean isCheckedOnRead(Path file) {
    return file.endsWith(sharedFile.getFileName());
  }

  @Override
  public synchronized void loadSnapshot(Path directory) throws IOException {
    lines.clear();
    lines.addAll(Files.readAllLines(directory.resolve("nested").resolve(FILE_NAME)));
  }
}
