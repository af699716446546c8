package io.yardmaster.ingest.transaction;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.CommitLogFormat;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates {@link CommitLogs}, and adds their entries to the transaction of second phases. */
public record CommitLogWriter(TransactionContext context) {
  /**
   * Returns the log in which {@code label} takes a version, or none unless it is a second phase.
   */
  public static List<Long> listLogIds(LoadLabel label, MetadataImage image) {
    return findBasePartition(label, image)
        .flatMap(base -> CommitLogs.findCurrentLog(image, base))
        .stream()
        .map(Partition::id)
        .toList();
  }

  /**
   * Completes once the nodes have a log for a pre-commit of {@code writes}. A manifest lists it
   * with that pre-commit, and so tells a recovery that the commit would be logged. Call it on the
   * event loop.
   */
  public CompletableFuture<?> awaitLog(List<PartitionWrite> writes, long deadlineNanos) {
    MetadataImage image = context.getImage();
    if (!CommitLogs.areEnabled(image)) {
      return CompletableFuture.allOf();
    }
    return openLog(CommitLogs.findBasePartition(image, writes).orElseThrow())
        .thenCompose(logId -> context.awaitReplicas(List.of(logId), deadlineNanos));
  }

  /** Completes on the event loop, with the entries of the second phases among {@code labels}. */
  CompletableFuture<Chunk> addEntries(Chunk chunk, List<LoadLabel> labels, long txnId) {
    CompletableFuture<Chunk> result = CompletableFuture.completedFuture(chunk);
    MetadataImage image = context.getImage();
    if (!CommitLogs.areEnabled(image)) {
      return result;
    }
    ListMultimap<Long, Long> precommitIdsByBaseId =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (LoadLabel label : labels) {
      findBasePartition(label, image)
          .ifPresent(base -> precommitIdsByBaseId.put(base.id(), label.getPrecommitTxnId()));
    }
    for (long baseId : precommitIdsByBaseId.keySet()) {
      @Nullable EncodedBatch[] batches = {
        EncodedBatch.serializeMessage(
            CommitLogFormat.encodeEntries(precommitIdsByBaseId.get(baseId), txnId))
      };
      IndexWrites.SegmentWrite write =
          new IndexWrites.SegmentWrite(CommitLogs.STORAGE_TABLE_ID, Set.of(baseId), batches);
      result =
          result.thenCombine(
              openLog(image.getPartition(baseId)),
              (rows, logId) -> ((Chunk.Rows) rows).withSegmentWrite(logId, write));
    }
    return result;
  }

  private static Optional<Partition> findBasePartition(LoadLabel label, MetadataImage image) {
    return Optional.ofNullable(image.unfinishedTransactions().get(label.getPrecommitTxnId()))
        .map(UnfinishedTransaction::getStatus)
        .flatMap(precommit -> CommitLogs.findBasePartition(image, precommit.getPartitionsList()));
  }

  /** Completes on the event loop, with the id of the log to write to. */
  private CompletableFuture<Long> openLog(Partition base) {
    Partition log = CommitLogs.findCurrentLog(context.getImage(), base).orElse(null);
    if (log != null && CommitLogs.isColocated(log, base)) {
      return CompletableFuture.completedFuture(log.id());
    }
    // Beside a tablet that awaits repair, each new log would be moved away again.
    OptionalInt bucket = findStableBucket(base);
    if (log != null && bucket.isEmpty() && context.guard().isWritable(log.id())) {
      return CompletableFuture.completedFuture(log.id());
    }
    Command.Builder command = Command.newBuilder();
    command.getCreateCommitLogBuilder().setPartitionId(base.id()).setBucket(bucket.orElse(0));
    return context
        .cluster()
        .master()
        .execute(command.build())
        .handleAsync(CommitLogWriter::getLogId, context.loop());
  }

  /** Returns a tablet that needs no repair. The partition's id spreads logs over the nodes. */
  private OptionalInt findStableBucket(Partition base) {
    TabletLayout layout = base.layout();
    return IntStream.range(0, layout.getBucketCount())
        .map(offset -> Math.floorMod(base.id() + offset, layout.getBucketCount()))
        .filter(bucket -> isStable(layout.getTablet(bucket), base.getTargetReplicationFactor()))
        .findFirst();
  }

  private boolean isStable(Tablet tablet, int replicationFactor) {
    return tablet.replicas().size() == replicationFactor
        && tablet.replicas().stream()
            .allMatch(
                replica ->
                    replica.isVoting()
                        && context.cluster().topology().isAlive(replica.nodeId())
                        && !context.getImage().getNode(replica.nodeId()).getDecommissioning());
  }

  private static long getLogId(Outcome outcome, @Nullable Throwable failure) {
    if (failure == null) {
      return outcome.getObjectId();
    }
    YardmasterException cause = YardmasterException.from(failure);
    // Whatever became of the log, nothing of the load has been committed.
    throw cause.getCode() == ErrorCode.OUTCOME_UNKNOWN
        ? new YardmasterException(
            ErrorCode.UNAVAILABLE, "Cannot create a commit log: " + cause.getMessage(), cause)
        : cause;
  }
}
