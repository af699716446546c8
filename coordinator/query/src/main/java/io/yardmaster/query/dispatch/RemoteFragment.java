package io.yardmaster.query.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.yardmaster.admission.Permit;
import io.yardmaster.cluster.topology.NodeHealth;
import io.yardmaster.cluster.topology.ScanMeter;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.CancelQueryRequest;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.GetCountersRequest;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.FragmentPages;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One fragment on one node. Confined to its {@link FragmentGroup}.
 *
 * <p>A failure with the code {@code UNAVAILABLE} is the fault of a node or replica, and the work
 * may succeed elsewhere. What is at fault is recorded in the query's {@link ReplicaFailures} first.
 */
final class RemoteFragment {
  /** The streams of one stage together buffer about this much. */
  private static final long STAGE_BUFFER_BYTES = 4 << 20;

  private static final long MIN_BUFFER_BYTES = 32 << 10;
  private static final long MAX_BUFFER_BYTES = 256 << 10;
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration FAILURE_PENALTY = Duration.ofSeconds(1);

  private final DispatchServices services;
  private final FragmentGroup group;
  private final int fragmentId;
  private final NodeScan scan;
  private final String address;
  private final FragmentPermit permit;
  private final FragmentPermit mergePermit;
  private Consumer<YardmasterException> failureHandler;
  private boolean pending = true;
  private boolean running;
  private boolean awaitingReply;
  private long callStartNanos;
  private @Nullable StoredPlan storedPlan;
  private int replyCount;
  private boolean probing;
  private @Nullable Runnable onStreamEnd;

  RemoteFragment(DispatchServices services, FragmentGroup group, int fragmentId, NodeScan scan) {
    this.services = services;
    this.group = group;
    this.fragmentId = fragmentId;
    this.scan = scan;
    this.address = group.getContext().image().getNode(scan.nodeId()).getAddress();
    this.permit = new FragmentPermit(services.eventLoop());
    this.mergePermit = new FragmentPermit(services.eventLoop());
    this.failureHandler = group::fail;
  }

