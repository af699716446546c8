package io.yardmaster.server.load;

import com.google.common.collect.Lists;
import io.yardmaster.ingest.lookup.RowChangeSource;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.delta.DeltaSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Gives loads the deltas that the result cache collects. */
public record DeltaChangeSource(DeltaSource deltas) implements RowChangeSource {
  @Override
  public RowChangeSource.Subscription subscribe(long partitionId) {
    DeltaSource.Subscription subscription = deltas.subscribe(partitionId);
    return new RowChangeSource.Subscription() {
      @Override
      public CompletableFuture<Optional<List<RowChangeSource.Change>>> readChanges(
          long fromVersion, long toVersion, List<Column> columns) {
        return deltas
            .readDeltas(partitionId, fromVersion, toVersion, columns)
            .thenApply(result -> result.map(DeltaChangeSource::toChanges));
      }

      @Override
      public void close() {
        subscription.close();
      }
    };
  }

  private static List<RowChangeSource.Change> toChanges(List<Delta> deltas) {
    return Lists.transform(
        deltas, delta -> new RowChangeSource.Change(delta.removed(), delta.added()));
  }
}
