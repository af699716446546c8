package io.yardmaster.resultcache.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.resultcache.view.BuildPlan;
import io.yardmaster.resultcache.view.ViewDefinition;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Computes the states of one definition over some partitions from the storage nodes.
 *
 * <p>A view of a large partition is scanned in <i>steps</i> of about one node core each. The first
 * step runs alone, and shows whether grouping on the nodes reduces the rows. If it does not, or if
 * a node lacks the memory for it, the nodes stream their rows instead.
 */
final class ViewScan {
  /**
   * The failure of a scan whose state in one partition exceeds the limit of its memory or its rows.
   */
  static final class OversizedStateException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long partitionId;
    final long byteCount;

    OversizedStateException(long partitionId, long byteCount) {
      super("The state of partitionId=%d needs byteCount=%d".formatted(partitionId, byteCount));
      this.partitionId = partitionId;
      this.byteCount = byteCount;
    }
  }

  /** Its query could have streamed these rows, and scans again if they are too many. */
  private static final long MAX_SINGLE_VERSION_BYTES = 4 << 20;

  /** One thread merges about as many rows as this many nodes can stream. */
  private static final long MAX_STREAMING_STEP_COUNT = 4;

  private final EntryDefinition definition;
  private final List<PartitionTablets> partitions;
  private final Long2LongMap rowCountsByPartition = new Long2LongOpenHashMap();
  private final ViewScanner scanner;
  private final BuildMeter meter;
  private final EventLoop clock;
  private final CacheMetrics metrics;
  private final Executor executor;
  private final long maxBuilderBytes;
  private final CompletableFuture<Map<Long, EntryState>> result = new CompletableFuture<>();

  // Confined to the executor.
  private final Map<Long, EntryDefinition.Builder> builders = new HashMap<>();
  private final Queue<List<PartitionTablets>> remainingSteps = new ArrayDeque<>();
  private final Reservation memory;
  private long reservedBytes;
  private final Map<ViewScanner.Scan, Long> scanCostsByRunningStep = new LinkedHashMap<>();
  private BuildPlan plan;
  private long maxRunningStepCount;
  private boolean isStreaming;
  private boolean hasFinishedStep;
  private long scannedRowCount;
  private long mergedRowCount;

  ViewScan(
      EntryDefinition definition,
      List<PartitionTablets> partitions,
      ViewScanner scanner,
      long maxRunningStepCount,
      BuildMeter meter,
      EntryServices services,
      Executor workers) {
    this.definition = definition;
    this.plan = definition.getBuildPlan();
    this.partitions = partitions;
    partitions.forEach(
        tablets -> rowCountsByPartition.put(tablets.partition().id(), tablets.estimateRowCount()));
    this.scanner = scanner;
    this.maxRunningStepCount = maxRunningStepCount;
    this.executor = MoreExecutors.newSequentialExecutor(workers);
    this.memory = new Reservation(services.mergeMemory());
    this.meter = meter;
    this.clock = services.clock();
    this.metrics = services.metrics();
    this.maxBuilderBytes =
        Math.min(
            services.mergeMemory().getLimit() / 2,
            definition instanceof MaintainedDefinition ? Long.MAX_VALUE : MAX_SINGLE_VERSION_BYTES);
  }

  long getSpentNanos() {
    return meter.getSpentNanos();
  }

  /** Returns the states by partition id. Cancelling the future ends the scan. Call it once. */
  CompletableFuture<Map<Long, EntryState>> computeStates() {
    var _ = result.whenCompleteAsync((_, _) -> releaseResources(), executor);
    runTask(this::startScan);
    return result;
  }

  private void startScan() {
    meter.addScan(sumScanCosts(partitions));
    partitions.forEach(
        tablets -> builders.put(tablets.partition().id(), definition.createBuilder()));
    if (partitions.size() == 1 && definition instanceof MaintainedDefinition(ViewDefinition view)) {
      partitions.getFirst().splitIntoSteps().forEach(step -> remainingSteps.add(List.of(step)));
      if (!isStreaming) {
        plan = new BuildPlan(view.getBuildPlan(remainingSteps.size()), plan.types());
      }
    } else {
      remainingSteps.add(partitions);
    }
    startSteps();
  }

  private void startSteps() {
    while (!remainingSteps.isEmpty()
        && scanCostsByRunningStep.size() < (hasFinishedStep ? maxRunningStepCount : 1)) {
      List<PartitionTablets> tablets = remainingSteps.remove();
      long scanCost = sumScanCosts(tablets);
      meter.startStep(scanCost);
      scannedRowCount += scanCost;
      metrics.scannedRows.increment((double) scanCost);
      ViewScanner.Scan step = scanner.startScan(plan, tablets);
      scanCostsByRunningStep.put(step, scanCost);
      fetchRows(step);
    }
    if (scanCostsByRunningStep.isEmpty()) {
      long startNanos = clock.nanoTime();
      Map<Long, EntryState> states =
          Map.copyOf(Maps.transformValues(builders, EntryDefinition.Builder::finish));
      meter.addWork(mergedRowCount, clock.nanoTime() - startNanos);
      releaseResources();
      result.complete(states);
    }
  }

  private static long sumScanCosts(List<PartitionTablets> tablets) {
    return tablets.stream().mapToLong(PartitionTablets::estimateScanCost).sum();
  }

  private void fetchRows(ViewScanner.Scan step) {
    CompletableFuture<Optional<Iterator<ViewScanner.PartitionRows>>> fetch = step.fetchRows();
    var _ = fetch.whenComplete((_, _) -> runTask(() -> handleFetch(step, fetch)));
  }

  private void handleFetch(
      ViewScanner.Scan step,
      CompletableFuture<Optional<Iterator<ViewScanner.PartitionRows>>> fetch) {
    if (!scanCostsByRunningStep.containsKey(step)) {
      return; // The scan has started again.
    }
    if (fetch.isCompletedExceptionally()) {
      handleFailure(fetch.exceptionNow());
      return;
    }
    Iterator<ViewScanner.PartitionRows> rows = fetch.resultNow().orElse(null);
    if (rows == null) {
      finishStep(step);
    } else {
      fetchRows(step); // The node produces its next page during the merge.
      rows.forEachRemaining(this::addRows);
    }
  }

  private void finishStep(ViewScanner.Scan step) {
    long scanCost = requireNonNull(scanCostsByRunningStep.remove(step));
    step.close();
    meter.finishStep(scanCost, step.getNodeNanos());
    if (!hasFinishedStep
        && !remainingSteps.isEmpty()
        && definition instanceof MaintainedDefinition(ViewDefinition view)
        && view.prefersStreaming(scannedRowCount, mergedRowCount)) {
      var _ = trySwitchToStreaming();
    }
    hasFinishedStep = true;
    startSteps();
  }

  private void handleFailure(Throwable failure) {
    if (YardmasterException.from(failure).getCode() == ErrorCode.MEMORY_LIMIT
        && trySwitchToStreaming()) {
      releaseResources(); // Some rows of the failed step may have been merged.
      startScan();
    } else {
      result.completeExceptionally(failure);
    }
  }

  private boolean trySwitchToStreaming() {
    if (isStreaming || !(definition instanceof MaintainedDefinition(ViewDefinition view))) {
      return false;
    }
    plan = view.createStreamingPlan();
    isStreaming = true;
    maxRunningStepCount = Math.min(maxRunningStepCount, MAX_STREAMING_STEP_COUNT);
    return true;
  }

  private void addRows(ViewScanner.PartitionRows rows) {
    EntryDefinition.Builder builder = requireNonNull(builders.get(rows.partitionId()));
    long previousBytes = builder.getRetainedBytes();
    long startNanos = clock.nanoTime();
    builder.addBatch(plan.conversion().apply(rows.rows()));
    meter.addWork(rows.rows().getRowCount(), clock.nanoTime() - startNanos);
    mergedRowCount += rows.rows().getRowCount();
    metrics.mergedRows.increment(rows.rows().getRowCount());
    long byteCount = builder.getRetainedBytes();
    if (byteCount > maxBuilderBytes
        || builder.isCostlierThanScan(rowCountsByPartition.get(rows.partitionId()))) {
      throw new OversizedStateException(rows.partitionId(), byteCount);
    }

    reservedBytes += byteCount - previousBytes;
    memory.growTo(reservedBytes);
  }

  private void runTask(Runnable task) {
    executor.execute(
        () -> {
          try {
            if (!result.isDone()) {
              task.run();
            }
          } catch (RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
  }

  private void releaseResources() {
    builders.clear();
    memory.release();
    reservedBytes = 0;
    remainingSteps.clear();
    scanCostsByRunningStep.keySet().forEach(ViewScanner.Scan::close);
    scanCostsByRunningStep.clear();
  }
}
