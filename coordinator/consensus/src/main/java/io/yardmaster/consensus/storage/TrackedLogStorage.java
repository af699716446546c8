package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import io.yardmaster.consensus.proto.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.RocksDBException;

/** The library's RocksDB log, reporting to {@link DurableState}. An exception stops the member. */
final class TrackedLogStorage extends RocksDBLogStorage {
  /** Truncated entries stay on disk, and are read by a restart, until this size forces a flush. */
  private static final long MAX_WRITE_AHEAD_LOG_BYTES = 2 << 20;

  private static final int KEPT_INFO_LOG_COUNT = 3;

  static {
    // The library's defaults would keep up to 1 GiB of truncated entries in memtables and logs.
    StorageOptionsFactory.registerRocksDBOptions(
        RocksDBLogStorage.class,
        StorageOptionsFactory.getDefaultRocksDBOptions()
            .setMaxTotalWalSize(MAX_WRITE_AHEAD_LOG_BYTES)
            .setKeepLogFileNum(KEPT_INFO_LOG_COUNT));
  }

  private final Path directory;
  private final DurableState state;

  TrackedLogStorage(String path, RaftOptions options, DurableState state) {
    super(path, options);
    directory = Path.of(path);
    this.state = state;
  }

  /**
   * Completes an interrupted {@link #truncateSuffix}. The library deletes the entries in one write
   * and its copies of their configurations in another, and would obey a copy that is left.
   */
  @Override
  public boolean init(LogStorageOptions options) {
    if (!super.init(options)) {
      return false;
    }
    ConfigurationManager configurations = options.getConfigurationManager();
    long configurationIndex = configurations.getLastConfiguration().getId().getIndex();
    long lastIndex = getLastLogIndex();
    if (configurationIndex <= lastIndex) {
      return true;
    }
    shutdown();
    try {
      LogDatabase.deleteConfigurations(directory, lastIndex + 1, configurationIndex + 1);
    } catch (RocksDBException e) {
      throw new UncheckedIOException(new IOException("Cannot truncate the log in " + directory, e));
    }
    configurations.truncateSuffix(0);
    return super.init(options);
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    int appendedCount = super.appendEntries(entries);
    try {
      state.addEntries(entries.subList(0, appendedCount));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return appendedCount;
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    LogEntry lastKeptEntry = getEntry(lastIndexKept);
    return truncateAfter(
        lastKeptEntry == null ? LogPositions.of(0, lastIndexKept) : LogPositions.of(lastKeptEntry));
  }

  /**
   * Discards a log that conflicts with an installed snapshot. The library's version destroys the
   * database, which a crash would make look like a lost log, and then stores an entry at {@code
   * nextLogIndex} that no leader wrote.
   */
  @Override
  public boolean reset(long nextLogIndex) {
    return truncateAfter(LogPositions.of(0, nextLogIndex - 1)) && truncatePrefix(nextLogIndex);
  }

  private boolean truncateAfter(LogPosition lastKeptPosition) {
    try {
      state.removeEntriesAfter(lastKeptPosition);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return getLastLogIndex() <= lastKeptPosition.getIndex()
        || super.truncateSuffix(lastKeptPosition.getIndex());
  }
}
