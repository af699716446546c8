package io.yardmaster.ingest.stream;

import com.google.common.base.Throwables;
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
 */
final class BlockPipeline {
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
  private final Deque<CompletableFuture<ConvertedBlock>> pendingBlocks = new ArrayDeque<>(0);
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
    if (!isParallel || block.getByteCount() > MAX_REUSED_BLOCK_BYTES) {
      consumeThrough(block);
      return;
    }
    pendingBlocks.add(
        CompletableFuture.supplyAsync(() -> block.mapping.convertBlock(block, load), workers));
    while (pendingBlocks.size() > MAX_PENDING_BLOCK_COUNT
        || (!pendingBlocks.isEmpty() && pendingBlocks.getFirst().isDone())) {
      consumeOldestBlock();
    }
  }

  /** Passes on all pending blocks, and then {@code block}. */
  void consumeThrough(InputBlock block) {
    consumePendingBlocks();
    inlineBytes += block.getByteCount();
    consumeBlock(block.mapping.convertBlock(block, load));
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

  private void consumeOldestBlock() {
    ConvertedBlock converted;
    try {
      converted = pendingBlocks.remove().join();
    } catch (CompletionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw e;
    }
    consumeBlock(converted);
  }

  private void consumeBlock(ConvertedBlock converted) {
    consumer.accept(converted);
    InputBlock block = converted.input();
    if (block.getByteCount() <= MAX_REUSED_BLOCK_BYTES) {
      block.clear();
      freeBlocks.push(block);
    }
  }
}
