package io.yardmaster.resultcache.delta;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  /** The entries lag meanwhile, which is a loss if the peer has stopped for good. */
  private static final Duration MAX_RETRY_DURATION = Duration.ofSeconds(5);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  private final DeltaContext context;
  private final PartitionLogs logs;
  private final Subscriptions subscriptions;
  private final ChunkPusher pusher;
  private final DeltaBuilder builder;
  private final DeltaFetcher fetcher;
  private final Prefetcher prefetcher;
  private final PartitionTaskQueue loadQueue;
  private final Map<GapCause, Counter> gapCounters;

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
    gapCounters =
        Maps.toMap(
            List.of(GapCause.values()),
            cause ->
                cluster
                    .meterRegistry()
                    .counter("yardmaster.deltas.gaps", "cause", Ascii.toLowerCase(cause.name())));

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
            context.loop().execute(() -> countGap(range, deltas));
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

  private void countGap(DeltaRange range, List<StoredDelta> deltas) {
    long lastVersion = range.fromVersion();
    for (StoredDelta delta : deltas) {
      lastVersion += delta.version() == lastVersion + 1 ? 1 : 0;
    }
    GapCause cause = logs.findGapCause(range.withFromVersion(lastVersion));
    requireNonNull(gapCounters.get(cause)).increment();
  }

  /** Stores as many deltas of {@code range} as can be had, and passes them to {@code consumer}. */
  private void loadDeltas(DeltaRange range, Consumer<List<StoredDelta>> consumer) {
    PendingRead read = logs.beginRead(range, consumer);
    long startNanos = context.loop().nanoTime();
    var _ =
        context
            .findRemoteOwner(range.partitionId())
            .map(owner -> fetcher.fetchNewDeltas(owner, read.getRemainingRange()))
            .orElse(CompletableFuture.allOf())
            .thenComposeAsync(
                _ -> {
                  pollOwner(read);
                  return retrySources(read, startNanos);
                },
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

  /**
   * Asks the owner again until it answers. One that was only paused has the deltas from its key
   * index long before this coordinator has read them from the nodes.
   */
  private void pollOwner(PendingRead read) {
    if (read.isFinished()
        || context.findRemoteOwner(read.getRemainingRange().partitionId()).isEmpty()) {
      return;
    }
    var _ =
        context
            .awaitDelay(RETRY_INTERVAL)
            .thenCompose(
                _ ->
                    context
                        .findRemoteOwner(read.getRemainingRange().partitionId())
                        .filter(_ -> !read.isFinished())
                        .map(owner -> fetcher.fetchDeltas(owner, read.getRemainingRange()))
                        .orElse(CompletableFuture.completedFuture(true)))
            .thenAcceptAsync(
                hasAnswered -> {
                  if (!hasAnswered) {
                    pollOwner(read);
                  }
                },
                context.loop());
  }

  /** The rows that this coordinator lacks may be with a peer that is only slow. */
  private CompletableFuture<Void> retrySources(PendingRead read, long startNanos) {
    return loadQueue
        .submitTask(read.getRemainingRange().partitionId(), () -> trySources(read))
        .thenCompose(
            haveAllAnswered ->
                shouldRetry(read, startNanos, haveAllAnswered)
                    ? context
                        .awaitDelay(RETRY_INTERVAL)
                        .thenCompose(_ -> retrySources(read, startNanos))
                    : CompletableFuture.allOf());
  }

  private boolean shouldRetry(PendingRead read, long startNanos, boolean haveAllAnswered) {
    return !read.isFinished()
        && context.loop().nanoTime() - startNanos < MAX_RETRY_DURATION.toNanos()
        && logs.findGapCause(read.getRemainingRange()) == GapCause.MISSING_ROWS
        && !haveAllAnswered;
  }

  /** Each source does nothing once no delta is missing. Returns whether all peers have answered. */
  private CompletableFuture<Boolean> trySources(PendingRead read) {
    if (read.isFinished()) {
      return CompletableFuture.completedFuture(true);
    }

    List<String> livePeers = context.cluster().listLivePeerAddresses();
    CompletableFuture<Boolean> attempts =
        CompletableFuture.completedFuture(livePeers.containsAll(subscriptions.listRecentPeers()));
    String owner = context.findRemoteOwner(read.getRemainingRange().partitionId()).orElse(null);
    if (owner != null) {
      attempts = addFetch(attempts, owner, read);
    }
    attempts =
        attempts.thenComposeAsync(
            haveAllAnswered -> builder.buildDeltas(read).thenApply(_ -> haveAllAnswered),
            context.loop());
    for (String peer : livePeers) {
      if (!peer.equals(owner)) {
        attempts = addFetch(attempts, peer, read);
      }
    }
    return attempts;
  }

  private CompletableFuture<Boolean> addFetch(
      CompletableFuture<Boolean> attempts, String peer, PendingRead read) {
    return attempts.thenComposeAsync(
        haveAllAnswered ->
            fetcher
                .fetchDeltas(peer, read.getRemainingRange())
                .thenApply(hasAnswered -> haveAllAnswered && hasAnswered),
        context.loop());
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
