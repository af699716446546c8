package io.yardmaster.resultcache.delta;

import com.google.common.collect.ImmutableSet;
import io.micrometer.core.instrument.Counter;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.cluster.ChangeListener;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.replay.VersionChange;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.keyindex.KeyIndexes;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator's {@link DeltaSource}.
 *
 * <p>The writer of a transaction pushes the subscribed columns of its rows while the nodes stage
 * them, and replay tells each coordinator which version they became. For a DUPLICATE table that is
 * the delta. Upserts and delete predicates also need the stored rows that they remove, which the
 * table's owner finds once for all coordinators, in its key index or on the nodes. A delta that the
 * owner lacks is computed here or fetched from any other peer. Everything may be lost at any time,
 * and is then a gap (S13).
 */
public final class DeltaStore implements DeltaSource {
  private static final Logger logger = LoggerFactory.getLogger(DeltaStore.class);

  private final DeltaContext context;
  private final PartitionLogs logs;
  private final Subscriptions subscriptions;
  private final ChunkPusher pusher;
  private final DeltaBuilder builder;
  private final DeltaFetcher fetcher;
  private final Prefetcher prefetcher;
  private final PartitionTaskQueue loadQueue;
  private final Counter gapCounter;

  /**
   * Starts to follow the cluster's changes. Closing {@code loop} stops it.
   *
   * @param loop should not be the loop of loads, which must not wait for deltas
   * @param workers encodes, decodes and folds large batches
   */
  public DeltaStore(
      ClusterContext cluster,
      Admission admission,
      EventLoop loop,
      Executor workers,
      TabletScanner scanner) {
    context = new DeltaContext(cluster, loop, workers, admission.getMemory(MemoryShare.DELTAS));
    subscriptions = new Subscriptions(context);
    logs = new PartitionLogs(context, subscriptions);
    pusher = new ChunkPusher(context, subscriptions, logs);
    KeyIndexes indexes = new KeyIndexes(admission.getMemory(MemoryShare.KEY_INDEX), loop);
    builder = new DeltaBuilder(context, subscriptions, logs, indexes, scanner);
    fetcher = new DeltaFetcher(context, subscriptions, logs, builder);
    prefetcher = new Prefetcher(context, subscriptions, logs, range -> loadDeltas(range, _ -> {}));
    loadQueue = new PartitionTaskQueue(loop);
    gapCounter = cluster.meterRegistry().counter("yardmaster.deltas.gaps");

    cluster.changes().addListener(new Listener());
    loop.execute(this::runMaintenance);
  }

  @Override
  public DeltaSource.Subscription subscribe(long partitionId, List<Column> columns) {
    return subscriptions.subscribe(partitionId, columns);
  }

  @Override
  public CompletableFuture<Optional<List<Delta>>> readDeltas(
      long partitionId, long fromVersion, long toVersion, List<Column> columns) {
    DeltaRange range = new DeltaRange(partitionId, fromVersion, toVersion, columns);
    Optional<List<Delta>> stored = selectColumns(logs.findDeltas(range), range);
    if (stored.isPresent()) {
      prefetcher.recordHit(partitionId);
      return CompletableFuture.completedFuture(stored);
    }
    if (!columns.stream().allMatch(DeltaSource::hasExactDeltas)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    CompletableFuture<List<StoredDelta>> loaded = new CompletableFuture<>();
    context
        .loop()
        .execute(
            () -> {
              prefetcher.recordMiss(range);
              loadDeltas(range, loaded::complete);
            });
    return loaded.thenApply(
        deltas -> {
          if (deltas.size() < range.countVersions()) {
            gapCounter.increment();
          }
          return selectColumns(deltas, range);
        });
  }

  @Override
  public long takeReadNanos(long partitionId) {
    long readNanos = logs.takeReadNanos(partitionId);
    return readNanos == 0
        ? 0
        : readNanos / (1 + subscriptions.listSubscribedPeers(partitionId).size());
  }

  @Override
  public OptionalLong findTxnId(long partitionId, long version) {
    return logs.findTxnId(partitionId, version);
  }

  private static Optional<List<Delta>> selectColumns(List<StoredDelta> deltas, DeltaRange range) {
    return deltas.size() == range.countVersions()
        ? Optional.of(deltas.stream().map(delta -> delta.selectColumns(range.columns())).toList())
        : Optional.empty();
  }

  /** Stores as many deltas of {@code range} as can be had, and passes them to {@code consumer}. */
  private void loadDeltas(DeltaRange range, Consumer<List<StoredDelta>> consumer) {
    PendingRead read = logs.beginRead(range, consumer);
    var _ =
        context
            .findRemoteOwner(range.partitionId())
            .map(owner -> fetcher.fetchNewDeltas(owner, read.getRemainingRange()))
            .orElse(CompletableFuture.allOf())
            .thenComposeAsync(
                _ -> loadQueue.submitTask(range.partitionId(), () -> trySources(read)),
                context.loop())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    logger.warn(
                        "Cannot load deltas of partitionId={}", range.partitionId(), failure);
                  }
                  read.finish();
                },
                context.loop());
  }

  /** Each source does nothing once no delta is missing. */
  private CompletableFuture<Void> trySources(PendingRead read) {
    CompletableFuture<Void> attempts = CompletableFuture.allOf();
    if (read.isFinished()) {
      return attempts;
    }

    String owner = context.findRemoteOwner(read.getRemainingRange().partitionId()).orElse(null);
    if (owner != null) {
      attempts = fetcher.fetchDeltas(owner, read.getRemainingRange());
    }
    attempts = attempts.thenComposeAsync(_ -> builder.buildDeltas(read), context.loop());
    for (String peer : context.cluster().listLivePeerAddresses()) {
      if (!peer.equals(owner)) {
        attempts =
            attempts.thenComposeAsync(
                _ -> fetcher.fetchDeltas(peer, read.getRemainingRange()), context.loop());
      }
    }
    return attempts;
  }

  private void runMaintenance() {
    context.loop().schedule(Subscriptions.RENEWAL_INTERVAL, this::runMaintenance);
    subscriptions.renewLeases();
    logs.removeExpiredEntries();
    builder.releaseUnusedState();
    prefetcher.checkTimeouts();
  }

  /** Costs a load and the journal one task each. */
  private final class Listener implements ChangeListener {
    @Override
    public void onWrite(List<WrittenChunk> chunks) {
      context.loop().execute(() -> chunks.forEach(this::addChunk));
    }

    @Override
    public void onVisible(List<VersionChange> changes) {
      context.loop().execute(() -> changes.forEach(this::addChange));
    }

    private void addChunk(WrittenChunk chunk) {
      ReceivedWrite received = ReceivedWrite.ofChunk(chunk, ImmutableSet.of());
      if (logs.addChunk(received)) {
        pusher.pushChunk(received);
      }
    }

    private void addChange(VersionChange change) {
      logs.addChange(change);
      prefetcher.addChange(change);
    }
  }
}
