package io.yardmaster.simulator.node;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.yardmaster.common.EventLoop;
import io.yardmaster.protocol.CloneReplicaRequest;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.NodeInfoOrBuilder;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.ReportTabletsRequest;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.EncodedReport;
import io.yardmaster.simulator.runtime.Host;
import io.yardmaster.simulator.runtime.Network;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A storage node's machine: its disk faults, and the work that takes time or the network. */
public final class NodeHost extends Host {
  private static final Duration REPORT_RETRY_DELAY = Duration.ofSeconds(5);

  private final Options options;
  private final Peers peers;
  private NodeModel model;
  private NodeModel backup;
  private Duration cloneDelay = Duration.ZERO;
  private long clonedRowCount;
  private EventLoop.Cancellable reportTimer = () -> {};

  /** The node's settings. */
  public record Options(
      Duration reportInterval,
      Duration compactionInterval,
      Duration maxCloneDuration,
      int maxRowsetCount) {}

  /** The members that a node calls. */
  public interface Peers {
    NodeHost getNode(String address);

    CompletableFuture<Status> sendReport(
        NodeHost sender, String masterAddress, EncodedReport report);
  }

  public NodeHost(
      Scheduler scheduler, Network network, String address, Options options, Peers peers) {
    super(scheduler, network, address);
    this.options = options;
    this.peers = peers;
    model = createEmptyModel();
    backup = createEmptyModel();
  }

  public NodeModel getModel() {
    return model;
  }

  /** Returns the rows that clones have copied to this node. */
  public long getClonedRowCount() {
    return clonedRowCount;
  }

  /** Adds {@code delay} to each clone to this node that starts from now on. */
  public void setCloneDelay(Duration delay) {
    cloneDelay = delay;
  }

  public void wipeDisk() {
    getProcess().kill();
    model = createEmptyModel();
  }

  public void backUpDisk() {
    backup = model.restartFromDisk(ByteString.EMPTY);
  }

  public void restoreDisk() {
    getProcess().kill();
    model = backup.restartFromDisk(ByteString.EMPTY);
  }

  @Override
  protected void initializeProcess() {
    model = model.restartFromDisk(scheduler.drawUniqueId());
    compactPeriodically();
  }

  public CompletableFuture<Reply> handleRequest(Request request) {
    boolean wasCurrent =
        model.getInfo().getRegistered() && model.getInfo().getEpoch() == request.getEpoch();
    Reply reply = model.handleRequest(request);
    if (reply.getStatus() == Status.OK && request.hasHeartbeat() && !wasCurrent) {
      scheduleReport(Duration.ZERO);
    }
    return (reply.getStatus() == Status.OK && request.hasCloneReplica())
        ? cloneReplica(request).thenApply(status -> reply.toBuilder().setStatus(status).build())
        : CompletableFuture.completedFuture(reply);
  }

  private NodeModel createEmptyModel() {
    return new NodeModel(scheduler.drawUniqueId(), ByteString.EMPTY, options.maxRowsetCount());
  }

  private void compactPeriodically() {
    model.compactReplicas();
    getProcess().scheduleTask(options.compactionInterval(), this::compactPeriodically);
  }

  /** T2. */
  private void scheduleReport(Duration delay) {
    reportTimer.cancel();
    reportTimer = getProcess().scheduleTask(delay, this::sendReport);
  }

  private void sendReport() {
    NodeInfoOrBuilder info = model.getInfo();
    ReportTabletsRequest report =
        ReportTabletsRequest.newBuilder()
            .setStoreId(info.getStoreId())
            .setIncarnationId(info.getIncarnationId())
            .addAllReplicas(
                model.listReplicas(GetReplicasRequest.newBuilder().setAll(true).build()))
            .build();
    scheduler.traceEvent(this, "reports to", info.getMasterAddress(), report);
    scheduleReport(options.reportInterval());
    peers
        .sendReport(
            this,
            info.getMasterAddress(),
            new EncodedReport(
                info.getClusterId(), info.getNodeId(), info.getEpoch(), report.toByteString()))
        .whenComplete(
            (status, _) -> {
              if (status != Status.OK) {
                scheduleReport(REPORT_RETRY_DELAY);
              }
            });
  }

  /** C1 to C4. */
  private CompletableFuture<Status> cloneReplica(Request request) {
    CloneReplicaRequest command = request.getCloneReplica();
    ReplicaModel destination =
        requireNonNull(model.findReplica(command.getTabletId(), command.getReplicaId()));
    if (destination.getContiguousVersion() >= command.getVersion()) {
      return CompletableFuture.completedFuture(Status.OK);
    }
    CompletableFuture<Status> result = new CompletableFuture<>();
    Duration timeout = Duration.ofMillis(command.getTimeoutMillis());
    getProcess().scheduleTask(timeout, () -> result.complete(Status.TIMEOUT));
    NodeHost source = peers.getNode(command.getSourceAddress());
    callHost(
            source,
            timeout,
            () -> CompletableFuture.completedFuture(source.fetchRowsets(command, destination)))
        .exceptionally(_ -> new Transfer(Status.SOURCE_UNAVAILABLE, List.of()))
        .thenAccept(
            transfer ->
                getProcess()
                    .scheduleTask(
                        scheduler
                            .drawDuration(1, (double) options.maxCloneDuration().toMillis())
                            .plus(cloneDelay),
                        () -> {
                          if (!result.isDone()) {
                            result.complete(installTransfer(request, destination, transfer));
                          }
                        }));
    return result;
  }

  private record Transfer(Status status, List<Rowset> rowsets) {}

  private Transfer fetchRowsets(CloneReplicaRequest command, ReplicaModel destination) {
    ReplicaModel source = model.findReplica(command.getTabletId(), command.getSourceReplicaId());
    if (!model.getInfo().getRegistered() || source == null || source.isCorrupt()) {
      return new Transfer(Status.SOURCE_UNAVAILABLE, List.of());
    }
    return source.getContiguousVersion() < command.getVersion()
        ? new Transfer(Status.VERSION_NOT_FOUND, List.of())
        : new Transfer(Status.OK, source.selectCloneRowsets(destination, command.getVersion()));
  }

  /** Checks the epoch and the replica again. A replica that was dropped meanwhile gets nothing. */
  private Status installTransfer(Request request, ReplicaModel destination, Transfer transfer) {
    Status status =
        model.getReplicas().contains(destination)
            ? model.handleRequest(request).getStatus()
            : Status.REPLICA_NOT_FOUND;
    if (status != Status.OK) {
      return status;
    }
    clonedRowCount += Rowset.countRows(Rowset.concatenateItems(transfer.rowsets()));
    destination.installClonedRowsets(transfer.rowsets());
    return transfer.status();
  }
}
