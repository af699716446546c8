package io.yardmaster.statement.session;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.statement.support.TableName;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Optional;

/**
 * Stands in for LOCK TABLES ... READ LOCAL without stopping loads: it accepts reads as long as
 * there was one moment at which all their tables had the contents that they return. Not
 * thread-safe.
 */
final class OptimisticReadLock {
  /** Stands for the tables of any view, and counts as changed by every journal entry. */
  private static final long VIEW_ID = 0;

  private final LongSet readTableIds = new LongOpenHashSet();

  /** As of that moment. Hashes, because an image would retain the whole outdated catalog. */
  private final Long2LongMap hashesByTableId = new Long2LongOpenHashMap();

  /** Returns false if reading {@code name} from {@code image} could contradict an earlier read. */
  boolean tryRead(MetadataImage image, TableName name) {
    Optional<Table> table = image.catalog().findTable(name.database(), name.table());
    long tableId = table.map(Table::id).orElse(VIEW_ID);
    if (!isUnchanged(image, tableId)) {
      if (!readTableIds.longStream().allMatch(id -> isUnchanged(image, id))) {
        return false;
      }
      // The earlier results still hold, so the moment becomes the present.
      hashesByTableId.clear();
      hashesByTableId.put(VIEW_ID, hashContents(image, VIEW_ID));
      for (long id : image.catalog().tables().keySet()) {
        hashesByTableId.put(id, hashContents(image, id));
      }
    }
    readTableIds.add(tableId);
    return true;
  }

  private boolean isUnchanged(MetadataImage image, long tableId) {
    return hashesByTableId.containsKey(tableId)
        && hashesByTableId.get(tableId) == hashContents(image, tableId);
  }

  private static long hashContents(MetadataImage image, long tableId) {
    Table table = image.catalog().findTable(tableId).orElse(null);
    if (table == null) {
      return image.journalIndex();
    }
    Hasher hasher = Hashing.murmur3_128().newHasher().putUnencodedChars(table.name());
    for (PartitionIndex.Entry entry : table.partitions().getEntries()) {
      long version = image.getPartition(entry.id()).visibleVersion();
      if (version > Partition.INITIAL_VERSION) {
        hasher.putLong(entry.id()).putLong(version);
      }
    }
    return hasher.hash().asLong();
  }
}
