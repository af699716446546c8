package io.yardmaster.simulator.cluster;

import com.google.common.collect.Lists;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Counts how often a cache got its deltas, so that a run shows whether it tested advances at all.
 *
 * @param deltaDefect NONE, unless a test checks that a defect is found
 */
record CountingDeltaSource(Scheduler scheduler, DeltaSource source, DeltaDefect deltaDefect)
    implements DeltaSource {
  @Override
  public DeltaSource.Subscription subscribe(long partitionId, List<Column> columns) {
    return source.subscribe(partitionId, columns);
  }

  @Override
  public CompletableFuture<Optional<List<Delta>>> readDeltas(
      long partitionId, long fromVersion, long toVersion, List<Column> columns) {
    List<Long> versions =
        LongStream.rangeClosed(fromVersion + 1, toVersion)
            .mapToObj(deltaDefect::mapVersion)
            .flatMap(List::stream)
            .toList();
    long firstVersion = versions.stream().reduce(fromVersion + 1, Math::min);
    long lastVersion = versions.stream().reduce(toVersion, Math::max);
    return source
        .readDeltas(partitionId, firstVersion - 1, lastVersion, columns)
        .thenApply(
            deltas -> {
              scheduler.incrementCounter(deltas.isPresent() ? "deltas: read" : "deltas: gap");
              return deltas.map(
                  all ->
                      Lists.transform(
                          versions, version -> all.get((int) (version - firstVersion))));
            });
  }

  @Override
  public long takeReadNanos(long partitionId) {
    return source.takeReadNanos(partitionId);
  }

  @Override
  public OptionalLong findTxnId(long partitionId, long version) {
    return source.findTxnId(partitionId, version);
  }
}
