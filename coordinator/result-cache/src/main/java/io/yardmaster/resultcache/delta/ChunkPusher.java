package io.yardmaster.resultcache.delta;

import com.google.common.collect.ImmutableSet;
import io.micrometer.core.instrument.Counter;
import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.resultcache.proto.DeltaAcknowledgment;
import io.yardmaster.resultcache.proto.PushRequest;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Sends written chunks to the peers that need them: once, and only while memory is free (S13). */
final class ChunkPusher {
  private static final RpcMethod<PushRequest, DeltaAcknowledgment> PUSH =
      new RpcMethod<>(
          "deltas.push", PushRequest.parser(), DeltaAcknowledgment.parser(), PeerTrafficClass.BULK);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final DeltaContext context;
  private final Subscriptions subscriptions;
  private final Counter pushedBytes;

  ChunkPusher(DeltaContext context, Subscriptions subscriptions, PartitionLogs logs) {
    this.context = context;
    this.subscriptions = subscriptions;
    pushedBytes = context.cluster().meterRegistry().counter("yardmaster.deltas.pushed.bytes");
    context.cluster().peerServer().register(PUSH, request -> receiveChunk(request, logs));
  }

  /** Call it on the event loop. */
  void pushChunk(ReceivedWrite chunk) {
    long partitionId = chunk.chunks().getFirst().partitionId();
    if (!subscriptions.hasSubscriber(partitionId)) {
      return;
    }
    Set<String> addresses = new TreeSet<>(subscriptions.listSubscribedPeers(partitionId));
    context.findRemoteOwner(partitionId).ifPresent(addresses::add);
    Map<Optional<IntSet>, Set<String>> addressesByColumnIds = new LinkedHashMap<>();
    for (String address : addresses) {
      addressesByColumnIds
          .computeIfAbsent(
              Optional.ofNullable(subscriptions.findPeerColumnIds(partitionId, address)),
              _ -> new TreeSet<>())
          .add(address);
    }
    addressesByColumnIds.forEach(
        (columnIds, peers) ->
            pushColumns(chunk, Subscriptions.createColumnTest(columnIds.orElse(null)), peers));
  }

  /** Only the narrow copy is reserved, since the call may take much longer than the copying. */
  private void pushColumns(ReceivedWrite chunk, IntPredicate isNeeded, Set<String> addresses) {
    var _ =
        CompletableFuture.supplyAsync(
                () -> chunk.retainColumns(isNeeded), context.getRowExecutor(chunk.retainedBytes()))
            .thenCompose(
                needed ->
                    context.runWithMemory(
                        needed.retainedBytes(), () -> sendRequest(encodeChunk(needed), addresses)));
  }

  private CompletableFuture<Void> sendRequest(PushRequest request, Set<String> addresses) {
    if (request.getSerializedSize() > DeltaContext.MAX_MESSAGE_BYTES) {
      return CompletableFuture.allOf();
    }
    pushedBytes.increment((double) request.getSerializedSize() * addresses.size());
    return CompletableFuture.allOf(
        addresses.stream()
            .map(address -> context.cluster().peerClient().call(address, PUSH, request, TIMEOUT))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<DeltaAcknowledgment> receiveChunk(
      PushRequest request, PartitionLogs logs) {
    return CompletableFuture.supplyAsync(
            () ->
                ReceivedWrite.ofChunk(
                    decodeChunk(request),
                    ImmutableSet.copyOf(request.getRows().getOmittedColumnIdsList())),
            context.getRowExecutor(request.getSerializedSize()))
        .thenAcceptAsync(logs::addChunk, context.loop())
        .thenApply(_ -> DeltaAcknowledgment.getDefaultInstance());
  }

  private static PushRequest encodeChunk(ReceivedWrite write) {
    WrittenChunk chunk = write.chunks().getFirst();
    PushRequest.Builder request =
        PushRequest.newBuilder().setTxnId(chunk.txnId()).setPartitionId(chunk.partitionId());
    switch (chunk) {
      case WrittenChunk.Deletion deletion -> request.setDeletePredicate(deletion.predicate());
      case WrittenChunk.Rows rows ->
          request
              .getRowsBuilder()
              .setChunkIndex(rows.chunkIndex())
              .addAllColumns(rows.columns())
              .setPartial(rows.partial())
              .addAllOmittedColumnIds(write.omittedColumnIds())
              .setBatch(BatchCodec.encode(rows.batch()));
    }
    return request.build();
  }

  private static WrittenChunk decodeChunk(PushRequest request) {
    if (request.hasDeletePredicate()) {
      return new WrittenChunk.Deletion(
          request.getTxnId(), request.getPartitionId(), request.getDeletePredicate());
    }
    PushRequest.Rows rows = request.getRows();
    return new WrittenChunk.Rows(
        request.getTxnId(),
        request.getPartitionId(),
        rows.getChunkIndex(),
        rows.getColumnsList(),
        rows.getPartial(),
        BatchCodec.decode(rows.getBatch(), ColumnRows.getTypes(rows.getColumnsList())));
  }
}
