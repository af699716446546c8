package io.yardmaster.resultcache.disk;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.yardmaster.common.PrivateDirectories;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.resultcache.proto.LogId;
import io.yardmaster.resultcache.proto.VersionStamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link PartitionFiles} of all partitions. Confined to the thread of {@link DiskCache}. */
final class CacheDirectory {
  private static final Logger logger = LoggerFactory.getLogger(CacheDirectory.class);

  private final Path path;
  private final Map<Long, PartitionFiles> filesByPartitionId = new HashMap<>();

  CacheDirectory(Path path) {
    this.path = path;
  }

  /** Returns null if the partition, its table or its database has been dropped. */
  static @Nullable Partition findPartition(MetadataImage image, long partitionId) {
    Partition partition = image.partitions().get(partitionId);
    Catalog catalog = image.catalog();
    Table table = partition == null ? null : catalog.findTable(partition.tableId()).orElse(null);
    return table == null
            || catalog.recycleBin().containsKey(partitionId)
            || catalog.recycleBin().containsKey(table.id())
            || catalog.recycleBin().containsKey(table.databaseId())
        ? null
        : partition;
  }

  /** Reads the files of an earlier process, and deletes those of each partition without a log. */
  void openFiles(long nowNanos) throws IOException {
    if (!Files.isDirectory(path)) {
      return;
    }
    for (Path directory : MoreFiles.listFiles(path)) {
      Long partitionId = Longs.tryParse(directory.getFileName().toString());
      if (partitionId == null) {
        continue;
      }
      try {
        PartitionFiles files =
            PartitionFiles.openFiles(directory, DiskContext.MAX_DELTA_BYTES, nowNanos);
        if (!directory.equals(getPath(files.getPartitionId()))) {
          throw new IOException("Its log has partitionId=%d".formatted(files.getPartitionId()));
        }
        filesByPartitionId.put(partitionId, files);
      } catch (IOException | RuntimeException e) {
        logger.info("Deleting the cached results in {}: {}", directory, e.toString());
        PartitionFiles.deleteDirectory(directory);
      }
    }
  }

  List<PartitionFiles> listFiles() {
    return List.copyOf(filesByPartitionId.values());
  }

  @Nullable PartitionFiles findFiles(long partitionId) {
    return filesByPartitionId.get(partitionId);
  }

  boolean containsFiles(PartitionFiles files) {
    return files.equals(findFiles(files.getPartitionId()));
  }

  /** Starts the log of a partition without files at {@code head}. */
  void createFiles(long partitionId, ByteString origin, VersionStamp head, long nowNanos)
      throws IOException {
    Path directory = getPath(partitionId);
    PartitionFiles.deleteDirectory(directory);
    PrivateDirectories.createDirectories(directory);
    LogId id =
        LogId.newBuilder()
            .setOrigin(origin)
            .setPartitionId(partitionId)
            .setRandomId(ThreadLocalRandom.current().nextLong())
            .build();
    filesByPartitionId.put(
        partitionId,
        new PartitionFiles(directory, DeltaLog.createLog(directory, id, head, nowNanos)));
  }

  void deleteFiles(PartitionFiles files) throws IOException {
    filesByPartitionId.remove(files.getPartitionId());
    files.deleteFiles();
  }

  void deleteAllFiles() throws IOException {
    filesByPartitionId.values().forEach(PartitionFiles::closeSubscription);
    filesByPartitionId.clear();
    PartitionFiles.deleteDirectory(path);
  }

  private Path getPath(long partitionId) {
    return path.resolve(Long.toString(partitionId));
  }
}
