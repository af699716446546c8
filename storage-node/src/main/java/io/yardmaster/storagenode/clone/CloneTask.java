package io.yardmaster.storagenode.clone;

import com.google.protobuf.ByteString;
import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.CloneReplicaReply;
import io.yardmaster.protocol.CloneReplicaRequest;
import io.yardmaster.protocol.FetchRowsetsReply;
import io.yardmaster.protocol.FetchRowsetsRequest;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.VersionRange;
import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.log.DataDirectory;
import io.yardmaster.storagenode.rowset.Block;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.rowset.Run;
import io.yardmaster.storagenode.rpc.Addresses;
import io.yardmaster.storagenode.rpc.NodeClient;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.DiskSpace;
import io.yardmaster.storagenode.store.LiveRowsets;
import io.yardmaster.storagenode.store.Mutation;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.StateDecoder;
import io.yardmaster.storagenode.store.Store;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One {@code CloneReplica} order on its destination. It runs on a thread of its own. */
final class CloneTask {
  private final Store store;
  private final DiskSpace diskSpace;
  private final NodeClient client;
  private final CloneThrottle throttle;
  private final Request request;
  private final CloneReplicaRequest order;
  private final long startNanos = System.nanoTime();
  private final CloneReplicaReply.Builder result =
      CloneReplicaReply.newBuilder().setIncremental(true);

  CloneTask(
      Store store,
      DiskSpace diskSpace,
      NodeClient client,
      CloneThrottle throttle,
      Request request) {
    this.store = store;
    this.diskSpace = diskSpace;
    this.client = client;
    this.throttle = throttle;
    this.request = request;
    order = request.getCloneReplica();
  }

  /** Returns the destination replica, or throws a refusal. */
  Replica validateOrder() {
    RequestException.checkAtLeast("version", order.getVersion(), 1);
    RequestException.checkAtLeast("timeout_millis", order.getTimeoutMillis(), 1);
    Addresses.parseAddress("source_address", order.getSourceAddress());
    return checkRunning();
  }

  boolean isSatisfiedBy(Replica replica) {
    return replica.getContiguousVersion() >= order.getVersion();
  }

  /** Returns once the latest state has the version, or throws a refusal. */
  void execute() {
    // A further attempt is needed only if the replica advanced and compacted into a copied range.
    for (Replica replica = getReplica(); !isSatisfiedBy(replica); replica = getReplica()) {
      copyAndInstall(replica);
    }
  }

  /** Returns the reply to a successful clone, unless its replica has been dropped since. */
  Reply.Builder createReply() {
    try {
      result.setContiguousVersion(getReplica().getContiguousVersion());
      return Reply.newBuilder().setStatus(Status.OK).setCloneReplica(result);
    } catch (RequestException refusal) {
      return refusal.toReply();
    }
  }

  private Replica getReplica() {
    long tabletId = order.getTabletId();
    return Replica.checkUsable(
        store.getLatestState().findReplica(tabletId), tabletId, order.getReplicaId());
  }

  /** Returns the replica, unless something has ended the clone (C4). */
  private Replica checkRunning() {
    store.getLatestState().getIdentity().checkEpoch(request.getEpoch());
    Replica replica = getReplica();
    if (getRemainingMillis() <= 0) {
      throw new RequestException(
          Status.TIMEOUT,
          "The clone of tablet_id=%d exceeded timeout_millis=%d"
              .formatted(order.getTabletId(), order.getTimeoutMillis()));
    }
    return replica;
  }

  private void copyAndInstall(Replica replica) {
    List<VersionRange> gaps = replica.getLiveRowsets().findGaps(order.getVersion());
    ChunkStream chunks =
        new ChunkStream((transferId, chunkIndex) -> fetchChunk(gaps, transferId, chunkIndex));
    try (Store.BlockWriter writer = store.openBlockWriter();
        DataInputStream input = new DataInputStream(chunks)) {
      int formatVersion = input.readInt();
      if (formatVersion != DataDirectory.FORMAT_VERSION) {
        throw new IOException(
            "Format version %d, expected %d"
                .formatted(formatVersion, DataDirectory.FORMAT_VERSION));
      }
      ReplicaSchema sourceSchema =
          store
              .getDefinitions()
              .internSchema(ByteString.copyFrom(readBytes(input, input.readInt())));
      checkSchema(replica, sourceSchema);
      List<Rowset> rowsets =
          StateDecoder.decodeRowsets(readBytes(input, input.readInt()), store.getDefinitions());
      copyBlocks(rowsets, input, writer);
      result.setIncremental(result.getIncremental() && chunks.isIncremental());
      // An incremental clone skips single rowsets, but a full one replaces its range as a whole.
      List<List<Rowset>> ranges =
          chunks.isIncremental() ? rowsets.stream().map(List::of).toList() : List.of(rowsets);
      store.update(mutation -> installRanges(mutation, ranges, sourceSchema));
    } catch (IOException | DamagedDataException e) {
      checkRunning();
      throw new RequestException(
          Status.SOURCE_UNAVAILABLE,
          "Cannot copy from source_address=%s: %s".formatted(order.getSourceAddress(), e));
    }
  }

