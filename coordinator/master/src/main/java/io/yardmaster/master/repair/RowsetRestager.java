package io.yardmaster.master.repair;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogFormat;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages the rowsets of unfinished transactions again, from their {@link PrecommitRedoLogs}.
 *
 * <p>It sends the load's own items with their own sequences. To a node they are delayed duplicates
 * (O3, W1), so they may race with the load, its commit, its abort or another master's attempt.
 */
final class RowsetRestager {
  private static final Logger logger = LoggerFactory.getLogger(RowsetRestager.class);

  /** Bounds the rows in the master's memory: each task holds one window and one item. */
  private static final int MAX_RUNNING_TASKS = 4;

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final NodeCommands nodeCommands;
  private final Queue<Task> queuedTasks = new ArrayDeque<>();
  private int runningCount;

  RowsetRestager(MasterContext masterContext, NodeMonitor nodes, NodeCommands nodeCommands) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    this.nodeCommands = nodeCommands;
  }

  /** Calls back after one attempt, whose result only the next observation shows. */
  void restageRowsets(long tabletId, Replica replica, List<Long> txnIds, Runnable callback) {
    queuedTasks.add(new Task(tabletId, replica, txnIds, callback));
    startTasks();
  }

  private void startTasks() {
    while (runningCount < MAX_RUNNING_TASKS && !queuedTasks.isEmpty()) {
      runningCount++;
      masterContext.execute(queuedTasks.remove()::restageNextRowset);
    }
  }

  private static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new YardmasterException(
          ErrorCode.CORRUPT_DATA, "Cannot parse a pre-commit's redo log", e);
    }
  }

  /** The rowsets of one replica. An unreadable redo log is skipped, and a refused write ends it. */
  private final class Task {
    private final long tabletId;
    private final Replica replica;
    private final Iterator<Long> txnIds;
    private final Runnable callback;

    Task(long tabletId, Replica replica, List<Long> txnIds, Runnable callback) {
      this.tabletId = tabletId;
      this.replica = replica;
      this.txnIds = txnIds.iterator();
      this.callback = callback;
    }

    void restageNextRowset() {
      while (txnIds.hasNext() && nodes.isAlive(replica.nodeId())) {
        long txnId = txnIds.next();
        Partition redoLog =
            PrecommitRedoLogs.findRedoLog(masterContext.getImage(), txnId).orElse(null);
        if (redoLog != null) {
          openStream(redoLog, PrecommitRedoLogFormat.HEADER_STREAM_ID)
              .readMessages(
                  messages ->
                      copyItems(
                          parseMessage(WriteRowsRequest.parser(), messages.getFirst()),
                          openStream(redoLog, tabletId)));
          return;
        }
      }
      finishTask();
    }

    private PrecommitRedoLogReader openStream(Partition redoLog, long streamId) {
      return new PrecommitRedoLogReader(
          masterContext,
          nodes,
          redoLog,
          streamId,
          () -> {
            logger.debug("No replica of partitionId={} serves streamId={}", redoLog.id(), streamId);
            masterContext.execute(this::restageNextRowset);
          });
    }

    private void copyItems(WriteRowsRequest header, PrecommitRedoLogReader reader) {
      reader.readMessages(
          messages -> {
            if (skipIfFinished(header.getTxnId())) {
              return;
            }
            WriteRowsRequest.Builder write = header.toBuilder();
            for (ByteString message : messages) {
              write.addItems(
                  parseMessage(WriteItem.parser(), message).toBuilder().setReplicaId(replica.id()));
            }
            boolean isLast = write.getItemsList().getLast().getLast();
            masterContext.callNode(
                masterContext.newRequest(replica.nodeId()).setWriteRows(write),
                TrafficClass.WRITE,
                WRITE_TIMEOUT,
                reply -> continueAfterWrite(header, reader, isLast, reply));
          });
    }

    private void continueAfterWrite(
        WriteRowsRequest header, PrecommitRedoLogReader reader, boolean isLast, Reply reply) {
      long txnId = header.getTxnId();
      if (skipIfFinished(txnId)) {
        return;
      }
      Status status =
          reply.getWriteRows().getResultsList().stream()
              .map(ReplicaResult::getStatus)
              .filter(itemStatus -> itemStatus != Status.OK)
              .findFirst()
              .orElse(reply.getStatus());
      if (status != Status.OK) {
        logger.debug(
            "Restaging txnId={} on replicaId={} failed with {}", txnId, replica.id(), status);
        finishTask();
      } else if (isLast) {
        logger.debug("Restaged txnId={} on replicaId={}", txnId, replica.id());
        restageNextRowset();
      } else {
        copyItems(header, reader);
      }
    }

    /** Continues with the next rowset, and returns true, if {@code txnId} needs none any more. */
    private boolean skipIfFinished(long txnId) {
      TransactionStatus status = masterContext.getTransactionStore().getTransaction(txnId);
      if (masterContext.getImage().unfinishedTransactions().containsKey(txnId)
          && !status.getLostRowsDiscarded()) {
        return false;
      }
      if (status.getState() == TransactionState.ABORTED) {
        // An item may have arrived after the abort (W6).
        nodeCommands.abortTransactions(replica.nodeId(), List.of(txnId));
      }
      restageNextRowset();
      return true;
    }

    private void finishTask() {
      runningCount--;
      startTasks();
      callback.run();
    }
  }
}
