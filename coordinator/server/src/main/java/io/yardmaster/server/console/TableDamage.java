package io.yardmaster.server.console;

import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * The tablets of one table that have fewer live voting replicas than its replication factor.
 *
 * @param unwritableCount those without a live majority
 * @param unreadableCount those without a live replica
 */
record TableDamage(
    int degradedCount,
    int unwritableCount,
    int unreadableCount,
    List<Long> firstUnreadableTabletIds) {
  private static final int MAX_LISTED_TABLET_COUNT = 5;

  static TableDamage measure(List<Partition> partitions, LongPredicate isNodeAlive) {
    int degradedCount = 0;
    int unwritableCount = 0;
    List<Long> unreadableIds = new ArrayList<>();
    for (Partition partition : partitions) {
      TabletLayout layout = partition.layout();
      for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
        long liveCount =
            IntStream.range(layout.getFirstReplicaIndex(bucket), layout.getEndSlot(bucket))
                .filter(slot -> layout.isVoting(slot) && isNodeAlive.test(layout.getNodeId(slot)))
                .count();
        degradedCount += liveCount < layout.getReplicationFactor() ? 1 : 0;
        unwritableCount += liveCount < layout.getMajority(bucket) ? 1 : 0;
        if (liveCount == 0) {
          unreadableIds.add(layout.getTabletId(bucket));
        }
      }
    }
    return new TableDamage(
        degradedCount,
        unwritableCount,
        unreadableIds.size(),
        unreadableIds.stream().limit(MAX_LISTED_TABLET_COUNT).toList());
  }
}