  /** Returns the buffer size of each stream of a stage with {@code streamCount} streams in all. */
  static long getBufferBytes(int streamCount) {
    return Math.clamp(
        STAGE_BUFFER_BYTES / Math.max(1, streamCount), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }

  NodeScan getScan() {
    return scan;
  }

  PlanNode.Exchange.Source getStream(int outputIndex) {
    return PlanNode.Exchange.Source.newBuilder()
        .setAddress(address)
        .setNodeId(scan.nodeId())
        .setFragmentId(fragmentId)
        .setOutputIndex(outputIndex)
        .build();
  }

  /** Replaces the default handler, which fails the group. */
  void setFailureHandler(Consumer<YardmasterException> handler) {
    failureHandler = handler;
  }

  /**
   * Runs {@code startAction} once the permit is granted or rejected, unless the fragment is
   * cancelled first.
   */
  void runWhenGranted(Permit requestedPermit, Runnable startAction) {
    runWhenGranted(permit, requestedPermit, startAction);
  }

  private void runWhenGranted(FragmentPermit holder, Permit requestedPermit, Runnable startAction) {
    holder.runWhenGranted(
        requestedPermit,
        () ->
            group.execute(
                () -> {
                  if (pending) {
                    startAction.run();
                  }
                }));
  }

  void releasePermit() {
    permit.release();
  }

  /** Starts a fragment whose single stream the coordinator reads, once its node has the memory. */
  void startForCoordinator(Plan plan, long bufferBytes, Consumer<Page> firstPageHandler) {
    Runnable startAction =
        () ->
            start(newExecuteRequest(plan, bufferBytes).setInlineFirstPage(true), firstPageHandler);
    services
        .mergeMemory()
        .requestPermit(plan, scan, group.getContext().image())
        .ifPresentOrElse(
            requested ->
                runWhenGranted(
                    mergePermit,
                    requested,
                    () -> {
                      if (!requested.isGranted()) {
                        throw YardmasterException.from(requested.getGrant().exceptionNow());
                      }
                      startAction.run();
                    }),
            startAction);
  }

  /** Starts a fragment whose streams other fragments read. */
  void startForExchange(Plan plan, Output output, long bufferBytes, Runnable admissionHandler) {
    start(newExecuteRequest(plan, bufferBytes).setOutput(output), _ -> admissionHandler.run());
  }

  void fetchPageAfter(Page previous, Consumer<Page> pageHandler) {
    permit.endPause();
    mergePermit.endPause();
    FetchPageRequest fetch =
        FragmentPages.createNextFetch(group.getQueryId(), fragmentId, previous);
    call(
        newRequest().setFetchPage(fetch),
        page -> {
          if (FragmentPages.isSameExecution(previous, page)) {
            pageHandler.accept(page);
          } else {
            failNode(FragmentPages.EXECUTION_CHANGED_MESSAGE);
          }
        });
  }

  /** Stops the fragment if it may still run, and discards its later replies. */
  void cancel() {
    pending = false;
    permit.release();
    mergePermit.release();
    endStream();
    if (running) {
      running = false;
      CancelQueryRequest.Builder cancel =
          CancelQueryRequest.newBuilder().setQueryId(group.getQueryId()).addFragmentIds(fragmentId);
      // If this call is lost, the fragment's timeout ends it.
      var _ =
          services
              .storageClient()
              .call(
                  address,
                  TrafficClass.QUERY,
                  newRequest().setCancelQuery(cancel).build(),
                  CANCEL_TIMEOUT);
    }
  }

  boolean isUnfinished() {
    return pending || running;
  }

  boolean isAwaitingReply() {
    return running && awaitingReply;
  }

  boolean hasAwaitedReplyFor(Duration duration) {
    return isAwaitingReply()
        && services.eventLoop().nanoTime() - callStartNanos >= duration.toNanos();
  }

  /** A probe confirms the master's node status, since the master itself may be partitioned. */
  void failIfNodeIsDead() {
    if (!running || probing || services.topology().getHealth(scan.nodeId()) != NodeHealth.DEAD) {
      return;
    }
    probing = true;
    Request probe = newRequest().setGetCounters(GetCountersRequest.getDefaultInstance()).build();
    var _ =
        services
            .storageClient()
            .call(address, TrafficClass.QUERY, probe, PROBE_TIMEOUT)
            .whenComplete((reply, _) -> group.execute(() -> handleProbeOutcome(reply)));
  }

  private void handleProbeOutcome(@Nullable Reply reply) {
    probing = false;
    if (running && reply == null) {
      failNode("the node answers neither heartbeats nor calls");
    }
  }

  private void start(ExecuteFragmentRequest.Builder request, Consumer<Page> pageHandler) {
    pending = false;
    running = true;
    services.fragmentCounter().increment();
    call(newRequest().setExecuteFragment(request), pageHandler);
  }

  private void call(Request.Builder request, Consumer<Page> pageHandler) {
    awaitingReply = true;
    callStartNanos = services.eventLoop().nanoTime();
    Runnable onReply = services.topology().getScanMeter().beginCall(scan.nodeId());
    var _ =
        services
            .storageClient()
            .call(
                address,
                TrafficClass.QUERY,
                request.build(),
                Duration.ofMillis(getRemainingMillis()))
            .whenComplete(
                (reply, failure) -> {
                  onReply.run();
                  group.execute(() -> handleOutcome(reply, failure, pageHandler));
                });
  }

  private void handleOutcome(
      @Nullable Reply reply, @Nullable Throwable failure, Consumer<Page> pageHandler) {
    if (!running) {
      return;
    }
    if (reply == null) {
      handleCallFailure(requireNonNull(failure));
    } else if (reply.getStatus() != Status.OK) {
      handleRefusal(reply);
    } else {
      Page page =
          requireNonNull(storedPlan).mergeStatistics(FragmentPages.getBody(reply).getPage());
      running = !page.getLast();
      awaitingReply = false;
      if (running) {
        permit.beginPause();
        mergePermit.beginPause();
        if (onStreamEnd == null) {
          onStreamEnd = services.topology().getScanMeter().beginStream(scan.nodeId());
        }
      } else {
        endStream();
        permit.release();
        mergePermit.release();
      }
      recordStatistics(page);
      pageHandler.accept(page);
    }
  }

  private void endStream() {
    if (onStreamEnd != null) {
      onStreamEnd.run();
      onStreamEnd = null;
    }
  }

  private void recordStatistics(Page page) {
    long elapsedNanos = 0;
    long scannedRowCount = 0;
    for (OperatorStatistics statistics : page.getStatisticsList()) {
      elapsedNanos += statistics.getElapsedNanos();
      scannedRowCount += statistics.getScannedRowCount();
    }
    services.nodeSecondsCounter().increment(elapsedNanos / 1e9);
    services.scannedRowCounter().increment((double) scannedRowCount);
    ScanMeter meter = services.topology().getScanMeter();
    scan.recordScannedRows(scannedRowCount, meter);
    // A later page has also waited for its reader, and a shuffle for other nodes.
    if (++replyCount == 1 && page.getLast() && !scan.tablets().isEmpty()) {
      long latencyNanos = services.eventLoop().nanoTime() - callStartNanos;
      meter.recordWait(scan.nodeId(), (double) Math.max(1, latencyNanos - elapsedNanos));
    }
  }

  private void handleCallFailure(Throwable failure) {
    if (!(Throwables.getRootCause(failure) instanceof RpcException cause)) {
      throw YardmasterException.from(failure);
    }
    String reason = String.valueOf(cause.getMessage());
    if (cause.getReason() == RpcException.Reason.REQUEST_TOO_LARGE) {
      fail(ErrorCode.LIMIT_EXCEEDED, reason);
    } else if (services.eventLoop().nanoTime() - group.getContext().deadlineNanos() >= 0) {
      fail(ErrorCode.TIMEOUT, reason);
    } else {
      if (cause.getReason() == RpcException.Reason.CONNECTION_LOST) {
        group.getContext().failures().addLostFragment(scan, address, group.getQueryId());
      }
      failNode(reason);
    }
  }

  private void handleRefusal(Reply reply) {
    endStream();
    // A duplicated request can leave an execution behind that nobody reads.
    running = reply.getStatus() == Status.FRAGMENT_EXISTS;
    String reason = reply.getStatus() + ", " + reply.getMessage();
    List<ReplicaResult> faults = FragmentPages.getBody(reply).getReplicaFaultsList();
    if (!faults.isEmpty()) {
      faults.forEach(group.getContext().failures()::addReplica);
      if (!isAwaitingPublish(faults)) {
        services.topology().penalizeNode(scan.nodeId(), FAILURE_PENALTY);
      }
      fail(ErrorCode.UNAVAILABLE, reason);
      return;
    }
    switch (reply.getStatus()) {
      case EVALUATION_ERROR ->
          throw new YardmasterException(ErrorCode.EVALUATION_ERROR, reply.getMessage());
      case INVALID_ARGUMENT -> fail(ErrorCode.INVALID_ARGUMENT, reason);
      case MEMORY_LIMIT ->
          fail(ErrorCode.MEMORY_LIMIT, services.memoryLimit().insertSettingName(reason));
      case TIMEOUT -> fail(ErrorCode.TIMEOUT, reason);
      case SOURCE_UNAVAILABLE -> {
        group.getContext().failures().addUnavailableSource();
        fail(ErrorCode.UNAVAILABLE, reason);
      }
      default -> failNode(reason);
    }
  }

  /**
   * Returns whether the first fault is a replica that lacks only the newest version. That is normal
   * for a few milliseconds, since a version is visible once a majority has published it.
   */
  private boolean isAwaitingPublish(List<ReplicaResult> faults) {
    ReplicaResult fault = faults.getFirst();
    return scan.tablets().stream()
        .anyMatch(
            tablet ->
                tablet.getTabletId() == fault.getTabletId()
                    && tablet.getVersion() == fault.getContiguousVersion() + 1);
  }

  private void failNode(String reason) {
    group.getContext().failures().addNode(scan.nodeId(), reason);
    services.topology().penalizeNode(scan.nodeId(), FAILURE_PENALTY);
    fail(ErrorCode.UNAVAILABLE, reason);
  }

  private void fail(ErrorCode code, String reason) {
    cancel();
    String subject =
        scan.tablets().isEmpty()
            ? "A shuffle fragment"
            : "The scan of tabletId=%d (tabletCount=%d)"
                .formatted(scan.tablets().getFirst().getTabletId(), scan.tablets().size());
    failureHandler.accept(
        new YardmasterException(
            code, "%s failed on node %s: %s".formatted(subject, address, reason)));
  }

  private ExecuteFragmentRequest.Builder newExecuteRequest(Plan plan, long bufferBytes) {
    long memoryLimitBytes =
        services.memoryLimit().chooseLimit(plan, group.getContext().memoryLimitBytes());
    storedPlan = StoredPlan.expandScans(plan);
    return ExecuteFragmentRequest.newBuilder()
        .setQueryId(group.getQueryId())
        .setFragmentId(fragmentId)
        .setPlan(storedPlan.plan())
        .setOutputBufferBytes(bufferBytes)
        .setMemoryLimitBytes(memoryLimitBytes)
        .setTimeoutMillis(getRemainingMillis());
  }

  private Request.Builder newRequest() {
    return group.getContext().image().newRequest(scan.nodeId());
  }

  private long getRemainingMillis() {
    long remainingNanos = group.getContext().deadlineNanos() - services.eventLoop().nanoTime();
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(remainingNanos)) + 1;
  }
}
