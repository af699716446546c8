package io.yardmaster.resultcache.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.ownership.Ownership;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.proto.AnnounceViewsRequest;
import io.yardmaster.resultcache.proto.EntryId;
import io.yardmaster.resultcache.proto.FetchEntryReply;
import io.yardmaster.resultcache.proto.FetchEntryRequest;
import io.yardmaster.resultcache.proto.FindEntriesRequest;
import io.yardmaster.resultcache.view.ViewDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Asks the {@link EntryServer} of every live peer, and copies from the first that has an entry. */
final class PeerEntryCopier implements EntryCopier {
  /** A query that may never recur waits for this call, and a lost reply costs only one scan. */
  private static final Duration ANNOUNCE_TIMEOUT = Duration.ofMillis(300);

  /** Above the delays of a peer that has just started, whose builds would otherwise be repeated. */
  private static final Duration FIND_TIMEOUT = Duration.ofSeconds(2);

  /** It includes the peer's queue and scan. A peer that stops fails a probe much sooner. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterContext cluster;
  private final DeltaSource deltas;
  private final Executor executor;
  private final Ownership ownership;

  PeerEntryCopier(ClusterContext cluster, DeltaSource deltas, Executor executor) {
    this.cluster = cluster;
    this.deltas = deltas;
    this.executor = executor;
    ownership = cluster.ownership();
  }

  @Override
  public CompletableFuture<Boolean> announceViews(
      List<HashCode> fingerprints, long tableId, MetadataImage image) {

    AnnounceViewsRequest request =
        AnnounceViewsRequest.newBuilder()
            .setTableId(tableId)
            .addAllFingerprints(
                Lists.transform(fingerprints, hash -> ByteString.copyFrom(hash.asBytes())))
            .build();
    CompletableFuture<Boolean> isKnown = new CompletableFuture<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (String address : ownership.listEntryOwners()) {
      calls.add(
          cluster
              .peerHealth()
              .callPeer(address, EntryServer.ANNOUNCE_VIEWS, request, ANNOUNCE_TIMEOUT)
              .thenAccept(
                  reply -> {
                    if (reply.getWereKnown()) {
                      isKnown.complete(true);
                    }
                  }));
    }
    var _ =
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> isKnown.complete(false));
    return isKnown;
  }

  @Override
  public CompletableFuture<Map<CacheEntry.Claim, CompletableFuture<EntryState>>> startCopies(
      List<CacheEntry.Claim> claims, MetadataImage image) {

    FindEntriesRequest.Builder request =
        FindEntriesRequest.newBuilder()
            .setRelease(EntryServer.RELEASE)
            .addAllEntries(Lists.transform(claims, PeerEntryCopier::createEntryId));
    Map<CacheEntry.Claim, CompletableFuture<EntryState>> copies = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> searches = new ArrayList<>();
    for (String address : ownership.listEntryOwners()) {
      searches.add(
          cluster
              .peerHealth()
              .callPeer(
                  address,
                  EntryServer.FIND_ENTRIES,
                  request.setIncludesWaitingBuilds(ownership.hasBuildPrecedence(address)).build(),
                  FIND_TIMEOUT)
              .thenAccept(
                  reply -> {
                    for (int index : reply.getIndexesList()) {
                      var _ =
                          copies.computeIfAbsent(
                              claims.get(index), claim -> fetchState(address, claim, image));
                    }
                  }));
    }
    return CompletableFuture.allOf(searches.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> copies);
  }

  private CompletableFuture<EntryState> fetchState(
      String address, CacheEntry.Claim claim, MetadataImage image) {
    FetchEntryRequest request =
        FetchEntryRequest.newBuilder()
            .setEntry(createEntryId(claim))
            .setIncludesWaitingBuilds(ownership.hasBuildPrecedence(address))
            .setBuildPriority(claim.getEntry().getBuildPriority())
            .setJournalIndex(image.journalIndex())
            .build();
    return cluster
        .peerHealth()
        .callPeer(address, EntryServer.FETCH_ENTRY, request, FETCH_TIMEOUT)
        .thenApplyAsync(reply -> decodeState(claim, reply), executor);
  }

  private EntryState decodeState(CacheEntry.Claim claim, FetchEntryReply reply) {
    long txnId =
        deltas.findTxnId(claim.tablets.partition().id(), claim.tablets.getVersion()).orElse(0);
    checkState(
        txnId == 0 || reply.getTxnId() == 0 || txnId == reply.getTxnId(),
        "The peer's version has txnId=%s, expected %s",
        reply.getTxnId(),
        txnId);
    checkState(
        EntryServer.computeChecksum(reply.getState()) == reply.getStateCrc32C(),
        "The peer's state does not match its checksum");
    ViewDefinition view = ((MaintainedDefinition) claim.definition).view();
    return new EntryState.Maintained(view.decodeState(reply.getState().asReadOnlyByteBuffer()));
  }

  private static EntryId createEntryId(CacheEntry.Claim claim) {
    return EntryId.newBuilder()
        .setFingerprint(ByteString.copyFrom(claim.definition.getFingerprint().asBytes()))
        .setPartitionId(claim.tablets.partition().id())
        .setVersion(claim.tablets.getVersion())
        .build();
  }
}
