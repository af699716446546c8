package io.yardmaster.ingest.transaction;

import java.util.concurrent.CompletableFuture;

/** Delays the commit of a transaction, but not its writes. */
public interface CommitPermit {
  CommitPermit GRANTED = CompletableFuture::allOf;

  /**
   * Called on the event loop, once a majority of each tablet has the rows. The result completes
   * there too, and its failure aborts the transaction.
   */
  CompletableFuture<Void> requestPermit();
}
