package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.proto.AnnounceViewsReply;
import io.yardmaster.resultcache.proto.AnnounceViewsRequest;
import io.yardmaster.resultcache.proto.EntryId;
import io.yardmaster.resultcache.proto.FetchEntryReply;
import io.yardmaster.resultcache.proto.FetchEntryRequest;
import io.yardmaster.resultcache.proto.FindEntriesReply;
import io.yardmaster.resultcache.proto.FindEntriesRequest;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Serves this coordinator's maintained entries to its peers. Thread-safe, and never blocks. */
final class EntryServer {
  static final RpcMethod<AnnounceViewsRequest, AnnounceViewsReply> ANNOUNCE_VIEWS =
      new RpcMethod<>(
          "result_cache.announce_views",
          AnnounceViewsRequest.parser(),
          AnnounceViewsReply.parser());
  static final RpcMethod<FindEntriesRequest, FindEntriesReply> FIND_ENTRIES =
      new RpcMethod<>(
          "result_cache.find_entries", FindEntriesRequest.parser(), FindEntriesReply.parser());
  static final RpcMethod<FetchEntryRequest, FetchEntryReply> FETCH_ENTRY =
      new RpcMethod<>(
          "result_cache.fetch_entry",
          FetchEntryRequest.parser(),
          FetchEntryReply.parser(),
          PeerTrafficClass.BULK);

  /** Raise it when the encoding or the meaning of a state changes within one feature level. */
  private static final int STATE_FORMAT_VERSION = 1;

  static final String RELEASE = FeatureLevel.HIGHEST + "." + STATE_FORMAT_VERSION;

  /** A reply is one frame, behind which forwarded loads wait. */
  private static final long MAX_STATE_BYTES = 32 << 20;

  private static final Duration IMAGE_TIMEOUT = Duration.ofSeconds(2);

  private final EntryStore store;
  private final BuildPolicy policy;
  private final DeltaSource deltas;
  private final MetadataView metadata;
  private final Executor executor;

  EntryServer(
      EntryStore store,
      BuildPolicy policy,
      DeltaSource deltas,
      MetadataView metadata,
      Executor executor) {
    this.store = store;
    this.policy = policy;
    this.deltas = deltas;
    this.metadata = metadata;
    this.executor = executor;
  }

  void registerMethods(PeerServer server) {
    server.register(ANNOUNCE_VIEWS, request -> completedFuture(recordViews(request)));
    server.register(FIND_ENTRIES, request -> completedFuture(findEntries(request)));
    server.register(FETCH_ENTRY, this::fetchEntry);
  }

  static int computeChecksum(ByteString state) {
    return Hashing.crc32c().hashBytes(state.asReadOnlyByteBuffer()).asInt();
  }

  private AnnounceViewsReply recordViews(AnnounceViewsRequest request) {
    List<HashCode> fingerprints =
        Lists.transform(
            request.getFingerprintsList(), bytes -> HashCode.fromBytes(bytes.toByteArray()));
    boolean wereKnown = policy.hasSeenViews(fingerprints, request.getTableId());
    policy.recordSeenViews(fingerprints, request.getTableId());
    return AnnounceViewsReply.newBuilder().setWereKnown(wereKnown).build();
  }

  private FindEntriesReply findEntries(FindEntriesRequest request) {
    FindEntriesReply.Builder reply = FindEntriesReply.newBuilder();
    if (request.getRelease().equals(RELEASE)) {
      IntStream.range(0, request.getEntriesCount())
          .filter(
              index ->
                  findEntry(request.getEntries(index), request.getIncludesWaitingBuilds())
                      .isPresent())
          .forEach(reply::addIndexes);
    }
    return reply.build();
  }

  /** Waits for a running build, so that one scan serves all coordinators. */
  private CompletableFuture<FetchEntryReply> fetchEntry(FetchEntryRequest request) {
    EntryId id = request.getEntry();
    return metadata
        .awaitImage(image -> image.journalIndex() >= request.getJournalIndex(), IMAGE_TIMEOUT)
        .thenComposeAsync(
            _ -> {
              CacheEntry entry =
                  findEntry(id, request.getIncludesWaitingBuilds())
                      .orElseThrow(() -> createMissingEntryError(id));
              entry.raiseBuildPriority(request.getBuildPriority());
              return entry.getState(id.getVersion(), Long.MAX_VALUE);
            },
            executor)
        .thenApplyAsync(
            state -> encodeReply(id, state.orElseThrow(() -> createMissingEntryError(id))),
            executor);
  }

  private Optional<CacheEntry> findEntry(EntryId id, boolean includesWaitingBuilds) {
    HashCode fingerprint = HashCode.fromBytes(id.getFingerprint().toByteArray());
    return Optional.ofNullable(store.findEntry(new EntryKey(fingerprint, id.getPartitionId())))
        .filter(entry -> entry.isMaintained() && entry.canServe(id.getVersion()))
        .filter(entry -> includesWaitingBuilds || !entry.isBuilding() || store.isScanning(entry))
        .filter(entry -> entry.getReservedBytes() <= MAX_STATE_BYTES);
  }

  private FetchEntryReply encodeReply(EntryId id, EntryState state) {
    if (state.getRetainedBytes() > MAX_STATE_BYTES) {
      throw createMissingEntryError(id);
    }
    ByteString encoded = UnsafeByteOperations.unsafeWrap(state.getViewState().encode());
    return FetchEntryReply.newBuilder()
        .setState(encoded)
        .setStateCrc32C(computeChecksum(encoded))
        .setTxnId(deltas.findTxnId(id.getPartitionId(), id.getVersion()).orElse(0))
        .build();
  }

  private static YardmasterException createMissingEntryError(EntryId id) {
    return new YardmasterException(
        ErrorCode.UNAVAILABLE,
        "No entry within maxStateBytes=%d has partitionId=%d at version=%d"
            .formatted(MAX_STATE_BYTES, id.getPartitionId(), id.getVersion()));
  }
}
