package io.yardmaster.metadata;

import com.google.common.collect.Iterables;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The tables that rows were copied from, directly or through other tables. A map of source indexes
 * has, by table id, the earliest journal index at which that table was read. The copy may lack its
 * later writes.
 */
public final class CopySources {
  private CopySources() {}

  /** Returns the source indexes of a query that reads {@code tableIds} in {@code image}. */
  public static Map<Long, Long> collectForQuery(Iterable<Long> tableIds, MetadataImage image) {
    SortedMap<Long, Long> sourceIndexes = new TreeMap<>();
    if (image.supports(Feature.COPY_SOURCES)) {
      for (long tableId : tableIds) {
        sourceIndexes.merge(tableId, image.journalIndex(), Math::min);
        Table table = image.catalog().getTable(tableId);
        addIndexes(sourceIndexes, table.events().getEmptyCopySourceIndexesMap());
        addIndexes(sourceIndexes, table.events().getRemovedSourceIndexesMap());
        for (PartitionIndex.Entry entry :
            Iterables.concat(
                table.partitions().getEntries(),
                table.partitions().streamTemporaryEntries().toList())) {
          addIndexes(
              sourceIndexes,
              image.getPartition(entry.id()).writes().copyState().getSourceIndexesMap());
        }
      }
    }
    return sourceIndexes;
  }

  /** Returns the source indexes of the rows of both arguments, in a deterministic order. */
  public static SortedMap<Long, Long> mergeIndexes(Map<Long, Long> first, Map<Long, Long> second) {
    SortedMap<Long, Long> result = new TreeMap<>(first);
    addIndexes(result, second);
    return result;
  }

  private static void addIndexes(Map<Long, Long> target, Map<Long, Long> sourceIndexes) {
    sourceIndexes.forEach((tableId, index) -> target.merge(tableId, index, Math::min));
  }
}
