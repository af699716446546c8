package io.yardmaster.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/**
 * The Raft library's RocksDB database, while the library does not have it open. One column family
 * holds the entries by index. The other holds copies of the configuration entries, and the first
 * index.
 */
final class LogDatabase implements AutoCloseable {
  static {
    RocksDB.loadLibrary();
  }

  private final DBOptions options = new DBOptions();
  private final ColumnFamilyOptions familyOptions = new ColumnFamilyOptions();
  private final RocksDB database;
  private final ColumnFamilyHandle entries;
  private final ColumnFamilyHandle configurations;

  private LogDatabase(Path directory, WALRecoveryMode recoveryMode, boolean writable)
      throws RocksDBException {
    options.setWalRecoveryMode(recoveryMode);
    List<ColumnFamilyDescriptor> families =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions),
            new ColumnFamilyDescriptor("Configuration".getBytes(UTF_8), familyOptions));
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      database =
          writable
              ? RocksDB.open(options, directory.toString(), families, handles)
              : RocksDB.openReadOnly(options, directory.toString(), families, handles);
    } catch (RocksDBException e) {
      closeOptions();
      throw e;
    }
    entries = handles.getFirst();
    configurations = handles.getLast();
  }

  static LogDatabase openReadOnly(Path directory, WALRecoveryMode recoveryMode)
      throws RocksDBException {
    return new LogDatabase(directory, recoveryMode, /* writable= */ false);
  }

  /** Durably deletes the copies of configuration entries in {@code [startIndex, endIndex)}. */
  static void deleteConfigurations(Path directory, long startIndex, long endIndex)
      throws RocksDBException {
    try (LogDatabase log =
            new LogDatabase(directory, WALRecoveryMode.PointInTimeRecovery, /* writable= */ true);
        WriteOptions writeOptions = new WriteOptions().setSync(true)) {
      log.database.deleteRange(
          log.configurations,
          writeOptions,
          Longs.toByteArray(startIndex),
          Longs.toByteArray(endIndex));
    }
  }

  /** Returns the index below which the log is truncated, although entries may still be stored. */
  long readFirstIndex() throws RocksDBException {
    byte[] value = database.get(configurations, RocksDBLogStorage.FIRST_LOG_IDX_KEY);
    return value == null ? 1 : Longs.fromByteArray(value);
  }

  /** Reads the copies of the configurations, at whose damage the library silently stops reading. */
  void verifyConfigurations() throws RocksDBException {
    try (RocksIterator iterator = database.newIterator(configurations)) {
      iterator.seekToFirst();
      while (iterator.isValid()) {
        iterator.next();
      }
      iterator.status();
    }
  }

  RocksIterator createEntryIterator() {
    return database.newIterator(entries);
  }

  /** Returns RocksDB's number of the last write that it has recovered. */
  long getLatestSequenceNumber() {
    return database.getLatestSequenceNumber();
  }

  @Override
  public void close() {
    database.close();
    closeOptions();
  }

  private void closeOptions() {
    familyOptions.close();
    options.close();
  }
}
