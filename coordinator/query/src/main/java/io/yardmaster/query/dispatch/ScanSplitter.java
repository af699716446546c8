package io.yardmaster.query.dispatch;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Splits a node's share of a large scan into several fragments, because a node runs each fragment
 * on one thread. Nodes do not report their load, so a node counts as free by the large fragments
 * that this coordinator has open on it. Thread-safe.
 */
final class ScanSplitter {
  /** About 25 ms of scanning. Each further fragment also sends its own partial result. */
  private static final long MIN_ROWS_PER_FRAGMENT = 500_000;

  private final int maxFragmentsPerNode;

  /** Has a node's id once for each of its large fragments. Guarded by this. */
  private final Multiset<Long> busyNodeIds = HashMultiset.create();

  ScanSplitter(int maxFragmentsPerNode) {
    this.maxFragmentsPerNode = maxFragmentsPerNode;
  }

  /**
   * Returns the fragments of {@code scans}, which occupy their nodes until {@code group} closes.
   */
  List<NodeScan> splitScans(List<NodeScan> scans, FragmentGroup group) {
    DispatchContext context = group.getContext();
    boolean canSplit = context.extraFragmentsAllowed() && !context.failures().hasExhaustedMemory();
    List<NodeScan> fragments = new ArrayList<>(scans.size());
    for (NodeScan scan : scans) {
      long usefulCount = countUsefulFragments(scan);
      if (usefulCount == 0) {
        fragments.add(scan);
      } else {
        int count = reserveFragments(scan.nodeId(), canSplit ? usefulCount : 1);
        group.addCloseListener(() -> releaseFragments(scan.nodeId(), count));
        fragments.addAll(divideTablets(scan, count));
      }
    }
    return fragments;
  }

  private synchronized int reserveFragments(long nodeId, long requestedCount) {
    int freeCount = Math.max(1, maxFragmentsPerNode - busyNodeIds.count(nodeId));
    int count = Math.clamp(requestedCount, 1, freeCount);
    busyNodeIds.add(nodeId, count);
    return count;
  }

  private synchronized void releaseFragments(long nodeId, int count) {
    busyNodeIds.remove(nodeId, count);
  }

  /** Returns 0 for a small scan. The largest tablet bounds the gain, since it is not divided. */
  private static long countUsefulFragments(NodeScan scan) {
    long rowCount = 0;
    long rowsPerFragment = MIN_ROWS_PER_FRAGMENT;
    for (TabletScan tablet : scan.tablets()) {
      rowCount += tablet.partitionScan().estimateRowsPerTablet();
      rowsPerFragment = Math.max(rowsPerFragment, tablet.partitionScan().estimateRowsPerTablet());
    }
    return rowCount / rowsPerFragment;
  }

  /** Gives each tablet to the part with the fewest rows, which keeps the order of partitions. */
  private static List<NodeScan> divideTablets(NodeScan scan, int partCount) {
    List<NodeScan> parts =
        Stream.generate(() -> new NodeScan(scan.nodeId(), new ArrayList<>()))
            .limit(partCount)
            .toList();
    long[] rowCounts = new long[partCount];
    for (TabletScan tablet : scan.tablets()) {
      int index = Longs.indexOf(rowCounts, Longs.min(rowCounts));
      parts.get(index).tablets().add(tablet);
      rowCounts[index] += tablet.partitionScan().estimateRowsPerTablet();
    }
    return parts;
  }
}
