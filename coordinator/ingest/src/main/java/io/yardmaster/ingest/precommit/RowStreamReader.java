package io.yardmaster.ingest.precommit;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.yardmaster.common.EventLoop;
import io.yardmaster.ingest.proto.TakeStreamReply;
import io.yardmaster.ingest.proto.TakeStreamRequest;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.proto.IdBlock;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Reads the stream of {@link LoggedRows}: from the memory of the coordinator that wrote it, or else
 * from the nodes. Its futures fail with {@code REPLICA_UNAVAILABLE}. Thread-safe.
 */
final class RowStreamReader {

  private static final RpcMethod<TakeStreamRequest, TakeStreamReply> TAKE_STREAM =
      new RpcMethod<>(
          "ingest.take-stream",
          TakeStreamRequest.parser(),
          TakeStreamReply.parser(),
          PeerTrafficClass.FORWARD);

  /** A reply must fit a frame (N4). */
  private static final long MAX_PEER_STREAM_BYTES = 8 << 20;

  /** A peer that takes longer is short of CPU time, so the nodes are asked as well. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(150);

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  private final TransactionContext context;
  private final RowStreamCache cache;
  private final RandomGenerator random;
  private final Counter localReads;
  private final Counter peerReads;
  private final Counter nodeReads;

  RowStreamReader(TransactionContext context, RowStreamCache cache, RandomGenerator random) {
    this.context = context;
    this.cache = cache;
    this.random = random;
    localReads = createCounter(context, "memory");
    peerReads = createCounter(context, "peer");
    nodeReads = createCounter(context, "nodes");
    context
        .cluster()
        .peerServer()
        .register(
            TAKE_STREAM,
            request ->
                CompletableFuture.completedFuture(
                    TakeStreamReply.newBuilder()
                        .setStream(cache.takeStream(request.getStreamId()))
                        .build()));
  }

  CompletableFuture<ByteString> readStream(LoggedRows rows) {
    long byteCount = SharedRedoLogs.sumBytes(rows);
    ByteString cached = cache.takeStream(rows.getStreamId());
    if (cached.size() == byteCount) {
      localReads.increment();
      return CompletableFuture.completedFuture(cached);
    }
    CompletableFuture<ByteString> result = new CompletableFuture<>();
    CompletableFuture<Void> scanDue = new CompletableFuture<>();
    EventLoop.Cancellable timer =
        context.loop().schedule(HEDGE_DELAY, () -> scanDue.complete(null));
    result.thenRun(timer::cancel);
    CompletableFuture<Void> peerAnswered =
        takeFromPeer(rows)
            .thenAccept(
                stream -> {
                  if (stream.size() != byteCount) {
                    scanDue.complete(null);
                  } else if (result.complete(stream)) {
                    peerReads.increment();
                  }
                });
    scanDue
        .thenCompose(_ -> result.isDone() ? result : scanExtents(rows))
        .whenComplete(
            (stream, failure) -> {
              if (failure != null) {
                peerAnswered.thenRun(() -> result.completeExceptionally(failure));
              } else if (result.complete(stream)) {
                nodeReads.increment();
              }
            });
    return result;
  }

  /** Reads the bytes at {@code byteOffset} of a stream that this coordinator has written. */
  CompletableFuture<ByteString> readOwnExtent(
      long streamId, long byteOffset, LoggedRows.Extent extent) {
    ByteString cached = cache.getStream(streamId);
    long endOffset = byteOffset + extent.getByteCount();
    return endOffset <= cached.size()
        ? CompletableFuture.completedFuture(cached.substring((int) byteOffset, (int) endOffset))
        : new ExtentScan(context, random, streamId, byteOffset, extent).readBytes();
  }

  /** Returns the empty string if no peer has the stream. */
  private CompletableFuture<ByteString> takeFromPeer(LoggedRows rows) {
    long redoLogTxnId = rows.getExtents(0).getRedoLogTxnId();
    List<String> peerAddresses = context.cluster().listLivePeerAddresses();
    Optional<String> writerAddress =
        context.getImage().idBlocks().values().stream()
            .filter(
                block ->
                    block.getFirstTxnId() <= redoLogTxnId && redoLogTxnId < block.getEndTxnId())
            .map(IdBlock::getCoordinatorAddress)
            .filter(peerAddresses::contains)
            .filter(context.cluster().peerHealth()::checkHealth)
            .findAny();
    if (writerAddress.isEmpty() || SharedRedoLogs.sumBytes(rows) > MAX_PEER_STREAM_BYTES) {
      return CompletableFuture.completedFuture(ByteString.EMPTY);
    }
    TakeStreamRequest request =
        TakeStreamRequest.newBuilder().setStreamId(rows.getStreamId()).build();
    return context
        .cluster()
        .peerHealth()
        .callPeer(writerAddress.get(), TAKE_STREAM, request, PEER_TIMEOUT)
        .handle((reply, failure) -> failure == null ? reply.getStream() : ByteString.EMPTY);
  }

  private CompletableFuture<ByteString> scanExtents(LoggedRows rows) {
    CompletableFuture<ByteString> stream = CompletableFuture.completedFuture(ByteString.EMPTY);
    long byteOffset = 0;
    for (LoggedRows.Extent extent : rows.getExtentsList()) {
      ExtentScan scan = new ExtentScan(context, random, rows.getStreamId(), byteOffset, extent);
      stream = stream.thenCombine(scan.readBytes(), ByteString::concat);
      byteOffset += extent.getByteCount();
    }
    return stream;
  }

  private static Counter createCounter(TransactionContext context, String source) {
    return context
        .cluster()
        .meterRegistry()
        .counter("yardmaster.load.redo.log.reads", "source", source);
  }
}
