package io.yardmaster.acceptance.cache;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.delta.DeltaSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Applies the current {@code defect} to every fourth version of {@code source}. */
record DefectiveDeltaSource(DeltaSource source, Supplier<Defect> defect) implements DeltaSource {
  enum Defect {
    NONE,
    DROPPED,
    REPEATED,
    /** The delta comes after its successor, so only an answer between the two is wrong. */
    MISORDERED;

    private static final int PERIOD = 4;

    /** Returns the versions whose deltas a reader gets in place of that of {@code version}. */
    LongStream mapVersion(long version) {
      if (this == MISORDERED && version % PERIOD == 1) {
        return LongStream.of(version, version - 1);
      }
      if (this == NONE || version % PERIOD != 0) {
        return LongStream.of(version);
      }
      return this == REPEATED ? LongStream.of(version, version) : LongStream.empty();
    }
  }

  @Override
  public DeltaSource.Subscription subscribe(long partitionId, List<Column> columns) {
    return source.subscribe(partitionId, columns);
  }

  @Override
  public CompletableFuture<Optional<List<Delta>>> readDeltas(
      long partitionId, long fromVersion, long toVersion, List<Column> columns) {
    List<Long> versions =
        LongStream.rangeClosed(fromVersion + 1, toVersion)
            .flatMap(defect.get()::mapVersion)
            .boxed()
            .toList();
    long firstVersion = versions.stream().reduce(fromVersion + 1, Math::min);
    return source
        .readDeltas(partitionId, firstVersion - 1, toVersion, columns)
        .thenApply(deltas -> deltas.map(all -> selectVersions(all, versions)));
  }

  @Override
  public long takeReadNanos(long partitionId) {
    return source.takeReadNanos(partitionId);
  }

  @Override
  public OptionalLong findTxnId(long partitionId, long version) {
    return source.findTxnId(partitionId, version);
  }

  private static List<Delta> selectVersions(List<Delta> deltas, List<Long> versions) {
    return Lists.transform(versions, Maps.uniqueIndex(deltas, Delta::version)::get);
  }
}
