package io.yardmaster.ingest.precommit;

import com.google.common.collect.Sets;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the pre-commits that outlive their neighbors out of sealed redo logs, which can then be
 * dropped. The copies share logs only with each other, so an abandoned load is rarely copied twice.
 * Runs on the event loop, and acts only on the master's coordinator; replay decides any race.
 */
final class SurvivorRelocator {

  private static final Logger logger = LoggerFactory.getLogger(SurvivorRelocator.class);

  private final TransactionContext context;
  private final RowStreamReader reader;
  private final RowMemory memory;
  private final Map<Integer, SharedLogWriter> writersByReplicationFactor = new HashMap<>();

  /** The sparse logs of the previous round, by txn_id. */
  private Set<Long> sparseLogIds = Set.of();

  SurvivorRelocator(TransactionContext context, RowStreamReader reader, RowMemory memory) {
    this.context = context;
    this.reader = reader;
    this.memory = memory;
  }

  /** A second phase takes at most the commit timeout, so a round disturbs none that has begun. */
  void scheduleRound() {
    context.loop().schedule(context.commitTimeout(), this::runRound);
  }

  private void runRound() {
    MetadataImage image = context.getImage();
    String ownAddress = context.cluster().settings().get(CoordinatorSettings.RPC_ADDRESS);
    List<UnfinishedTransaction> precommits =
        ownAddress.equals(image.cluster().getMasterAddress())
            ? image.unfinishedTransactions().values().stream()
                .filter(UnfinishedTransaction::hasLoggedRows)
                .toList()
            : List.of();
    Set<Long> previousIds = sparseLogIds;
    sparseLogIds = findSparseLogs(image, precommits);
    Set<Long> drainedIds = Sets.intersection(previousIds, sparseLogIds);
    CompletableFuture<?> round = CompletableFuture.allOf();
    for (UnfinishedTransaction precommit : precommits) {
      if (precommit.getLoggedRows().getExtentsList().stream()
          .anyMatch(extent -> drainedIds.contains(extent.getRedoLogTxnId()))) {
        long txnId = precommit.getStatus().getTxnId();
        round =
            round
                .thenComposeAsync(_ -> relocateRows(txnId), context.loop())
                .exceptionally(
                    failure -> {
                      logger.debug("Cannot relocate the rows of txnId={}", txnId, failure);
                      return null;
                    });
      }
    }
    round.thenRunAsync(this::scheduleRound, context.loop());
  }

  /** Returns the sealed logs in which at most half of the rows are needed. */
  private static Set<Long> findSparseLogs(
      MetadataImage image, List<UnfinishedTransaction> precommits) {
    Map<Long, Long> rowCountsByLogId =
        precommits.stream()
            .flatMap(precommit -> precommit.getLoggedRows().getExtentsList().stream())
            .collect(
                Collectors.toMap(
                    LoggedRows.Extent::getRedoLogTxnId,
                    extent -> Math.ceilDiv(extent.getByteCount(), SharedLog.MAX_ROW_BYTES),
                    Long::sum));
    Set<Long> logIds = new HashSet<>();
    for (PrecommitRedoLog redoLog : image.cluster().getPrecommitRedoLogsList()) {
      Long neededRowCount = rowCountsByLogId.get(redoLog.getTxnId());
      // An adopted log has no statistics.
      long rowCount = image.getPartition(redoLog.getPartitionId()).statistics().loadedRowCount();
      if (redoLog.getIsSealed()
          && neededRowCount != null
          && (rowCount == 0 || 2 * neededRowCount <= rowCount)) {
        logIds.add(redoLog.getTxnId());
      }
    }
    return logIds;
  }

  private CompletableFuture<Void> relocateRows(long txnId) {
    MetadataImage image = context.getImage();
    UnfinishedTransaction precommit = image.unfinishedTransactions().get(txnId);
    if (precommit == null) {
      return CompletableFuture.allOf();
    }
    LoggedRows rows = precommit.getLoggedRows();
    Partition partition =
        SharedLog.choosePlacement(
            image,
            precommit.getStatus().getPartitionsList().stream()
                .map(PartitionWrite::getPartitionId)
                .toList());
    SharedLogWriter writer =
        writersByReplicationFactor.computeIfAbsent(
            partition.layout().getReplicationFactor(), _ -> new SharedLogWriter(context));
    Reservation reservation =
        memory.reserveRows(partition.tableId(), SharedRedoLogs.sumBytes(rows), /* entryBytes= */ 0);
    CompletableFuture<Void> released = new CompletableFuture<>();
    CompletableFuture<LoggedRows.Extent> copy = new CompletableFuture<>();
    return reader
        .readStream(rows)
        .thenCompose(
            stream -> {
              writer.appendPart(
                  new LogPart(rows.getStreamId(), 0, stream, partition.id(), released, copy),
                  context.createDeadline(context.commitTimeout()));
              writer.flushParts();
              return copy;
            })
        .thenCompose(
            extent -> {
              Command.Builder command = Command.newBuilder();
              command
                  .getRelocateLoggedRowsBuilder()
                  .setTxnId(txnId)
                  .setRows(rows.toBuilder().clearExtents().addExtents(extent));
              return context.cluster().master().execute(command.build());
            })
        .thenRun(() -> {})
        .whenComplete(
            (_, _) -> {
              reservation.release();
              released.complete(null);
            });
  }
}
