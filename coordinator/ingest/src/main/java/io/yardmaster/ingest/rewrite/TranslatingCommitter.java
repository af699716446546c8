package io.yardmaster.ingest.rewrite;

import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.MetadataImage;
import java.util.concurrent.CompletableFuture;

/** Commits a buffered load that a switch overtakes into the successors of its partitions. */
public record TranslatingCommitter(TransactionContext context, LoadCommitter delegate)
    implements LoadCommitter {
  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    MetadataImage image = context.getImage();
    if (LoadTranslator.isOutdated(load.schema(), load.getPartitionIds(), image)) {
      return CompletableFuture.completedFuture(load)
          .thenComposeAsync(outdated -> commitLoad(translateLoad(outdated)), context.workers());
    }
    CompletableFuture<LoadResult> result =
        CompletableFuture.completedFuture(load).thenCompose(delegate::commitLoad);
    if (!context.canRepeatWrites()) {
      return result; // The handler below would keep the rows on the heap until the outcome.
    }
    return result.exceptionallyCompose(
        failure ->
            LoadTranslator.awaitSwitch(context, load.schema(), load.getPartitionIds(), failure)
                .thenCompose(_ -> commitLoad(load)));
  }

  private BufferedLoad translateLoad(BufferedLoad load) {
    LoadTranslator translator = new LoadTranslator(context, load.schema(), context.getImage());
    return new BufferedLoad(
        translator.getSchema(),
        translator.translateRows(load.rows()),
        translator.translateLabel(load.label()),
        load.options(),
        load.deadlineNanos(),
        load.newKeyTime(),
        load.hasConcurrentArrivals());
  }
}
