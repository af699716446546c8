package io.yardmaster.metadata.history;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A {@link KeyValueStore} in RocksDB. It has no write-ahead log and starts empty: the journal
 * restores the last checkpoint and replays the entries after it.
 */
public final class RocksDbStore implements KeyValueStore, AutoCloseable {
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final long WRITE_BUFFER_BYTES = 32L << 20;
  private static final long BLOCK_BYTES = 16L << 10;
  private static final long BLOCK_CACHE_BYTES = 128L << 20;
  private static final long MAX_INFO_LOG_BYTES = 4L << 20;
  private static final int MAX_OPEN_FILES = 1_024;

  static {
    RocksDB.loadLibrary();
  }

  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  private final Path directory;
  private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final LRUCache blockCache = new LRUCache(BLOCK_CACHE_BYTES);

  /**
   * By default RocksDB keeps the filter and index of every file in memory, which grows with the
   * labels for ever. In partitions they are read on demand, into the bounded cache (S12).
   */
  private final BlockBasedTableConfig tableConfig =
      createTableConfig(filter).setBlockCache(blockCache);

  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setAvoidFlushDuringShutdown(true)
          .setWriteBufferSize(WRITE_BUFFER_BYTES)
          .setCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setMaxOpenFiles(MAX_OPEN_FILES)
          .setMaxLogFileSize(MAX_INFO_LOG_BYTES)
          .setKeepLogFileNum(2)
          .setTableFormatConfig(tableConfig);
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  /** Held exclusively to replace or close {@link #database}: a closed handle crashes the JVM. */
  private final ReadWriteLock handleLock = new ReentrantReadWriteLock();

  private RocksDB database;

  /** Opens an empty store, deleting what {@code directory} held. */
  public RocksDbStore(Path directory) throws IOException {
    this.directory = directory;
    clearDirectory();
    database = openDatabase();
  }

  /** RocksDB never modifies a table file, and checks the checksum of each block that it reads. */
  public static boolean isTableFile(Path file) {
    return file.toString().endsWith(".sst");
  }

  private static BlockBasedTableConfig createTableConfig(BloomFilter filter) {
    return new BlockBasedTableConfig()
        .setFilterPolicy(filter)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setBlockSize(BLOCK_BYTES)
        .setCacheIndexAndFilterBlocks(true);
  }

  /** Reads a checkpoint's table file or manifest, and describes what fails RocksDB's checksums. */
  public static Optional<String> findDamage(Path file) throws IOException {
    // Without the filter policy, RocksDB does not verify the partitions of the filter.
    try (BloomFilter readFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
        Options readOptions =
            new Options()
                .setMaxOpenFiles(MAX_OPEN_FILES)
                .setTableFormatConfig(createTableConfig(readFilter))) {
      if (isTableFile(file)) {
        try (SstFileReader reader = new SstFileReader(readOptions)) {
          reader.open(file.toString());
          reader.verifyChecksum();
        }
      } else if (file.getFileName().toString().startsWith("MANIFEST-")) {
        RocksDB.openReadOnly(readOptions, requireNonNull(file.getParent()).toString()).close();
      }
      return Optional.empty();
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.IOError) {
        throw new IOException("Cannot read " + file, e);
      }
      return Optional.of(e.toString());
    }
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    return runOperation(() -> Optional.ofNullable(database.get(key.toByteArray())))
        .map(ByteString::copyFrom)
        .orElse(null);
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> scanPrefix(
      ByteString prefix, ByteString startKey, int limit) {
    return runOperation(
        () -> {
          List<Map.Entry<ByteString, ByteString>> entries = new ArrayList<>();
          try (RocksIterator iterator = database.newIterator()) {
            iterator.seek(startKey.toByteArray());
            while (entries.size() < limit
                && iterator.isValid()
                && ByteString.copyFrom(iterator.key()).startsWith(prefix)) {
              entries.add(
                  Map.entry(
                      ByteString.copyFrom(iterator.key()), ByteString.copyFrom(iterator.value())));
              iterator.next();
            }
            iterator.status();
          }
          return entries;
        });
  }

  @Override
  public void putAll(Map<ByteString, ByteString> entries) {
    runOperation(
        () -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (Map.Entry<ByteString, ByteString> entry : entries.entrySet()) {
              if (entry.getValue().isEmpty()) {
                batch.delete(entry.getKey().toByteArray());
              } else {
                batch.put(entry.getKey().toByteArray(), entry.getValue().toByteArray());
              }
            }
            database.write(writeOptions, batch);
          }
          return entries;
        });
  }

  @Override
  public void saveCheckpoint(Path checkpointDirectory) {
    runOperation(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(checkpointDirectory.toString());
          }
          return checkpointDirectory;
        });
  }

  @Override
  public void restoreCheckpoint(Path checkpointDirectory) throws IOException {
    handleLock.writeLock().lock();
    try (Stream<Path> files = Files.list(checkpointDirectory)) {
      database.close();
      clearDirectory();
      for (Path file : files.toList()) {
        Path target = directory.resolve(file.getFileName());
        if (isTableFile(file)) {
          linkOrCopyFile(file, target);
        } else {
          Files.copy(file, target);
        }
      }
      database = openDatabase();
    } finally {
      handleLock.writeLock().unlock();
    }
  }

  @Override
  public void close() {
    handleLock.writeLock().lock();
    try (filter;
        blockCache;
        options;
        writeOptions) {
      database.close();
    } finally {
      handleLock.writeLock().unlock();
    }
  }

  @CanIgnoreReturnValue
  private <T> T runOperation(Operation<T> operation) {
    handleLock.readLock().lock();
    try {
      if (!database.isOwningHandle()) {
        throw new RocksDBException("The database is closed");
      }
      return operation.run();
    } catch (RocksDBException e) {
      throw new UncheckedIOException(new IOException("Label index failed in " + directory, e));
    } finally {
      handleLock.readLock().unlock();
    }
  }

  private static void linkOrCopyFile(Path source, Path target) throws IOException {
    try {
      Files.createLink(target, source);
    } catch (FileSystemException e) {
      // The journal can be on another file system. Any other cause fails the copy too.
      Files.copy(source, target);
    }
  }

  private void clearDirectory() throws IOException {
    Files.createDirectories(directory);
    MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private RocksDB openDatabase() throws IOException {
    try {
      return RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw new IOException("Cannot open the label index in " + directory, e);
    }
  }
}
