package io.yardmaster.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.EncodedReport;
import io.yardmaster.simulator.check.SafetyChecker;
import io.yardmaster.simulator.journal.JournalModel;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Host;
import io.yardmaster.simulator.runtime.Network;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The hosts, the network and the journal of one run, with the safety checker between them. */
public final class SimulatedCluster implements NodeHost.Peers {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final Scenario scenario;
  private final Network network;
  private final SafetyChecker checker;
  private final JournalModel journal;
  private final Map<String, CoordinatorHost> coordinators = new LinkedHashMap<>();
  private final Map<String, NodeHost> nodesByAddress = new HashMap<>();
  private final List<NodeHost> existingNodes = new ArrayList<>();
  private final Set<String> retiredAddresses = new HashSet<>();
  private final Queue<Runnable> dataOrderListeners = new ArrayDeque<>();

  public SimulatedCluster(Scheduler scheduler, Scenario scenario) {
    this(scheduler, scenario, DeltaDefect.NONE);
  }

  /** Each result cache reads its deltas through {@code deltaDefect}. */
  public SimulatedCluster(Scheduler scheduler, Scenario scenario, DeltaDefect deltaDefect) {
    this.scheduler = scheduler;
    this.scenario = scenario;
    network = new Network(scheduler);
    checker = new SafetyChecker(scheduler);
    List<String> addresses =
        IntStream.rangeClosed(1, Scenario.COORDINATOR_COUNT)
            .mapToObj(number -> "coordinator" + number + ":9010")
            .toList();
    journal = new JournalModel(scheduler, network, addresses, checker::checkEntry);
    addresses.forEach(
        address ->
            coordinators.put(
                address,
                new CoordinatorHost(scheduler, address, scenario.settings(), this, deltaDefect)));
    coordinators.values().forEach(Host::startIfDead);
  }

  /** Starts a node that no command has added yet, and returns its address. */
  public String startNewNode() {
    NodeHost node =
        new NodeHost(
            scheduler,
            network,
            "node" + (nodesByAddress.size() + 1) + ":9060",
            scenario.nodeOptions(),
            this);
    nodesByAddress.put(node.getAddress(), node);
    existingNodes.add(node);
    node.startIfDead();
    return node.getAddress();
  }

  /** Returns whether {@code node} may leave for good, with enough nodes left for a full repair. */
  public boolean tryRetireNode(NodeHost node) {
    if (scenario.nodeCount() - retiredAddresses.size() > Scenario.REPLICATION_FACTOR) {
      retiredAddresses.add(node.getAddress());
    }
    return retiredAddresses.contains(node.getAddress());
  }

  /** Returns the nodes that have not been destroyed. */
  public List<NodeHost> getNodes() {
    return existingNodes;
  }

  public List<CoordinatorHost> getCoordinators() {
    return List.copyOf(coordinators.values());
  }

  /** Returns the coordinator that began the latest epoch. */
  public CoordinatorHost getMaster() {
    return getCoordinator(getCommittedImage().cluster().getMasterAddress());
  }

  public MetadataImage getCommittedImage() {
    return checker.getCommittedImage();
  }

  public boolean wasPurgedByForce(long txnId) {
    return checker.wasPurgedByForce(txnId);
  }

  /**
   * Returns the rows at the partition's visible version, unless no node can read one of its
   * tablets.
   */
  public Optional<Multiset<List<@Nullable Object>>> findContents(
      Partition partition, List<Column> columns) {
    Multiset<List<@Nullable Object>> rows = LinkedHashMultiset.create();
    for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
      long tabletId = partition.layout().getTabletId(bucket);
      long version = partition.getVisibleTabletVersion(bucket);
      Optional<List<List<@Nullable Object>>> tabletRows =
          existingNodes.stream()
              .flatMap(node -> node.getModel().getReplicas().stream())
              .filter(replica -> replica.getDefinition().getTabletId() == tabletId)
              .flatMap(replica -> replica.scanVersion(version, columns).stream())
              .findFirst();
      if (tabletRows.isEmpty()) {
        return Optional.empty();
      }
      rows.addAll(tabletRows.get());
    }
    return Optional.of(rows);
  }

  @Override
  public NodeHost getNode(String address) {
    return requireNonNull(nodesByAddress.get(address));
  }

  @Override
  public CompletableFuture<Status> sendReport(
      NodeHost sender, String masterAddress, EncodedReport report) {
    CoordinatorHost master = getCoordinator(masterAddress);
    return sender.callHost(
        master,
        REPORT_TIMEOUT,
        () ->
            CompletableFuture.completedFuture(
                master.getServices().transport().acceptReport(report)));
  }

  CompletableFuture<Reply> callNode(
      Host caller, String address, Request request, Duration timeout) {
    checker.checkRequest(caller.getAddress(), request);
    if (!dataOrderListeners.isEmpty()
        && (request.hasWriteRows() || request.hasCloneReplica() || request.hasCreateReplicas())) {
      dataOrderListeners.remove().run();
    }
    NodeHost node = getNode(address);
    Supplier<CompletableFuture<Reply>> handler =
        () ->
            (getNetwork()
                        .filterBySize(new Network.Link(caller.getAddress(), address), request)
                        .isDone()
                    ? node.handleRequest(request)
                    : new CompletableFuture<Reply>())
                .thenCompose(
                    reply -> {
                      scheduler.traceEvent(caller, "->", node, request, "=>", reply);
                      checker.checkReply(request, reply);
                      return getNetwork()
                          .filterBySize(new Network.Link(address, caller.getAddress()), reply);
                    });
    if (network.drawFault()) {
      scheduler.schedule(
          scheduler.drawDuration(0.1, 3_000), () -> caller.callHost(node, timeout, handler));
    }
    return caller.callHost(node, timeout, handler);
  }

  /** Runs {@code listener} when a coordinator next sends a write, a clone or a creation. */
  void onNextDataOrder(Runnable listener) {
    dataOrderListeners.add(listener);
  }

  public void destroyNode(NodeHost node) {
    scheduler.traceEvent("destroying", node);
    node.wipeDisk();
    existingNodes.remove(node);
  }

  CoordinatorHost getCoordinator(String address) {
    return requireNonNull(coordinators.get(address));
  }

  List<Host> getHosts() {
    return Stream.<Host>concat(coordinators.values().stream(), existingNodes.stream()).toList();
  }

  public Network getNetwork() {
    return network;
  }

  public JournalModel getJournal() {
    return journal;
  }
}
