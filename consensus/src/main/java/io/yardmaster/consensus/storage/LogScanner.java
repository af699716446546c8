package io.yardmaster.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.google.common.primitives.Longs;
import io.yardmaster.consensus.proto.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;

/**
 * Reads a whole Raft log without changing it. The library would find a damaged entry only when it
 * needs it, and would silently drop everything after damage in RocksDB's write-ahead log.
 */
final class LogScanner {
  static {
    RocksDB.loadLibrary();
  }

  private LogScanner() {}

  /**
   * Passes the entries that follow the snapshot at {@code snapshotPosition} to {@code consumer}.
   *
   * @throws DamagedFileException if any part of the log is missing or corrupt
   */
  static void scanLog(Path directory, LogPosition snapshotPosition, Consumer<LogEntry> consumer)
      throws IOException {
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (DBOptions options =
            new DBOptions().setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
        ColumnFamilyOptions familyOptions = new ColumnFamilyOptions();
        RocksDB database =
            RocksDB.openReadOnly(
                options,
                directory.toString(),
                List.of(
                    new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions),
                    new ColumnFamilyDescriptor("Configuration".getBytes(UTF_8), familyOptions)),
                handles);
        RocksIterator entries = database.newIterator(handles.getFirst());
        RocksIterator configurations = database.newIterator(handles.getLast())) {
      long lastIndex = scanEntries(directory, entries, snapshotPosition, consumer);
      checkConfigurations(directory, configurations, snapshotPosition.getIndex(), lastIndex);
    } catch (RocksDBException e) {
      throw isDamage(e)
          ? new DamagedFileException(directory, e.toString(), e)
          : new IOException("Cannot read " + directory + ": " + e.getMessage(), e);
    }
  }

  /**
   * Also checks the entries before the snapshot, which followers may need. Returns the last index.
   */
  private static long scanEntries(
      Path directory,
      RocksIterator iterator,
      LogPosition snapshotPosition,
      Consumer<LogEntry> consumer)
      throws DamagedFileException, RocksDBException {
    long lastIndex = snapshotPosition.getIndex();
    boolean continuesSnapshot = true;
    for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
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
    return lastIndex;
  }

  /** Checks the library's copies of configuration entries, and its record of the first index. */
  private static void checkConfigurations(
      Path directory, RocksIterator iterator, long snapshotIndex, long lastIndex)
      throws DamagedFileException, RocksDBException {
    for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
      if (Arrays.equals(iterator.key(), RocksDBLogStorage.FIRST_LOG_IDX_KEY)) {
        long firstIndex = Longs.fromByteArray(iterator.value());
        if (firstIndex > snapshotIndex + 1) {
          throw new DamagedFileException(
              directory, "no snapshot precedes its firstIndex=" + firstIndex);
        }
      } else if (Longs.fromByteArray(iterator.key()) > lastIndex) {
        throw new DamagedFileException(
            directory, "a configuration follows its lastIndex=" + lastIndex);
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
