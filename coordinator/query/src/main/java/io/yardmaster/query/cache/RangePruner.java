package io.yardmaster.query.cache;

import com.google.common.collect.Iterables;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.ColumnUsage;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.RangeFilter;
import io.yardmaster.resultcache.store.CacheReader;
import io.yardmaster.resultcache.store.EntryDefinition;
import io.yardmaster.resultcache.store.MaintainedDefinition;
import io.yardmaster.resultcache.store.ScanRate;
import io.yardmaster.resultcache.view.ValueRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Prunes the partitions of one scan by the cached minimum and maximum of columns outside the
 * partition key. A partition whose range is unknown is kept. Confined to the query's thread.
 */
public final class RangePruner {
  private final Supplier<CacheReader> readers;
  private final RequestControl control;
  private final PhysicalPlan.TableScan scan;
  private final boolean mayEndEarly;

  /** {@code mayEndEarly} says that a limit may end the scan before it has read its partitions. */
  public RangePruner(
      Supplier<CacheReader> readers,
      RequestControl control,
      PhysicalPlan.TableScan scan,
      boolean mayEndEarly) {
    this.readers = readers;
    this.control = control;
    this.scan = scan;
    this.mayEndEarly = mayEndEarly;
  }

  /** Returns the partitions that the scan must read, but at least one, as a stage requires. */
  public List<PartitionScan> selectPartitions() {
    List<PartitionScan> partitions = scan.partitions();
    Expr predicate = scan.scan().predicate();
    if (predicate == null || partitions.size() == 1) {
      return partitions;
    }
    for (RangeFilter filter :
        RangeFilter.listFilters(scan.table(), scan.scan().columns(), predicate.getConjuncts())) {
      if (partitions.size() > 1) {
        partitions = applyFilter(filter, partitions);
      }
    }
    if (partitions.isEmpty()) {
      partitions =
          List.of(
              Collections.min(
                  scan.partitions(),
                  Comparator.comparingLong(PartitionScan::estimateRowsPerTablet)));
    }

    return partitions;
  }

  private List<PartitionScan> applyFilter(RangeFilter filter, List<PartitionScan> partitions) {
    List<PartitionRead> reads =
        partitions.stream()
            .map(partition -> new PartitionRead(partition, ScanRate.FULL_SCAN, List.of()))
            .toList();
    List<PartitionScan> selected = new ArrayList<>();
    try (CacheReader reader = readers.get()) {
      startReads(reader, filter, reads);
      for (PartitionRead partition : reads) {
        control.checkRunning();
        partition.awaitStates(control);
        PartitionScan remainder =
            partition.states == null
                ? partition.scan
                : filter.applyRange(
                    partition.scan, ValueRange.readState(partition.getViewStates().getFirst()));
        if (remainder != null) {
          selected.add(remainder);
        }
      }
    }
    return selected;
  }

  private void startReads(CacheReader reader, RangeFilter filter, List<PartitionRead> partitions) {
    List<List<EntryDefinition>> candidates =
        List.of(List.of(new MaintainedDefinition(ValueRange.defineView(filter.getColumn()))));
    List<PartitionRead> misses = new ArrayList<>();
    for (PartitionRead partition : partitions) {
      partition.read = reader.findStates(candidates, partition.tablets);
      if (partition.read == null && readsAllRows(partition.scan)) {
        misses.add(partition);
      }
    }
    // A lone miss is mostly the partition that gets the loads, which the query reads anyway.
    boolean awaitsBuilds = misses.size() > 1;
    if (awaitsBuilds) {
      var _ =
          control.awaitResult(
              reader.exchangeHistory(candidates.getFirst(), misses.getFirst().tablets));
    }
    for (PartitionRead partition : misses) {
      partition.read = reader.handleMiss(candidates, partition.tablets, awaitsBuilds);
    }
    reader.startBuilds();
  }

  /** Only such a scan builds a range, which needs every tablet and must not cost more than it. */
  private boolean readsAllRows(PartitionScan partition) {
    IntPredicate isFirstKeyColumn =
        index -> scan.table().getColumnIndex(scan.scan().columns().get(index).getColumnId()) == 0;
    return !mayEndEarly
        && !partition.hasPrunedBuckets()
        && !Iterables.any(
            partition.conjuncts(), conjunct -> ColumnUsage.usesColumn(conjunct, isFirstKeyColumn));
  }
}
