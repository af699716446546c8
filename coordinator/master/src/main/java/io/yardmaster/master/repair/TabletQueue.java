package io.yardmaster.master.repair;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A set of tablets that takes them in a circle, in the order of their hashes. Tablets arrive one
 * node's report at a time. In that order, all running repairs would wait for the clone slots of one
 * node, and the nodes of a zone would catch up one after the other.
 */
final class TabletQueue {
  private final NavigableSet<TabletKey> tablets =
      new TreeSet<>(
          Comparator.comparingLong(TabletQueue::computeHash)
              .thenComparingLong(TabletKey::partitionId)
              .thenComparingInt(TabletKey::bucket));
  private @Nullable TabletKey lastRemoved;

  void addTablet(TabletKey tablet) {
    tablets.add(tablet);
  }

  boolean isEmpty() {
    return tablets.isEmpty();
  }

  /** The queue must not be empty. A tablet waits for at most one round. */
  TabletKey removeNext() {
    TabletKey next = lastRemoved == null ? null : tablets.higher(lastRemoved);
    lastRemoved = next == null ? tablets.first() : next;
    tablets.remove(lastRemoved);
    return lastRemoved;
  }

  private static long computeHash(TabletKey tablet) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(tablet.partitionId()) + tablet.bucket());
  }
}
