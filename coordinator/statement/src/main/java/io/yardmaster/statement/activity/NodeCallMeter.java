package io.yardmaster.statement.activity;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import io.yardmaster.statement.proto.NodeLatency.Phase;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times this coordinator's calls to the nodes, in groups of a similar size, so that a node is
 * compared only with nodes that did similar work. Thread-safe.
 */
public final class NodeCallMeter implements StorageClient {
  private static final int MAX_GROUP_COUNT = 50_000;
  private static final int MAX_STORAGE_ID_COUNT = 128;
  private static final long SMALLEST_SIZE_CLASS_BYTES = 16 << 10;
  private static final long SMALLEST_SIZE_CLASS_ROW_COUNT = 4 << 10;

  /**
   * The calls of one group in one window.
   *
   * @param delayedStorageIds some tablets or partitions of the calls that took long
   */
  record CallGroup(
      NodePhase node,
      int sizeClass,
      long callCount,
      long totalMicros,
      long maxMicros,
      Set<Long> delayedStorageIds) {}

  private record Key(NodePhase node, int sizeClass) {}

  private static final class Totals {
    final Key key;
    final Set<Long> delayedStorageIds = new HashSet<>();
    long callCount;
    long totalMicros;
    long maxMicros;

    Totals(Key key) {
      this.key = key;
    }

    CallGroup toGroup() {
      return new CallGroup(
          key.node(),
          key.sizeClass(),
          callCount,
          totalMicros,
          maxMicros,
          Set.copyOf(delayedStorageIds));
    }
  }

  private final StorageClient delegate;
  private final Ticker clock;
  private final long minDelayMicros;
  private volatile Accumulators<Key, Totals> window = createWindow();

  /** Notes the tablets of the calls that take at least {@code minDelay}. */
  public NodeCallMeter(StorageClient delegate, Ticker clock, Duration minDelay) {
    this.delegate = delegate;
    this.clock = clock;
    this.minDelayMicros = TimeUnit.MICROSECONDS.convert(minDelay);
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    long startNanos = clock.read();
    CompletableFuture<Reply> reply = delegate.call(address, trafficClass, request, timeout);
    long nodeId = request.getNodeId();
    // The callbacks of writes and scans do not retain the request, which can be large.
    switch (request.getBodyCase()) {
      case HEARTBEAT -> timeCall(reply, startNanos, nodeId, Phase.HEARTBEAT, 0, Stream::empty);
      case PUBLISH_VERSIONS ->
          timeCall(reply, startNanos, nodeId, Phase.PUBLISH, 0, () -> listPartitionIds(request));
      case WRITE_ROWS -> {
        List<WriteItem> items = request.getWriteRows().getItemsList();
        long tabletId = items.isEmpty() ? 0 : items.getFirst().getTabletId();
        int sizeClass = computeSizeClass(request.getSerializedSize() / SMALLEST_SIZE_CLASS_BYTES);
        timeCall(reply, startNanos, nodeId, Phase.WRITE, sizeClass, () -> Stream.of(tabletId));
      }
      case EXECUTE_FRAGMENT -> {
        var scans = request.getExecuteFragment().getPlan().getScanReplicasList();
        if (!scans.isEmpty() && scans.getFirst().getTabletIdsCount() > 0) {
          timeScan(reply, startNanos, nodeId, scans.getFirst().getTabletIds(0));
        }
      }
      default -> {}
    }
    return reply;
  }

  @Override
  public void connectToNode(String address, TrafficClass trafficClass) {
    delegate.connectToNode(address, trafficClass);
  }

  /** Returns the calls that have ended since the previous call. One thread at a time calls it. */
  List<CallGroup> pollWindow() {
    Accumulators<Key, Totals> closed = window;
    window = createWindow();
    return closed.listValues(Totals::toGroup).stream()
        .filter(group -> group.callCount() > 0)
        .toList();
  }

  /** Refusals and lost connections say nothing about speed. */
  private void timeCall(
      CompletableFuture<Reply> future,
      long startNanos,
      long nodeId,
      Phase phase,
      int sizeClass,
      Supplier<Stream<Long>> storageIds) {
    var _ =
        future.whenComplete(
            (reply, failure) -> {
              if (reply == null ? isTimeout(failure) : reply.getStatus() == Status.OK) {
                recordCall(
                    new Key(new NodePhase(nodeId, phase), sizeClass),
                    clock.read() - startNanos,
                    storageIds);
              }
            });
  }

  /** The operators' own time depends on the query, so only the remainder is the node's delay. */
  private void timeScan(
      CompletableFuture<Reply> future, long startNanos, long nodeId, long tabletId) {
    var _ =
        future.thenAccept(
            reply -> {
              Page page = reply.getExecuteFragment().getPage();
              if (!page.getLast()) {
                return;
              }
              long waitNanos = clock.read() - startNanos;
              long rowCount = 0;
              for (OperatorStatistics operator : page.getStatisticsList()) {
                waitNanos -= operator.getElapsedNanos();
                rowCount += operator.getScannedRowCount();
              }
              recordCall(
                  new Key(
                      new NodePhase(nodeId, Phase.SCAN),
                      computeSizeClass(rowCount / SMALLEST_SIZE_CLASS_ROW_COUNT)),
                  Math.max(0, waitNanos),
                  () -> Stream.of(tabletId));
            });
  }

  private void recordCall(Key key, long nanos, Supplier<Stream<Long>> storageIds) {
    long micros = TimeUnit.NANOSECONDS.toMicros(nanos);
    window.updateValue(
        key,
        Totals::new,
        totals -> {
          totals.callCount++;
          totals.totalMicros += micros;
          totals.maxMicros = Math.max(totals.maxMicros, micros);
          int freeCount = MAX_STORAGE_ID_COUNT - totals.delayedStorageIds.size();
          if (micros >= minDelayMicros && freeCount > 0) {
            storageIds.get().limit(freeCount).forEach(totals.delayedStorageIds::add);
          }
        });
  }

  /** The first and last partition of each transaction stand for its tables. */
  private static Stream<Long> listPartitionIds(Request request) {
    return request.getPublishVersions().getTransactionsList().stream()
        .map(transaction -> transaction.getPartitionsList())
        .filter(partitions -> !partitions.isEmpty())
        .flatMap(partitions -> Stream.of(partitions.getFirst(), partitions.getLast()))
        .map(PartitionVersion::getPartitionId);
  }

  /** Each class is four times as large as the previous one. */
  private static int computeSizeClass(long unitCount) {
    return (Long.SIZE - Long.numberOfLeadingZeros(unitCount) + 1) / 2;
  }

  private static boolean isTimeout(@Nullable Throwable failure) {
    return failure != null
        && Throwables.getRootCause(failure) instanceof RpcException cause
        && cause.getReason() == RpcException.Reason.TIMEOUT;
  }

  private static Accumulators<Key, Totals> createWindow() {
    return new Accumulators<>(MAX_GROUP_COUNT, totals -> totals.totalMicros);
  }
}
