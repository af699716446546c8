package io.yardmaster.ingest;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.cluster.ChangeFeed;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.ClusterHealth;
import io.yardmaster.cluster.PeerHealth;
import io.yardmaster.cluster.StoredEpochClient;
import io.yardmaster.cluster.ownership.RendezvousOwnership;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.topology.ClusterTopology;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Membership;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The load services of several coordinators over fake nodes, on one virtual clock. */
final class FakeCluster implements ClusterHealth, PeerClient {
  final VirtualLoop loop = new VirtualLoop();
  final Random random = new Random(1);
  final List<FakeNode> nodes;
  final FakeMaster master;

  /** Whether calls between coordinators run but time out at the caller. */
  boolean losesPeerReplies;

  boolean hasConcurrentArrivals;
  Duration loadTimeout = Duration.ofMinutes(10);

  final List<ClusterContext> contexts = new ArrayList<>();

  private final ClusterTopology topology;
  private final List<LoadService> services = new ArrayList<>();
  private final List<CoordinatorStatus> coordinators = new ArrayList<>();
  private final Map<String, PeerServer.Handler<?, ?>> handlers = new HashMap<>();

  FakeCluster(int coordinatorCount, int nodeCount) {
    this(coordinatorCount, nodeCount, Settings.DEFAULTS);
  }

  FakeCluster(int coordinatorCount, int nodeCount, Settings baseSettings) {
    nodes = Stream.generate(() -> new FakeNode(loop)).limit(nodeCount).toList();
    master = new FakeMaster(loop, nodes);
    topology = new ClusterTopology(master::getImage, loop);

    for (int index = 0; index < coordinatorCount; index++) {
      String address = "coordinator:" + index;
      coordinators.add(CoordinatorStatus.newBuilder().setRpcAddress(address).build());
      Settings settings = baseSettings.with(CoordinatorSettings.RPC_ADDRESS, address);
      Endpoint endpoint = new Endpoint(address);
      PeerHealth peerHealth = new PeerHealth(this, endpoint, master, this, topology, loop);
      ClusterContext context =
          new ClusterContext(
              settings,
              new SimpleMeterRegistry(),
              new StoredEpochClient(this::callNode),
              this,
              endpoint,
              master,
              master,
              this,
              peerHealth,
              topology,
              new RendezvousOwnership(address, () -> coordinators, peerHealth::checkHealth, loop),
              new ChangeFeed());
      contexts.add(context);
      services.add(
          new LoadService(
              context,
              new Admission(settings, context.meterRegistry(), loop, /* heapBytes= */ 8L << 30),
              loop,
              random));
    }
  }

  /** Has the master report {@code deadNodes} as dead, and all others as alive. */
  void setDeadNodes(List<FakeNode> deadNodes) {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    deadNodes.forEach(node -> status.addNodesBuilder().setNodeId(nodes.indexOf(node)));
    topology.updateLiveness(status.build());
  }

  LoadService getService(int coordinator) {
    return services.get(coordinator);
  }

  private Load beginLoad(int coordinator, Table table, String label) {
    return services
        .get(coordinator)
        .beginLoad(
            LoadRequest.builder(table, "loader").setLabel(label).setTimeout(loadTimeout).build());
  }

  /** Loads one row with {@code id} into each of the days. */
  @CanIgnoreReturnValue
  CompletableFuture<LoadResult> submitLoad(
      int coordinator, Table table, String label, long id, long... days) {
    try (Load load = beginLoad(coordinator, table, label)) {
      load.appendRows(
          Batch.of(
              days.length,
              Vector.wrap(Types.BIGINT, days),
              Vector.of(Types.BIGINT, id).repeat(0, days.length)));
      load.setConcurrentArrivals(hasConcurrentArrivals);
      return load.commit();
    }
  }

  private CompletableFuture<Reply> callNode(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    FakeNode node = nodes.get((int) request.getNodeId());
    return loop.supplyLater(node.queueRequest(request), () -> node.handleRequest(request));
  }

  @Override
  @SuppressWarnings("unchecked") // A method's name determines its types.
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply =
        ((PeerServer.Handler<Q, R>) handlers.get(address + method.name())).handleRequest(request);
    return losesPeerReplies
        ? loop.supplyLater(
            timeout.toMillis(),
            () -> {
              throw new RpcException(RpcException.Reason.TIMEOUT, "no reply");
            })
        : reply;
  }

  @Override
  public List<CoordinatorStatus> getLiveCoordinators() {
    return coordinators;
  }

  @Override
  public JournalStatus getJournalStatus() {
    return new JournalStatus(JournalStatus.State.FOLLOWER, 1, 1, "");
  }

  @Override
  public ClusterStatus getStatus() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void raiseAlert(String message) {
    throw new AssertionError(message);
  }

  @Override
  public Membership getMembership() {
    throw new UnsupportedOperationException();
  }

  private final class Endpoint implements PeerServer {
    private final String address;

    Endpoint(String address) {
      this.address = address;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void register(
        RpcMethod<Q, R> method, PeerServer.Handler<Q, R> handler) {
      handlers.put(address + method.name(), handler);
    }

    @Override
    public void registerReportHandler(PeerServer.ReportHandler handler) {
      throw new UnsupportedOperationException();
    }
  }
}
