package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.google.common.primitives.Longs;
import io.yardmaster.consensus.proto.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.rocksdb.Options;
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
   * @throws DamagedFileException if the log is missing, or one of these entries is
   */
  static void scanLog(Path directory, LogPosition snapshotPosition, Consumer<LogEntry> consumer)
      throws IOException {
    try (Options options =
            new Options().setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
        RocksDB database = RocksDB.openReadOnly(options, directory.toString());
        RocksIterator iterator = database.newIterator()) {
      long expectedIndex = snapshotPosition.getIndex() + 1;
      iterator.seek(Longs.toByteArray(snapshotPosition.getIndex()));
      for (; iterator.isValid(); iterator.next()) {
        LogEntry entry = LogEntryV2CodecFactory.getInstance().decoder().decode(iterator.value());
        if (entry == null || entry.isCorrupted() || entry.getId().getIndex() > expectedIndex) {
          throw new DamagedFileException(directory, "no intact entry at index=" + expectedIndex);
        }
        if (entry.getId().getIndex() == expectedIndex) {
          consumer.accept(entry);
          expectedIndex++;
        } else if (!LogPositions.of(entry).equals(snapshotPosition)) {
          return; // The log predates an installed snapshot, and Raft will discard it.
        }
      }
      iterator.status();
    } catch (RocksDBException e) {
      throw isDamage(e)
          ? new DamagedFileException(directory, e.toString(), e)
          : new IOException("Cannot read " + directory + ": " + e.getMessage(), e);
    }
  }

  private static boolean isDamage(RocksDBException exception) {
    Status status = exception.getStatus();
    // The Java binding has no subcode for a missing file.
    return status == null
        || status.getCode() != Status.Code.IOError
        || String.valueOf(status.getState()).contains("No such file");
  }
}
