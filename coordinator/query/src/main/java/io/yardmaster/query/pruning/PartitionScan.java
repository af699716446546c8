package io.yardmaster.query.pruning;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Partition;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * The part of one partition that a scan reads, at the partition's visible version.
 *
 * @param buckets ascending, and not empty
 * @param conjuncts those of the scan's predicate that the partition's bounds do not imply, followed
 *     by {@code impliedConjunctCount} implied ones that only let nodes seek
 */
public record PartitionScan(
    Partition partition, IntList buckets, List<Expr> conjuncts, int impliedConjunctCount) {
  public PartitionScan(Partition partition, IntList buckets, List<Expr> conjuncts) {
    this(partition, buckets, conjuncts, 0);
  }

  public static int countTablets(List<PartitionScan> partitions) {
    int tabletCount = 0;
    for (PartitionScan partition : partitions) {
      tabletCount += partition.buckets.size();
    }
    return tabletCount;
  }

  /** Returns about how many rows the selected tablets store. */
  public static long estimateRowCount(List<PartitionScan> partitions) {
    long rowCount = 0;
    for (PartitionScan partition : partitions) {
      rowCount += partition.estimateRowsPerTablet() * partition.buckets.size();
    }
    return rowCount;
  }

  /** Removes {@code implied}, which every row satisfies, from the required conjuncts. */
  PartitionScan withoutConjuncts(List<Expr> implied) {
    List<Expr> remaining = new ArrayList<>(conjuncts);
    remaining.subList(0, conjuncts.size() - impliedConjunctCount).removeAll(new HashSet<>(implied));
    return new PartitionScan(partition, buckets, remaining, impliedConjunctCount);
  }

  public PartitionScan withBuckets(IntList otherBuckets) {
    return new PartitionScan(partition, otherBuckets, conjuncts, impliedConjunctCount);
  }

  public boolean hasEquality() {
    for (Expr conjunct : conjuncts) {
      if (conjunct instanceof Expr.Call call && call.function().equals("equal")) {
        return true;
      }
    }
    return false;
  }

  public boolean hasPrunedBuckets() {
    return buckets.size() < partition.layout().getBucketCount();
  }

  public long estimateRowsPerTablet() {
    return partition.rowCount() / partition.layout().getBucketCount();
  }
}
