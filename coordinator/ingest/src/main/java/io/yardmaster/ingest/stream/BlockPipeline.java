package io.yardmaster.ingest.stream;

import com.google.common.base.Throwables;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.Load;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Converts the blocks of one load, and passes them on in input order on the load's own thread. Once
 * a load has proved large, workers convert its blocks while that thread reads the next ones.
 *
 * <p>Expressions stay on the load's thread. Their time has no bound in the size of a block, and
 * only there does the load's {@code RequestControl} pause or stop them.
 */
final class BlockPipeline {
  private record PendingBlock(EvaluatedBlock evaluated, CompletableFuture<Batch> columns) {}

  /** A block and its converted columns fit the L2 cache. */
  static final int BLOCK_BYTES = 256 * 1024;

  /** A block exceeds this size only by a long row. */
  static final int MAX_REUSED_BLOCK_BYTES = 2 * BLOCK_BYTES;

  /** A handover costs CPU time, which is worth spending only on a load that takes long. */
  private static final long MIN_PARALLEL_BYTES = 8 << 20;

  private static final int MAX_PENDING_BLOCK_COUNT = 4;

  /** A block's arrays with their spare capacity, and its converted columns. */
  private static final long PENDING_BLOCK_BYTES = 4L * BLOCK_BYTES;

  private final Load load;
  private final Executor workers;
  private final Consumer<ConvertedBlock> consumer;
  private final Deque<PendingBlock> pendingBlocks = new ArrayDeque<>(0);
  private final Deque<InputBlock> freeBlocks = new ArrayDeque<>(1);
  private long inlineBytes;
  private boolean isParallel;

  BlockPipeline(Load load, Executor workers, Consumer<ConvertedBlock> consumer) {
    this.load = load;
    this.workers = workers;
    this.consumer = consumer;
  }

  /** Returns an empty block for the fields of {@code mapping}. */
  InputBlock takeEmptyBlock(ColumnMapping mapping) {
    InputBlock block = freeBlocks.poll();
    return block != null && block.mapping.equals(mapping) ? block : new InputBlock(mapping);
  }

  /** The consumer receives {@code block} in this call or a later one. */
  void submitBlock(InputBlock block) {
    if (!isParallel && inlineBytes >= MIN_PARALLEL_BYTES) {
      isParallel = load.getMemory().tryAddSpareBytes(MAX_PENDING_BLOCK_COUNT * PENDING_BLOCK_BYTES);
    }
    EvaluatedBlock evaluated = block.mapping.evaluateFields(block);
    if (!isParallel || evaluated.byteCount() > MAX_REUSED_BLOCK_BYTES) {
      convertInline(evaluated);
      return;
    }
    pendingBlocks.add(
        new PendingBlock(
            evaluated,
            CompletableFuture.supplyAsync(
                () -> block.mapping.convertColumns(evaluated, load), workers)));
    while (pendingBlocks.size() > MAX_PENDING_BLOCK_COUNT
        || (!pendingBlocks.isEmpty() && pendingBlocks.getFirst().columns().isDone())) {
      consumeOldestBlock();
    }
  }

  /** Passes on all pending blocks, and then {@code block}. */
  void consumeThrough(InputBlock block) {
    convertInline(block.mapping.evaluateFields(block));
  }

  void consumePendingBlocks() {
    while (!pendingBlocks.isEmpty()) {
      consumeOldestBlock();
    }
  }

  /** Ends parallel conversion, until the load has proved large again. */
  void releaseMemory() {
    consumePendingBlocks();
    freeBlocks.clear();
    isParallel = false;
    inlineBytes = 0;
  }

  private void convertInline(EvaluatedBlock evaluated) {
    consumePendingBlocks();
    inlineBytes += evaluated.input().getByteCount();
    consumeBlock(evaluated, evaluated.input().mapping.convertColumns(evaluated, load));
  }

  private void consumeOldestBlock() {
    PendingBlock pending = pendingBlocks.remove();
    Batch columns;
    try {
      columns = pending.columns().join();
    } catch (CompletionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw e;
    }
    consumeBlock(pending.evaluated(), columns);
  }

  private void consumeBlock(EvaluatedBlock evaluated, Batch columns) {
    InputBlock block = evaluated.input();
    consumer.accept(block.mapping.filterRows(evaluated, columns));
    if (block.getByteCount() <= MAX_REUSED_BLOCK_BYTES) {
      block.clear();
      freeBlocks.push(block);
    }
  }
}
