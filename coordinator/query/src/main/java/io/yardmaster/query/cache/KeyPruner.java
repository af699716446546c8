package io.yardmaster.query.cache;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.KeySeeks;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.resultcache.keyfilter.KeyFilters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Prunes the partitions of a scan whose predicate lists the values of the distribution key. */
public final class KeyPruner {
  private KeyPruner() {}

  /**
   * Returns the partitions that may have one of the keys, but at least one, as a stage requires.
   */
  public static List<PartitionScan> selectPartitions(
      KeyFilters filters, PhysicalPlan.TableScan scan) {
    List<PartitionScan> partitions = scan.partitions();
    Expr predicate = scan.scan().predicate();
    if (predicate == null || partitions.size() == 1) {
      return partitions;
    }
    Batch keys =
        ScanPruner.listDistributionKeys(
            scan.table(), scan.scan().columns(), predicate.getConjuncts());
    if (keys == null) {
      return partitions;
    }
    boolean isSeek =
        KeySeeks.countSelectiveSeeks(scan.table(), scan.scan().columns(), predicate).isPresent();
    KeyFilters.Probe probe = filters.new Probe(scan.table(), keys);
    List<PartitionScan> selected = new ArrayList<>();
    for (PartitionScan partition : partitions) {
      long tabletCost = KeyFilters.SEEK_COST + (isSeek ? 0 : partition.estimateRowsPerTablet());
      IntPredicate mayExist =
          probe.testKeys(partition.partition(), tabletCost * partition.buckets().size());
      if (IntStream.range(0, keys.getRowCount()).anyMatch(mayExist)) {
        selected.add(partition);
      }
    }
    return selected.isEmpty() ? partitions.subList(0, 1) : selected;
  }
}
