package io.yardmaster.query.lookup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.plan.Fragmenter;
import io.yardmaster.query.plan.StoredRows;
import io.yardmaster.query.pruning.KeySeeks;
import java.math.BigDecimal;
import java.util.List;

/**
 * Decides which join inputs are worth running first. Estimates cannot tell, since a filter's
 * selectivity is a guess. So any input is tried that may be small and can be abandoned early, if
 * its keys would turn a scan into seeks or avoid a shuffle.
 */
final class LookUpSelector {
  private final MetadataImage image;

  LookUpSelector(MetadataImage image) {
    this.image = image;
  }

  boolean isWorthTrying(LookUp lookUp) {
    LogicalPlan small = lookUp.getSmallInput();
    LogicalPlan large = lookUp.getLargeInput();
    if (!lookUp.isValid() || !mayBeSmall(small) || isSelective(large)) {
      return false;
    }
    LogicalPlan restricted =
        lookUp.restrictLargeInput((column, _) -> List.of(createSample(small.types().get(column))));
    if (lookUp.join().right().estimatedRowCount() > Fragmenter.MAX_BROADCAST_ROW_COUNT) {
      return lookUp.canBroadcast()
          || restricted.estimatedRowCount() <= Fragmenter.MAX_BROADCAST_ROW_COUNT;
    }
    if (reachesIndex(lookUp, restricted)) {
      return true;
    }
    // The plain plan is a broadcast, and the result cache may maintain its left input.
    boolean isCertainlySmall = isSelective(small);
    if (lookUp.isLeftSmall()
        && !isCertainlySmall
        && small.estimatedRowCount() > Fragmenter.MAX_GATHERED_PROBE_ROW_COUNT) {
      return false;
    }
    return countRowsOfFullScans(large) - countRowsOfFullScans(restricted)
        > (isCertainlySmall ? 0 : Fragmenter.MAX_DIMENSION_ROW_COUNT);
  }

  /**
   * Returns whether the keys in {@code restricted} are on an indexed column, and come from seeks.
   * Those of a filtered dimension belong to a panel, which the result cache serves better.
   */
  boolean reachesIndex(LookUp lookUp, LogicalPlan restricted) {
    return countRestrictedIndexes(restricted) > countRestrictedIndexes(lookUp.getLargeInput())
        && isSelective(lookUp.getSmallInput());
  }

  private long countRestrictedIndexes(LogicalPlan plan) {
    return Streams.stream(listScans(plan))
        .mapToLong(scan -> IndexSeek.countRestrictedIndexes(scan, image))
        .sum();
  }

  /** Returns whether {@code plan} filters a whole table, which a cached view would spare it. */
  boolean isFullScanWithFilter(LogicalPlan plan) {
    return isFilteredStream(plan) && !isSelective(plan);
  }

  /** Returns the names of the tables that {@code plan} reads. */
  List<String> listTableNames(LogicalPlan plan) {
    return Streams.stream(listScans(plan))
        .map(scan -> image.catalog().getTable(scan.tableId()).name())
        .toList();
  }

  private boolean mayBeSmall(LogicalPlan plan) {
    return (plan.estimatedRowCount() <= Fragmenter.MAX_BROADCAST_ROW_COUNT
            || isSelective(plan)
            || isFilteredStream(plan))
        && canRunAlone(plan);
  }

  /** A shared relation must be computed in the same attempt as its other references. */
  static boolean canRunAlone(LogicalPlan plan) {
    return !Iterables.any(listOperators(plan), LogicalPlan.Shared.class::isInstance);
  }

  /** Returns whether the rows pass a filter, and arrive while their scan still runs. */
  private static boolean isFilteredStream(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan scan -> scan.predicate() != null;
      case LogicalPlan.Filter _, LogicalPlan.Project _ ->
          isFilteredStream(plan.getInputs().getFirst());
      case LogicalPlan.Join join ->
          join.right().estimatedRowCount() <= Fragmenter.MAX_BROADCAST_ROW_COUNT
              && isFilteredStream(join.left());
      default -> false;
    };
  }

  /** Returns whether {@code plan} has scans, and all of them seek. */
  private boolean isSelective(LogicalPlan plan) {
    Iterable<LogicalPlan.Scan> scans = listScans(plan);
    return !Iterables.isEmpty(scans) && Iterables.all(scans, this::isSeek);
  }

  private long countRowsOfFullScans(LogicalPlan plan) {
    long rowCount = 0;
    for (LogicalPlan.Scan scan : listScans(plan)) {
      if (!isSeek(scan)) {
        rowCount += StoredRows.countRows(image, scan, Fragmenter.MAX_DIMENSION_ROW_COUNT);
      }
    }
    return rowCount;
  }

  private boolean isSeek(LogicalPlan.Scan scan) {
    Table table = image.catalog().getTable(scan.tableId());
    return scan.predicate() != null
        && KeySeeks.countSelectiveSeeks(table, scan.columns(), scan.predicate()).isPresent();
  }

  private static Iterable<LogicalPlan.Scan> listScans(LogicalPlan plan) {
    return Iterables.filter(listOperators(plan), LogicalPlan.Scan.class);
  }

  private static Iterable<LogicalPlan> listOperators(LogicalPlan plan) {
    return Traverser.forTree(LogicalPlan::getInputs).depthFirstPreOrder(plan);
  }

  private static Object createSample(DataType type) {
    if (Types.isString(type)) {
      return "";
    }
    return Types.isDecimal(type) ? BigDecimal.ZERO : Values.fromLong(0, type.getKind());
  }
}
