package io.yardmaster.ingest;

import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.lookup.ReadValidator;
import io.yardmaster.ingest.lookup.ValidatingLoadWriter;
import io.yardmaster.ingest.rewrite.LoadTranslator;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.LoadLabel;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The transaction of a streamed load, which outlives the switch of a rewrite. If it begins during a
 * rewrite, it keeps its rows in a spill file, and after a switch writes them again at its end. Any
 * other one makes the switch wait, as does that repetition. Used by the load's thread.
 */
final class RepeatableLoadWriter {
  private final KeyLookup lookup;
  private final TransactionContext context;
  private final WriteSchema schema;
  private final CommitOptions options;
  private final LoadKeyChecks keyChecks;
  private final LoadMemory memory;
  private Runnable unblockSwitch;
  private @Nullable SpilledRows copy;
  private Attempt attempt;

  /** Why {@link #attempt} was aborted, if a switch has overtaken it. */
  private @Nullable YardmasterException interruption;

  RepeatableLoadWriter(
      KeyLookup lookup,
      WriteSchema schema,
      CommitOptions options,
      LoadKeyChecks keyChecks,
      LoadMemory memory) {
    this.lookup = lookup;
    this.schema = schema;
    this.options = options;
    this.keyChecks = keyChecks;
    this.memory = memory;
    context = lookup.context();
    attempt = new Attempt();
    // In this order, a rewrite that starts meanwhile finds the load either registered or copied.
    unblockSwitch = context.rewriteLog().registerUnrepeatableLoad(schema.tableId());
    if (options.readVersions().isEmpty()
        && context.canRepeatWrites()
        && context.getImage().catalog().rewrites().find(schema.tableId()).isPresent()) {
      try {
        copy = new SpilledRows(memory.createSpillFile(), schema, _ -> 1);
        unblockSwitch.run();
      } catch (YardmasterException _) {
        // Without a spill directory, the switch waits.
      }
    }
  }

  /** See {@link ValidatingLoadWriter#setReadValidator}. */
  void setReadValidator(ReadValidator validator) {
    attempt.writer.setReadValidator(validator);
  }

  void writeRows(PartitionedRows rows, LongSupplier deadline) {
    copyRows(rows);
    runStep(() -> attempt.writeRows(rows, deadline));
  }

  /** See {@link ValidatingLoadWriter#awaitWrites}. */
  void awaitWrites() {
    runStep(attempt.writer::awaitWrites);
  }

  CompletableFuture<LoadResult> commit(
      PartitionedRows lastRows, LoadLabel label, LongSupplier deadline) {
    SpilledRows earlierRows = copy;
    if (earlierRows == null) {
      return attempt.commit(lastRows, label, deadline).whenComplete((_, _) -> unblockSwitch.run());
    }
    CompletableFuture<LoadResult> result = new CompletableFuture<>();
    Runnable commitAttempt =
        () -> result.complete(Futures.await(attempt.commit(lastRows, label, deadline)));
    try {
      runStep(commitAttempt);
      while (!result.isDone()) {
        blockSwitch();
        interruption = null;
        attempt = new Attempt();
        runStep(
            () ->
                earlierRows.readChunks(
                    memory::getChunkBytes, rows -> attempt.writeRows(rows, deadline)));
        runStep(commitAttempt);
      }
    } catch (YardmasterException e) {
      attempt.writer.abort();
      result.completeExceptionally(e);
    } finally {
      releaseResources();
    }
    return result;
  }

  void abort() {
    attempt.writer.abort();
    releaseResources();
  }

  private void runStep(Runnable step) {
    if (interruption != null) {
      return;
    }
    try {
      step.run();
    } catch (YardmasterException e) {
      if (copy == null) {
        throw e;
      }
      Futures.await(
          LoadTranslator.awaitSwitch(
              context, attempt.translator.getSchema(), attempt.partitionIds, e));
      attempt.writer.abort();
      interruption = e;
    }
  }

  private void copyRows(PartitionedRows rows) {
    if (copy == null) {
      return;
    }
    try {
      if (copy.tryAppendChunk(rows)) {
        memory.setIndexBytes(copy.getHeapBytes());
        return;
      }
    } catch (YardmasterException _) {
      // The load proceeds without a copy.
    }
    releaseResources();
    if (interruption != null) {
      throw interruption;
    }
    blockSwitch();
  }

  private void blockSwitch() {
    Runnable previous = unblockSwitch;
    unblockSwitch = context.rewriteLog().registerUnrepeatableLoad(schema.tableId());
    previous.run();
  }

  private void releaseResources() {
    unblockSwitch.run();
    if (copy != null) {
      copy.close();
      copy = null;
    }
  }

  /** One transaction, with the columns that the table has at its start. */
  private final class Attempt {
    final LoadTranslator translator;
    final ValidatingLoadWriter writer;
    final Set<Long> partitionIds = new HashSet<>();

    Attempt() {
      MetadataImage image = context.getImage();
      translator = new LoadTranslator(context, schema, image);
      WriteSchema written = translator.getSchema();
      writer =
          new ValidatingLoadWriter(
              lookup,
              written,
              options,
              written.equals(schema)
                  ? keyChecks.findNewKeyRule()
                  : keyChecks.findNewKeyRule(image.catalog().getTable(schema.tableId()), written));
    }

    void writeRows(PartitionedRows rows, LongSupplier deadline) {
      writer.writeRows(translateRows(rows), deadline);
    }

    CompletableFuture<LoadResult> commit(
        PartitionedRows rows, LoadLabel label, LongSupplier deadline) {
      return writer.commit(translateRows(rows), translator.translateLabel(label), deadline);
    }

    private PartitionedRows translateRows(PartitionedRows rows) {
      PartitionedRows translated = translator.translateRows(rows);
      partitionIds.addAll(translated.partitions().keySet());
      return translated;
    }
  }
}
