package io.yardmaster.resultcache.delta;

import com.google.common.collect.ImmutableSet;
import io.micrometer.core.instrument.Counter;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.Feature;
import io.yardmaster.resultcache.proto.EncodedDelta;
import io.yardmaster.resultcache.proto.FetchDeltasReply;
import io.yardmaster.resultcache.proto.FetchDeltasRequest;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies deltas from a peer, and answers the peers' fetches. Confined to the event loop. */
final class DeltaFetcher {
  private static final RpcMethod<FetchDeltasRequest, FetchDeltasReply> FETCH =
      new RpcMethod<>(
          "deltas.fetch",
          FetchDeltasRequest.parser(),
          FetchDeltasReply.parser(),
          PeerTrafficClass.BULK);

  private static final Logger logger = LoggerFactory.getLogger(DeltaFetcher.class);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(200);

  /** A reply ends with the delta that reaches this size, since forwarded loads wait behind it. */
  private static final long FULL_REPLY_BYTES = 16 << 20;

  /** The fetches of a partition that are in flight, and the last version that they ask for. */
  private record Pipeline(long toVersion, CompletableFuture<Void> completion) {}

  private final DeltaContext context;
  private final Subscriptions subscriptions;
  private final PartitionLogs logs;
  private final DeltaBuilder builder;
  private final Counter fetchCounter;
  private final Map<Long, Pipeline> pipelinesByPartitionId = new HashMap<>();

  DeltaFetcher(
      DeltaContext context, Subscriptions subscriptions, PartitionLogs logs, DeltaBuilder builder) {
    this.context = context;
    this.subscriptions = subscriptions;
    this.logs = logs;
    this.builder = builder;
    fetchCounter = context.cluster().meterRegistry().counter("yardmaster.deltas.fetches");
    context.cluster().peerServer().register(FETCH, this::answerFetch);
  }

  /**
   * Fetches the versions of {@code range} after those in flight, and completes with all of these.
   * An owner that works off a backlog has each request before it computes the delta, and so answers
   * before it evicts that. Never fails.
   */
  CompletableFuture<Void> fetchNewDeltas(String owner, DeltaRange range) {
    Pipeline previous =
        pipelinesByPartitionId.getOrDefault(
            range.partitionId(), new Pipeline(0, CompletableFuture.allOf()));
    if (range.toVersion() <= previous.toVersion()) {
      return previous.completion();
    }
    DeltaRange newRange =
        range.withFromVersion(Math.max(range.fromVersion(), previous.toVersion()));
    Pipeline pipeline =
        new Pipeline(
            range.toVersion(),
            CompletableFuture.allOf(previous.completion(), fetchDeltas(owner, newRange)));
    pipelinesByPartitionId.put(range.partitionId(), pipeline);
    return pipeline
        .completion()
        .thenRunAsync(
            () -> pipelinesByPartitionId.remove(range.partitionId(), pipeline), context.loop());
  }

  /**
   * Stores those missing deltas of {@code range} that the peer can supply. The result is false if
   * the peer has not answered, and so may supply more later. Never fails.
   */
  CompletableFuture<Boolean> fetchDeltas(String address, DeltaRange range) {
    DeltaRange missing = logs.findMissingRange(range).orElse(null);
    if (missing == null || !context.cluster().peerHealth().checkHealth(address)) {
      return CompletableFuture.completedFuture(missing == null);
    }

    fetchCounter.increment();
    FetchDeltasRequest request =
        FetchDeltasRequest.newBuilder()
            .setPartitionId(missing.partitionId())
            .setFromVersion(missing.fromVersion())
            .setToVersion(missing.toVersion())
            .addAllColumns(missing.columns())
            .setSubscriberAddress(
                context.getImage().supports(Feature.SUBSCRIBED_COLUMNS)
                    ? context.getOwnAddress()
                    : "")
            .build();
    return context
        .cluster()
        .peerHealth()
        .callPeer(address, FETCH, request, NodeReader.TIMEOUT)
        .thenCompose(reply -> storeReply(address, missing, reply))
        .exceptionally(
            failure -> {
              logger.debug(
                  "Cannot fetch deltas of partitionId={} from {}",
                  range.partitionId(),
                  address,
                  failure);
              return false;
            });
  }

