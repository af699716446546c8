package io.yardmaster.resultcache.store;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.keyed.Arrangement;
import io.yardmaster.resultcache.keyed.HashRun;
import io.yardmaster.resultcache.keyed.KeyedColumns;
import io.yardmaster.resultcache.view.BuildPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one {@link Arrangement} from the storage nodes, in steps that wait in the build queue. */
final class ArrangementScan {
  /** A step that starts late may find that the nodes no longer have the version. */
  private static final int MAX_RUNNING_STEP_COUNT = 8;

  private static final int ROWS_PER_RUN = 1 << 16;
  private static final long MAX_BUFFERED_BYTES = 4 << 20;

  private final KeyedServices services;
  private final KeyedColumns layout;
  private final PartitionTablets tablets;
  private final ViewScanner scanner;
  private final LongConsumer spentNanos;
  private final BuildPlan plan;

  // Guarded by this.
  private final Queue<PartitionTablets> remainingSteps;
  private final List<HashRun> runs = new ArrayList<>();
  private final Reservation memory;
  private long reservedBytes;
  private long runBytes;

  ArrangementScan(
      KeyedServices services,
      KeyedColumns layout,
      Partition partition,
      ViewScanner scanner,
      LongConsumer spentNanos) {
    this.services = services;
    this.layout = layout;
    this.tablets = PartitionTablets.ofAllBuckets(partition);
    this.scanner = scanner;
    this.spentNanos = spentNanos;
    PlanNode scan =
        PlanNode.newBuilder()
            .setScan(PlanNode.Scan.newBuilder().addAllColumns(layout.columns()))
            .build();
    plan = new BuildPlan(List.of(scan), layout.getTypes());
    remainingSteps = new ArrayDeque<>(tablets.splitIntoSteps());
    memory = new Reservation(services.entries.mergeMemory());
  }

  /** Call either this or {@link #scanChecksum}, once. */
  CompletableFuture<Arrangement> scanPartition() {
    services.entries.metrics().scannedRows.increment((double) tablets.estimateScanCost());
    return scanRuns(MAX_RUNNING_STEP_COUNT, this::addRun)
        .thenCompose(_ -> mergeRuns())
        .whenComplete((_, _) -> releaseMemory());
  }

  /** Returns the {@link HashRun#computeChecksum} of the rows, and keeps none of them. */
  CompletableFuture<Long> scanChecksum() {
    LongAdder checksum = new LongAdder();
    return scanRuns(/* runningStepCount= */ 1, run -> checksum.add(run.computeChecksum(layout)))
        .thenApply(_ -> checksum.sum())
        .whenComplete((_, _) -> releaseMemory());
  }

  private CompletableFuture<?> scanRuns(int runningStepCount, Consumer<HashRun> runConsumer) {
    return KeyedServices.collectResults(
        Stream.generate(() -> scanNextStep(runConsumer)).limit(runningStepCount).toList());
  }

  private CompletableFuture<Boolean> scanNextStep(Consumer<HashRun> runConsumer) {
    PartitionTablets step = pollStep();
    if (step == null) {
      return completedFuture(true);
    }
    StepReader reader = new StepReader(scanner.startScan(plan, List.of(step)), runConsumer);
    reader.fetchRows();
    return reader.end.thenCompose(_ -> scanNextStep(runConsumer));
  }

  /** Compresses the rows of one step as they arrive. */
  private final class StepReader {
    final CompletableFuture<Boolean> end = new CompletableFuture<>();
    private final ViewScanner.Scan scan;
    private final Consumer<HashRun> runConsumer;
    private final List<Batch> batches = new ArrayList<>();
    private long rowCount;
    private long byteCount;

    StepReader(ViewScanner.Scan scan, Consumer<HashRun> runConsumer) {
      this.runConsumer = runConsumer;
      this.scan = scan;
    }

    void fetchRows() {
      var _ =
          scan.fetchRows()
              .thenAcceptAsync(this::handleRows, services.environment.buildExecutor())
              .exceptionally(
                  failure -> {
                    cancelSteps();
                    scan.close();
                    end.completeExceptionally(failure);
                    return null;
                  });
    }

    private void handleRows(Optional<Iterator<ViewScanner.PartitionRows>> rows) {
      long startNanos = services.getNanoTime();
      rows.ifPresent(pages -> pages.forEachRemaining(page -> addBatch(page.rows())));
      if (rows.isEmpty()) {
        flushBatches();
      }
      spentNanos.accept(services.getNanoTime() - startNanos);
      if (rows.isPresent()) {
        fetchRows();
        return;
      }
      spentNanos.accept(scan.getNodeNanos());
      scan.close();
      end.complete(true);
    }

    private void addBatch(Batch batch) {
      reserveBytes(batch.getRetainedBytes());
      batches.add(batch);
      rowCount += batch.getRowCount();
      byteCount += batch.getRetainedBytes();
      if (rowCount >= ROWS_PER_RUN || byteCount >= MAX_BUFFERED_BYTES) {
        flushBatches();
      }
    }

    private void flushBatches() {
      if (rowCount > 0) {
        runConsumer.accept(HashRun.ofRows(layout, batches));
      }
      reserveBytes(-byteCount);
      batches.clear();
      rowCount = 0;
      byteCount = 0;
    }
  }

  private synchronized @Nullable PartitionTablets pollStep() {
    return remainingSteps.poll();
  }

  private synchronized void cancelSteps() {
    remainingSteps.clear();
  }

  private synchronized void addRun(HashRun run) {
    runs.add(run);
    runBytes += run.getRetainedBytes();
    checkState(
        runBytes <= services.getMaxBytes(),
        "An arrangement of byteCount=%s exceeds maxBytes=%s",
        runBytes,
        services.getMaxBytes());
    reserveBytes(2 * run.getRetainedBytes()); // The merge copies it.
  }

  private synchronized void reserveBytes(long addedBytes) {
    memory.growTo(reservedBytes + addedBytes);
    reservedBytes += addedBytes;
    memory.shrinkTo(reservedBytes);
  }

  private synchronized void releaseMemory() {
    runs.clear();
    memory.release();
  }

  private synchronized HashRun.Merge createMerge() {
    return new HashRun.Merge(layout, runs, services.segmentMemory);
  }

  private CompletableFuture<Arrangement> mergeRuns() {
    HashRun.Merge merge = createMerge();
    return services
        .runSteps(merge.getStepCount(), merge::runStep, spentNanos)
        .thenApply(_ -> new Arrangement(layout, tablets.getVersion(), List.of(merge.finishRun())));
  }
}
