package io.yardmaster.ingest.transaction;

import io.yardmaster.cluster.MasterClient;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Outcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Where a {@link LoadTransaction} gets its txn_id and sends its commit. Thread-safe. */
public interface CommitSink {
  CompletableFuture<Long> allocateTxnId();

  CompletableFuture<Outcome> commit(Commit commit, Duration timeout);

  /** Told once no replica is still being sent the rows of a commit into {@code tableId}. */
  default void recordDrain(long tableId) {}

  /** Gives each transaction a txn_id and a record of its own. */
  record Direct(MasterClient master) implements CommitSink {
    @Override
    public CompletableFuture<Long> allocateTxnId() {
      return master.allocateTxnId();
    }

    @Override
    public CompletableFuture<Outcome> commit(Commit commit, Duration timeout) {
      return master.commit(commit, timeout);
    }
  }
}
