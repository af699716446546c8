package io.yardmaster.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The state that the journal's entries build. It starts empty at each process start; the journal
 * then loads the latest snapshot and applies the committed entries after it. All methods run on the
 * journal's apply thread.
 *
 * @param <R> the outcome of applying one entry
 */
public interface JournalStateMachine<R> {
  int FIRST_FORMAT_VERSION = 1;

  /** The state at one journal index. */
  @FunctionalInterface
  interface Snapshot {
    /**
     * Writes the state as files under the empty {@code directory}; subdirectories and hard links
     * are allowed. Called exactly once, off the apply thread, while later entries are applied. The
     * journal checksums and fsyncs the files afterwards.
     */
    void writeTo(Path directory) throws IOException;
  }

  /**
   * Applies a committed entry. Must be deterministic and must not throw. Indexes increase, with
   * gaps where the journal has entries of its own.
   */
  R apply(long index, long term, ByteBuffer entry);

  /** Captures the state after the last applied entry. Must be quick: it delays the next entry. */
  Snapshot captureSnapshot() throws IOException;

  /**
   * Replaces the whole state with a snapshot, at start or when this member lags behind the leader's
   * truncated log. The files have passed their checksums, unless {@link #isCheckedOnRead}. They
   * must not be modified, and are deleted later, so copy or hard-link those that stay in use.
   */
  void loadSnapshot(Path directory) throws IOException;

  /**
   * Returns whether every read of a snapshot's {@code file} fails rather than returns damaged data.
   * At start, the journal may verify such a file after loading it. Called on any thread.
   */
  default boolean isCheckedOnRead(Path file) {
    return false;
  }

  /**
   * Reads a snapshot's {@code file}, and describes its damage if it fails the checksums that it was
   * written with. A linked file can be much older than the journal's own checksum of it. Called on
   * any thread.
   */
  default Optional<String> findDamage(Path file) throws IOException {
    return Optional.empty();
  }

  /** Returns whether every member knows the entry that names the journal. Called on any thread. */
  default boolean supportsJournalIdentity() {
    return true;
  }

  /** Returns the format version that a new member must be able to read. Called on any thread. */
  default int getFormatVersion() {
    return FIRST_FORMAT_VERSION;
  }

  /** Returns the highest format version that this member can read. Called on any thread. */
  default int getMaxFormatVersion() {
    return getFormatVersion();
  }
}
