package io.yardmaster.query.testing;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.delta.DeltaSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/** The loads of a {@link TestWarehouse} as deltas. */
public final class FakeDeltaSource implements DeltaSource {
  /** What a read returns. */
  public enum Mode {
    EXACT,
    GAP,
    /** Nothing, as long as the test runs. */
    STALLED,
    /** Deltas without their rows, as a defect might produce them. */
    LOSE_ROWS
  }

  private final TestWarehouse warehouse;
  private final AtomicInteger subscriptionCount = new AtomicInteger();
  private final Map<Long, Long> readNanosByPartitionId = new ConcurrentHashMap<>();
  private volatile Duration readTimePerVersion = Duration.ZERO;
  private volatile Mode mode = Mode.EXACT;
  private volatile Runnable readListener = () -> {};

  FakeDeltaSource(TestWarehouse warehouse) {
    this.warehouse = warehouse;
  }

  public void setMode(Mode newMode) {
    mode = newMode;
  }

  public void setReadTimePerVersion(Duration time) {
    readTimePerVersion = time;
  }

  /** {@code listener} runs on the thread of each read. */
  public void setReadListener(Runnable listener) {
    readListener = listener;
  }

  public int getSubscriptionCount() {
    return subscriptionCount.get();
  }

  @Override
  public DeltaSource.Subscription subscribe(long partitionId, List<Column> columns) {
    subscriptionCount.incrementAndGet();
    return subscriptionCount::decrementAndGet;
  }

  @Override
  public CompletableFuture<Optional<List<Delta>>> readDeltas(
      long partitionId, long fromVersion, long toVersion, List<Column> columns) {
    readListener.run();
    List<Delta> deltas =
        LongStream.rangeClosed(fromVersion + 1, toVersion)
            .mapToObj(version -> createDelta(partitionId, version, columns))
            .toList();
    readNanosByPartitionId.merge(
        partitionId, deltas.size() * readTimePerVersion.toNanos(), Long::sum);
    if (mode == Mode.STALLED) {
      return new CompletableFuture<>();
    }
    return completedFuture(mode == Mode.GAP ? Optional.empty() : Optional.of(deltas));
  }

  @Override
  public long takeReadNanos(long partitionId) {
    return requireNonNullElse(readNanosByPartitionId.remove(partitionId), 0L);
  }

  @Override
  public OptionalLong findTxnId(long partitionId, long version) {
    return OptionalLong.of(version);
  }

  private Delta createDelta(long partitionId, long version, List<Column> columns) {
    List<DataType> types = Lists.transform(columns, Column::getType);
    BatchBuilder added = new BatchBuilder(types);
    for (Tablet tablet : warehouse.getImage().getPartition(partitionId).layout().getTablets()) {
      warehouse
          .readTablet(tablet.id(), version, columns, false)
          .skip(warehouse.readTablet(tablet.id(), version - 1, columns, false).count())
          .filter(_ -> mode != Mode.LOSE_ROWS)
          .forEach(added::appendAll);
    }
    return new Delta(version, /* txnId= */ version, new BatchBuilder(types).build(), added.build());
  }
}
