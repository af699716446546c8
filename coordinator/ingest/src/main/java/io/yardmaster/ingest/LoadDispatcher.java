package io.yardmaster.ingest;

import io.yardmaster.ingest.group.GroupCommitter;
import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.lookup.ValidatingLoadWriter;
import io.yardmaster.ingest.precommit.PrecommitStore;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.DirectCommitter;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.SumColumn;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Chooses how a buffered load is committed. Thread-safe. */
record LoadDispatcher(
    KeyLookup lookup,
    LoadCommitter forwarder,
    GroupCommitter groupCommitter,
    DirectCommitter directCommitter,
    PrecommitStore precommitter)
    implements LoadCommitter {

  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    boolean canShareTransaction =
        load.options().equals(CommitOptions.UNCONDITIONAL) && !load.getPartitionIds().isEmpty();
    if (canShareTransaction) {
      return forwarder.commitLoad(load);
    }
    boolean mayOverflowSum =
        lookup.mayOverflowSum(SumColumn.computeBounds(load.schema(), load.rows()));
    if (load.options().twoPhase()) {
      return mayOverflowSum
          ? new ValidatingLoadWriter(lookup, load.schema(), load.options(), Optional.empty())
              .commit(load.rows(), load.label(), load::deadlineNanos)
          : precommitter.commitLoad(load);
    }
    // A group repeats its lookup after a conflict.
    boolean needsLookup =
        mayOverflowSum || (load.newKeyTime() != null && !load.getPartitionIds().isEmpty());
    return (needsLookup ? groupCommitter : directCommitter).commitLoad(load);
  }
}