  /** Fetches the rest of {@code range} after a full reply. */
  private CompletableFuture<Boolean> storeReply(
      String address, DeltaRange range, FetchDeltasReply reply) {
    return CompletableFuture.supplyAsync(
            () -> reply.getDeltasList().stream().map(DeltaFetcher::decodeDelta).toList(),
            context.getRowExecutor(reply.getSerializedSize()))
        .thenComposeAsync(
            deltas -> {
              logs.addDeltas(range.partitionId(), deltas);
              return reply.getSerializedSize() < FULL_REPLY_BYTES
                  ? CompletableFuture.completedFuture(true)
                  : fetchDeltas(address, range.withFromVersion(deltas.getLast().version()));
            },
            context.loop());
  }

  /** It never asks a further peer, so two coordinators cannot wait for each other. */
  private CompletableFuture<FetchDeltasReply> answerFetch(FetchDeltasRequest request) {
    DeltaRange range =
        new DeltaRange(
            request.getPartitionId(),
            request.getFromVersion(),
            request.getToVersion(),
            request.getColumnsList());
    return context
        .cluster()
        .metadata()
        .awaitImage(
            image -> image.getPartition(range.partitionId()).visibleVersion() >= range.toVersion(),
            CATCH_UP_TIMEOUT)
        .thenComposeAsync(_ -> collectDeltas(range), context.loop())
        .thenComposeAsync(
            deltas -> encodeReply(request.getSubscriberAddress(), range, deltas), context.loop());
  }

  private CompletableFuture<List<StoredDelta>> collectDeltas(DeltaRange range) {
    CompletableFuture<List<StoredDelta>> deltas = new CompletableFuture<>();
    PendingRead read = logs.beginRead(range, deltas::complete);
    var _ = builder.buildDeltas(read).whenCompleteAsync((_, _) -> read.finish(), context.loop());
    return deltas;
  }

  private CompletableFuture<FetchDeltasReply> encodeReply(
      String subscriberAddress, DeltaRange range, List<StoredDelta> deltas) {
    IntPredicate isNeeded =
        Subscriptions.createColumnTest(
                subscriptions.findPeerColumnIds(range.partitionId(), subscriberAddress))
            .or(columnId -> ColumnRows.findColumn(range.columns(), columnId) >= 0);
    long byteCount =
        Math.min(FULL_REPLY_BYTES, deltas.stream().mapToLong(StoredDelta::getRetainedBytes).sum());
    logs.releaseMemory(byteCount);
    return context.runWithMemory(
        byteCount,
        () -> {
          FetchDeltasReply.Builder reply = FetchDeltasReply.newBuilder();
          long replyBytes = 0;
          for (StoredDelta delta : deltas) {
            EncodedDelta encoded = encodeDelta(delta.retainColumns(isNeeded));
            replyBytes += encoded.getSerializedSize();
            if (replyBytes > DeltaContext.MAX_MESSAGE_BYTES) {
              break;
            }
            reply.addDeltas(encoded);
            if (replyBytes >= FULL_REPLY_BYTES) {
              break;
            }
          }
          return CompletableFuture.completedFuture(reply.build());
        });
  }

  private EncodedDelta encodeDelta(StoredDelta delta) {
    return EncodedDelta.newBuilder()
        .setVersion(delta.version())
        .setTxnId(delta.txnId())
        .addAllColumns(delta.added().columns())
        .setHasAllColumns(delta.hasAllColumns())
        .addAllOmittedColumnIds(delta.added().omittedColumnIds())
        .setReadNanos(context.getImage().supports(Feature.DELTA_READ_COSTS) ? delta.readNanos() : 0)
        .setRemoved(BatchCodec.encode(delta.removed().batch()))
        .setAdded(BatchCodec.encode(delta.added().batch()))
        .build();
  }

  private static StoredDelta decodeDelta(EncodedDelta delta) {
    return new StoredDelta(
        delta.getVersion(),
        delta.getTxnId(),
        delta.getHasAllColumns(),
        ColumnRows.decode(delta.getColumnsList(), List.of(delta.getRemoved())),
        ColumnRows.decode(delta.getColumnsList(), List.of(delta.getAdded()))
            .withOmittedColumns(ImmutableSet.copyOf(delta.getOmittedColumnIdsList())),
        delta.getReadNanos());
  }
}