  private void copyBlocks(List<Rowset> rowsets, DataInputStream input, Store.BlockWriter writer)
      throws IOException {
    diskSpace.checkRoomFor(Rowset.sumSizeBytes(rowsets));
    for (Run run : RowsetPart.getRuns(Rowset.concatenateParts(rowsets))) {
      for (Block block : run.blocks()) {
        diskSpace.checkRoomFor(block.getLength());
        block.setAddress(
            writer
                .writeBlock(readBytes(input, block.getLength()), block.getRowCount())
                .getAddress());
      }
    }
  }

  /** C3. It installs all that is still missing, or nothing. */
  private void installRanges(
      Mutation mutation, List<List<Rowset>> ranges, ReplicaSchema sourceSchema) {
    Replica replica = checkRunning();
    checkSchema(replica, sourceSchema);
    LiveRowsets live = replica.getLiveRowsets();
    List<List<Rowset>> missingRanges =
        ranges.stream()
            .filter(
                range ->
                    live.getEndOfCoverage(range.getFirst().startVersion())
                        < range.getLast().endVersion())
            .toList();
    if (!isSatisfiedBy(replica)
        && missingRanges.stream()
            .allMatch(
                range ->
                    live.isAligned(
                        range.getFirst().startVersion(), range.getLast().endVersion()))) {
      missingRanges.forEach(range -> mutation.replaceRowsets(order.getTabletId(), range));
    }
  }

  private FetchRowsetsReply fetchChunk(List<VersionRange> gaps, long transferId, long chunkIndex)
      throws IOException {
    long fetchStartNanos = System.nanoTime();
    long remainingMillis = getRemainingMillis();
    FetchRowsetsRequest.Builder fetch =
        FetchRowsetsRequest.newBuilder()
            .setTabletId(order.getTabletId())
            .setReplicaId(order.getSourceReplicaId())
            .setVersion(order.getVersion())
            .addAllGaps(gaps)
            .setTimeoutMillis(remainingMillis)
            .setTransferId(transferId)
            .setChunkIndex(chunkIndex);
    Request sourceRequest =
        Request.newBuilder()
            .setClusterId(request.getClusterId())
            .setNodeId(order.getSourceNodeId())
            .setFetchRowsets(fetch)
            .build();
    Reply reply =
        client.call(
            order.getSourceAddress(),
            sourceRequest,
            Duration.ofMillis(remainingMillis),
            this::checkRunning);
    if (reply.getStatus() != Status.OK) {
      checkRunning();
      throw new RequestException(
          reply.getStatus() == Status.VERSION_NOT_FOUND
              ? Status.VERSION_NOT_FOUND
              : Status.SOURCE_UNAVAILABLE,
          "source_address=%s answered %s: %s"
              .formatted(order.getSourceAddress(), reply.getStatus(), reply.getMessage()));
    }
    int byteCount = reply.getFetchRowsets().getData().size();
    result.setCopiedBytes(result.getCopiedBytes() + byteCount);
    throttle.awaitBytes(byteCount, fetchStartNanos, this::checkRunning);
    return reply.getFetchRowsets();
  }

  private long getRemainingMillis() {
    return order.getTimeoutMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private static void checkSchema(Replica replica, ReplicaSchema sourceSchema) {
    if (!replica.getSchema().isCompatibleWith(sourceSchema)) {
      throw EngineException.invalidArgument(
          "The source of tablet_id=%d has another key model, key, delete marker or sequence column"
              .formatted(replica.getTabletId()));
    }
  }

  private static byte[] readBytes(DataInputStream input, int length) throws IOException {
    byte[] bytes = input.readNBytes(Math.max(0, length));
    if (bytes.length != length) {
      throw new EOFException(
          "The transfer ended after %d of %d bytes".formatted(bytes.length, length));
    }
    return bytes;
  }
}
