package io.yardmaster.query.cache;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.operator.FilterOperator;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ProjectOperator;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.plan.FilterPullUpAggregate;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.resource.AttemptResources;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Runs one stage without exchanges through the {@link ResultCache}.
 *
 * <p>Each partition is taken from the cache, awaited from a query that is scanning it, or claimed
 * and scanned; either as the exact fragment or as its {@link FilterPullUpAggregate}. A query
 * fulfills its own claims before it waits for others or for its client, so queries cannot wait in a
 * cycle. If a query gives up a claim, those that waited scan the partition themselves: one query's
 * failure or cancellation never fails another.
 */
public final class CachingStageRunner {
  /**
   * A wider stage is cached only if it recurs: its results by partition are far larger than its
   * total.
   */
  private static final int MAX_FIRST_RUN_PARTITION_COUNT = 8;

  /**
   * Rows that are neither aggregated nor limited are cached at once only from a scan this small.
   */
  private static final long MAX_FIRST_RUN_ROW_COUNT = 100_000;

  /**
   * Grouping and returning this many more rows of each tablet costs about as much as another call.
   */
  private static final int PULLED_UP_ROWS_PER_CALL = 256;

  private static final int MAX_MISSES_BEFORE_PULL_UP = 4;

  /** Every hit decodes and filters a whole pulled-up entry. */
  private static final long MAX_PULLED_UP_BYTES = 512 << 10;

  private final ResultCache cache;
  private final FragmentTemplate template;
  private final List<PartitionScan> partitions;
  private final AttemptResources resources;
  private final CacheRequest exact;
  private final IntList missingIndexes = new IntArrayList();

  public CachingStageRunner(
      ResultCache cache, FragmentTemplate template, AttemptResources resources) {
    this.cache = cache;
    this.template = template;
    this.partitions = template.getPartitions();
    this.resources = resources;
    this.exact = new CacheRequest(cache, template, resources);
  }

  public Operator openStage() {
    if (!isLikelySmall() && !recordOccurrence(exact)) {
      return scanPartitions(partitions);
    }
    FilterPullUpAggregate pulledUp = FilterPullUpAggregate.tryPullUpFilter(template.getRoot());
    List<Operator> parts = new ArrayList<>(3);
    if (pulledUp == null) {
      computeExactEntries(_ -> false, _ -> false, () -> {});
    } else {
      parts.add(readPulledUpEntries(pulledUp));
    }
    parts.add(exact.awaitRows(missingIndexes));
    if (!missingIndexes.isEmpty()) {
      parts.addFirst(scanPartitions(missingIndexes.intStream().mapToObj(partitions::get).toList()));
    }
    return parts.size() == 1 ? parts.getFirst() : new UnionAllOperator(template.getTypes(), parts);
  }

  private Operator scanPartitions(List<PartitionScan> selected) {
    cache.recordRequests(0, selected.size());
    return resources.createReader(
        resources.startStage(template.createScanStage(selected)), template.getTypes());
  }

  /**
   * Returns whether the fragment of the middle partition, which lacks range predicates, is known.
   */
  private boolean recordOccurrence(CacheRequest request) {
    return cache.recordOccurrence(request.getKey(partitions.size() / 2).fingerprint());
  }

  private boolean isLikelySmall() {
    return partitions.size() <= MAX_FIRST_RUN_PARTITION_COUNT
        && (template.reducesRows()
            || partitions.getFirst().buckets().size() == 1
            || PartitionScan.estimateRowCount(partitions) <= MAX_FIRST_RUN_ROW_COUNT);
  }

  /**
   * Skips each miss that {@code tryFindPulledUp} or {@code tryClaimPulledUp} accepts, and runs
   * {@code pulled-upScan} during its own scan.
   */
  private void computeExactEntries(
      IntPredicate tryFindPulledUp, IntPredicate tryClaimPulledUp, Runnable pulledUpScan) {
    IntPredicate tryFind = index -> exact.tryFind(index) || tryFindPulledUp.test(index);
    try (exact) {
      IntList misses = new IntArrayList();
      List<PartitionScan> scans = new ArrayList<>();
      for (int index = 0; index < partitions.size(); index++) {
        if (!tryFind.test(index)) {
          misses.add(index);
          scans.add(partitions.get(index));
        }
      }
      // Before the claims, so that no query waits for one that is itself in a queue.
      resources.admitScans(scans);
      for (int index : misses) {
        if (!tryFind.test(index) && !tryClaimPulledUp.test(index) && !exact.tryClaim(index)) {
          missingIndexes.add(index);
        }
      }
      exact.startScan();
      pulledUpScan.run();
      exact.finishScan();
    }
  }

  private Operator readPulledUpEntries(FilterPullUpAggregate pulledUp) {
    CacheRequest request = new CacheRequest(cache, template.withRoot(pulledUp.plan()), resources);
    // A query that never repeats would pay for all values of its filter, and serve no other.
    boolean isRecurring = recordOccurrence(request);
    try (request) {
      computeExactEntries(
          request::tryFind,
          index -> isRecurring && shouldPullUpFilter(request, index) && request.tryClaim(index),
          () -> scanPulledUp(request));
    }
    Operator rows = request.awaitRows(missingIndexes);
    List<DataType> types = rows.getTypes();
    List<Expr> originalColumns =
        IntStream.range(pulledUp.pulledUpColumnCount(), types.size())
            .<Expr>mapToObj(column -> new Expr.ColumnReference(column, types.get(column)))
            .toList();
    ExpressionCompiler compiler = resources.getCompiler();
    return new ProjectOperator(
        new FilterOperator(rows, compiler.compileFilter(pulledUp.predicate(), types)),
        originalColumns,
        compiler);
  }

  /**
   * Pulls the filter up once the exact scans of this version have cost about as much as the
   * pulled-up one adds.
   */
  private boolean shouldPullUpFilter(CacheRequest request, int index) {
    PartitionScan partition = partitions.get(index);
    long requiredMissCount =
        Math.min(
            MAX_MISSES_BEFORE_PULL_UP, partition.estimateRowsPerTablet() / PULLED_UP_ROWS_PER_CALL);
    return requiredMissCount == 0
        || cache.countMiss(request.getKey(index), partition.partition().visibleVersion())
            > requiredMissCount;
  }

  private static void scanPulledUp(CacheRequest request) {
    try {
      request.startScan();
      request.finishScan();
      request.markLargeResultsUncacheable(MAX_PULLED_UP_BYTES);
    } catch (EngineException | YardmasterException e) {
      // Rows that the query does not ask for may overflow or fill the memory, which is no error.
      if (e instanceof YardmasterException failure
          && failure.getCode() != ErrorCode.EVALUATION_ERROR
          && failure.getCode() != ErrorCode.MEMORY_LIMIT) {
        throw e;
      }
      request.markClaimsUncacheable();
    }
  }
}
