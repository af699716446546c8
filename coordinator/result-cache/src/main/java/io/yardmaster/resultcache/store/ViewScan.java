package io.yardmaster.resultcache.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.yardmaster.admission.Reservation;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Computes the states of one view over some partitions from the storage nodes. A large partition is
 * scanned a few tablets at a time, which bounds the cores and the memory that the nodes spend.
 */
final class ViewScan {
  /** The failure of a scan whose state in one partition exceeds the limit. */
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

  private final EntryDefinition definition;
  private final ViewScanner scanner;
  private final EntryStore store;
  private final CacheMetrics metrics;
  private final Executor executor;
  private final long maxBuilderBytes;
  private final CompletableFuture<Map<Long, EntryState>> result = new CompletableFuture<>();

  // Confined to the executor.
  private final Map<Long, EntryDefinition.Builder> builders = new HashMap<>();
  private final Queue<List<PartitionTablets>> remainingSteps = new ArrayDeque<>();
  private final Reservation memory;
  private long reservedBytes;
  private ViewScanner.@Nullable Scan scan;

  ViewScan(
      EntryDefinition definition,
      ViewScanner scanner,
      EntryStore store,
      EntryServices services,
      Executor workers) {
    this.definition = definition;
    this.scanner = scanner;
    this.store = store;
    this.executor = MoreExecutors.newSequentialExecutor(workers);
    this.memory = new Reservation(services.memory());
    this.metrics = services.metrics();
    this.maxBuilderBytes =
        Math.min(
            services.memory().getLimit() / 3,
            definition instanceof MaintainedDefinition ? Long.MAX_VALUE : MAX_SINGLE_VERSION_BYTES);
  }

  /** Returns the states by partition id. Cancelling the future ends the scan. Call it once. */
  CompletableFuture<Map<Long, EntryState>> computeStates(
      List<PartitionTablets> partitions, long maxFragmentCount) {
    var _ = result.whenCompleteAsync((_, _) -> releaseResources(), executor);
    runTask(
        () -> {
          partitions.forEach(
              tablets -> builders.put(tablets.partition().id(), definition.createBuilder()));
          if (partitions.size() == 1) {
            for (PartitionTablets part : partitions.getFirst().splitBuckets(maxFragmentCount)) {
              remainingSteps.add(List.of(part));
            }
          } else {
            remainingSteps.add(partitions);
          }
          startNextStep();
        });
    return result;
  }

  private void startNextStep() {
    if (remainingSteps.isEmpty()) {
      Map<Long, EntryState> states =
          Map.copyOf(Maps.transformValues(builders, EntryDefinition.Builder::finish));
      releaseResources();
      result.complete(states);
    } else {
      List<PartitionTablets> step = remainingSteps.remove();
      step.forEach(tablets -> metrics.scannedRows.increment((double) tablets.estimateScanCost()));
      scan = scanner.startScan(definition, step);
      fetchRows(scan);
    }
  }

  private void fetchRows(ViewScanner.Scan step) {
    CompletableFuture<Optional<Iterator<ViewScanner.PartitionRows>>> fetch = step.fetchRows();
    var _ = fetch.whenComplete((_, _) -> runTask(() -> handleRows(step, fetch.join())));
  }

  private void handleRows(
      ViewScanner.Scan step, Optional<Iterator<ViewScanner.PartitionRows>> rows) {
    if (rows.isPresent()) {
      rows.get().forEachRemaining(this::addRows);
      fetchRows(step);
    } else {
      step.close();
      startNextStep();
    }
  }

  private void addRows(ViewScanner.PartitionRows rows) {
    EntryDefinition.Builder builder = requireNonNull(builders.get(rows.partitionId()));
    long previousBytes = builder.getRetainedBytes();
    builder.addBatch(rows.rows());
    metrics.mergedRows.increment(rows.rows().getRowCount());
    long byteCount = builder.getRetainedBytes();
    if (byteCount > maxBuilderBytes) {
      throw new OversizedStateException(rows.partitionId(), byteCount);
    }
    store.evictEntriesFor(byteCount - previousBytes);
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
    if (scan != null) {
      scan.close();
      scan = null;
    }
  }
}
