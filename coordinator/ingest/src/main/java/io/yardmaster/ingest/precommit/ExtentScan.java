package io.yardmaster.ingest.precommit;

import com.google.protobuf.ByteString;
import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogFormat;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.StreamAssembler;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.rpc.FragmentPages;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Reads one extent of a stream from any replica that serves it.
 *
 * @param byteOffset of the extent in its stream
 */
record ExtentScan(
    TransactionContext context,
    RandomGenerator random,
    long streamId,
    long byteOffset,
    LoggedRows.Extent extent) {

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  CompletableFuture<ByteString> readBytes() {
    CompletableFuture<ByteString> result = CompletableFuture.completedFuture(ByteString.EMPTY);
    MetadataImage image = context.getImage();
    Optional<Partition> redoLog = SharedRedoLogs.findPartition(image, extent);
    if (redoLog.isPresent()) {
      Tablet tablet = redoLog.get().layout().getTablet(0);
      for (Replica source : listSources(tablet)) {
        result =
            result.thenCompose(
                bytes ->
                    isComplete(bytes)
                        ? CompletableFuture.completedFuture(bytes)
                        : scanReplica(image, tablet.id(), source));
      }
    }
    return result.thenApply(
        bytes -> {
          if (!isComplete(bytes)) {
            throw new YardmasterException(
                ErrorCode.REPLICA_UNAVAILABLE,
                "no reachable replica has version=%d of the redo log with txnId=%d"
                    .formatted(extent.getVersion(), extent.getRedoLogTxnId()));
          }
          return bytes;
        });
  }

  private boolean isComplete(ByteString bytes) {
    return bytes.size() == extent.getByteCount();
  }

  private List<Replica> listSources(Tablet tablet) {
    Topology topology = context.cluster().topology();
    List<Replica> sources = new ArrayList<>(tablet.replicas());
    sources.removeIf(
        replica ->
            replica.state() == ReplicaState.QUARANTINED || !topology.isAlive(replica.nodeId()));
    Collections.shuffle(sources, random);
    return sources;
  }

  /** Returns fewer bytes if the scan fails. */
  private CompletableFuture<ByteString> scanReplica(
      MetadataImage image, long tabletId, Replica source) {
    PlanNode.Scan scan =
        PrecommitRedoLogFormat.createScan(streamId, byteOffset, byteOffset + extent.getByteCount());
    String address = image.getNode(source.nodeId()).getAddress();
    return FragmentPages.readAllBatches(
            PrecommitRedoLogFormat.createFragment(tabletId, source.id(), extent.getVersion(), scan)
                .setQueryId(random.nextLong(1, Long.MAX_VALUE))
                .setTimeoutMillis(TIMEOUT.toMillis()),
            request ->
                context
                    .cluster()
                    .storageClient()
                    .call(
                        address,
                        TrafficClass.QUERY,
                        image.newRequest(source.nodeId()).mergeFrom(request.build()).build(),
                        TIMEOUT))
        .handleAsync(
            (batches, failure) -> {
              StreamAssembler assembler = new StreamAssembler(byteOffset);
              assembler.addBatches(failure == null ? batches : List.of());
              return assembler.takeContiguousBytes();
            },
            context.workers());
  }
}
