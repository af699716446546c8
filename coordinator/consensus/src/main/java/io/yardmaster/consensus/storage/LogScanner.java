package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.google.common.primitives.Longs;
import io.yardmaster.consensus.proto.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a whole Raft log without changing it. The library would find a damaged entry only when it
 * needs it, and would silently drop everything after damage in RocksDB's write-ahead log.
 */
final class LogScanner {
  private static final Logger logger = LoggerFactory.getLogger(LogScanner.class);

  private LogScanner() {}

  /**
   * Passes the entries that follow the snapshot at {@code snapshotPosition} to {@code consumer}.
   *
   * @throws DamagedFileException if any part of the log is missing or corrupt
   */
  static void scanLog(Path directory, LogPosition snapshotPosition, Consumer<LogEntry> consumer)
      throws IOException {
    try (LogDatabase database = openDatabase(directory);
        RocksIterator entries = database.createEntryIterator()) {
      database.verifyConfigurations();
      long firstIndex = database.readFirstIndex();
      if (firstIndex > snapshotPosition.getIndex() + 1) {
        throw new DamagedFileException(
            directory, "no snapshot precedes its firstIndex=" + firstIndex);
      }
      // The library deletes earlier entries without an fsync, so a power loss can restore them.
      entries.seek(Longs.toByteArray(firstIndex));
      scanEntries(directory, entries, snapshotPosition, consumer);
    } catch (RocksDBException e) {
      throw isDamage(e)
          ? new DamagedFileException(directory, e.toString(), e)
          : new IOException("Cannot read " + directory + ": " + e.getMessage(), e);
    }
  }

  /** The strict recovery mode accepts a last record that is cut short, but none with a hole. */
  private static LogDatabase openDatabase(Path directory) throws IOException, RocksDBException {
    try {
      return LogDatabase.openReadOnly(directory, WALRecoveryMode.TolerateCorruptedTailRecords);
    } catch (RocksDBException e) {
      if (!Files.isDirectory(directory)
          || !isDamage(e)
          || !TornWriteDetector.isLastWriteTorn(directory)) {
        throw e;
      }
      logger.warn("Discarding the incomplete last write in {}: {}", directory, e.getMessage());
      return LogDatabase.openReadOnly(directory, WALRecoveryMode.PointInTimeRecovery);
    }
  }

  /** Also checks the entries before the snapshot, which followers may need. */
  private static void scanEntries(
      Path directory,
      RocksIterator iterator,
      LogPosition snapshotPosition,
      Consumer<LogEntry> consumer)
      throws DamagedFileException, RocksDBException {
    long lastIndex = snapshotPosition.getIndex();
    boolean continuesSnapshot = true;
    for (; iterator.isValid(); iterator.next()) {
      LogEntry entry = LogEntryV2CodecFactory.getInstance().decoder().decode(iterator.value());
      if (entry == null || entry.isCorrupted() || entry.getId().getIndex() > lastIndex + 1) {
        throw new DamagedFileException(
            directory,
            "a missing or corrupt entry at or before index=" + Longs.fromByteArray(iterator.key()));
      }
      if (entry.getId().getIndex() == snapshotPosition.getIndex()) {
        // Otherwise the log predates an installed snapshot, and Raft will discard it.
        continuesSnapshot = LogPositions.of(entry).equals(snapshotPosition);
      } else if (entry.getId().getIndex() > snapshotPosition.getIndex()) {
        lastIndex++;
        if (continuesSnapshot) {
          consumer.accept(entry);
        }
      }
    }
    iterator.status();
  }

  private static boolean isDamage(RocksDBException exception) {
    Status status = exception.getStatus();
    // The Java binding has no subcode for a missing file.
    return status == null
        || status.getCode() != Status.Code.IOError
        || String.valueOf(status.getState()).contains("No such file");
  }
}
