package io.yardmaster.master.repair;

import com.google.protobuf.ByteString;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogFormat;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.StreamAssembler;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.Request;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Reads one stream of a pre-commit's redo log in order, from any replica that serves it. */
final class PrecommitRedoLogReader {
  private static final int WINDOW_BYTES = 512 << 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final long tabletId;
  private final long streamId;
  private final Runnable onFailure;
  private final Queue<Replica> sources;
  private long byteOffset;
  private ByteString remainder = ByteString.EMPTY;

  /** {@code onFailure} runs instead of a read's callback if no replica returns the next bytes. */
  PrecommitRedoLogReader(
      MasterContext masterContext,
      NodeMonitor nodes,
      Partition redoLog,
      long streamId,
      Runnable onFailure) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    this.streamId = streamId;
    this.onFailure = onFailure;
    Tablet tablet = redoLog.layout().getTablet(0);
    tabletId = tablet.id();
    sources = new ArrayDeque<>(tablet.replicas());
  }

  /** Calls back with one or more further messages. The caller must know that there is another. */
  void readMessages(Consumer<List<ByteString>> callback) {
    sources.removeIf(
        replica -> replica.state() == ReplicaState.QUARANTINED || !nodes.isAlive(replica.nodeId()));
    Replica source = sources.peek();
    if (source == null) {
      onFailure.run();
    } else {
      new WindowScan(source, callback).start();
    }
  }

  /** One fragment, whose rows come in any order (Q1). */
  private final class WindowScan {
    private final Replica source;
    private final Consumer<List<ByteString>> callback;
    private final long queryId =
        masterContext.getEnvironment().random().nextLong(1, Long.MAX_VALUE);
    private final StreamAssembler assembler = new StreamAssembler(byteOffset);

    WindowScan(Replica source, Consumer<List<ByteString>> callback) {
      this.source = source;
      this.callback = callback;
    }

    void start() {
      PlanNode.Scan scan =
          PrecommitRedoLogFormat.createScan(streamId, byteOffset, byteOffset + WINDOW_BYTES);
      Request.Builder request =
          masterContext
              .newRequest(source.nodeId())
              .setExecuteFragment(
                  PrecommitRedoLogFormat.createFragment(
                          tabletId, source.id(), PrecommitRedoLogs.VERSION, scan)
                      .setQueryId(queryId)
                      .setTimeoutMillis(TIMEOUT.toMillis()));
      masterContext.callNode(
          request, TrafficClass.QUERY, TIMEOUT, reply -> addPage(reply.getExecuteFragment()));
    }

    private void addPage(FragmentReply reply) {
      Page page = reply.getPage();
      assembler.addBatches(page.getBatchesList());
      if (reply.hasPage() && !page.getLast()) {
        Request.Builder request = masterContext.newRequest(source.nodeId());
        request.getFetchPageBuilder().setQueryId(queryId).setPageIndex(page.getPageIndex() + 1);
        masterContext.callNode(
            request, TrafficClass.QUERY, TIMEOUT, next -> addPage(next.getFetchPage()));
      } else {
        finishScan();
      }
    }

    /** Uses the contiguous segments, even if the fragment failed after them. */
    private void finishScan() {
      ByteString bytes = assembler.takeContiguousBytes();
      if (bytes.isEmpty()) {
        sources.remove(source);
      }
      remainder = remainder.concat(bytes);
      byteOffset += bytes.size();
      List<ByteString> messages = new ArrayList<>();
      remainder = PrecommitRedoLogFormat.splitMessages(remainder, messages::add);
      if (messages.isEmpty()) {
        readMessages(callback);
      } else {
        callback.accept(messages);
      }
    }
  }
}
