package io.yardmaster.query.dispatch;

import io.yardmaster.admission.Permit;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.NodeLinks.Link;
import io.yardmaster.query.pruning.PartitionScan;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Runs a tree of stages that are connected by exchanges.
 *
 * <p>The stages that scan nothing all run on the same few worker nodes, which bounds the
 * connections between nodes. A stage starts once all its sources are admitted, because an Exchange
 * fails on an unknown fragment (Q4). Streams cannot be read twice, so any failure fails the whole
 * tree.
 *
 * <p>Confined to its {@link FragmentGroup}.
 */
final class ShuffleExecution {
  private record PlacedStage(
      Stage stage, List<RemoteFragment> fragments, List<PlacedStage> sources) {
    int countFragments() {
      return fragments.size() + sources.stream().mapToInt(PlacedStage::countFragments).sum();
    }

    /** Lists the pairs of nodes between which this stage or its sources exchange pages. */
    Set<Link> listLinks() {
      Set<Link> links = new LinkedHashSet<>();
      for (PlacedStage source : sources) {
        links.addAll(source.listLinks());
        for (RemoteFragment consumer : fragments) {
          for (RemoteFragment producer : source.fragments) {
            links.add(new Link(consumer.getScan().nodeId(), producer.getScan().nodeId()));
          }
        }
      }
      links.removeIf(link -> link.consumerNodeId() == link.producerNodeId());
      return links;
    }

    Plan createPlan(int fragmentIndex) {
      List<List<PlanNode.Exchange.Source>> streams =
          sources.stream()
              .map(
                  source ->
                      source.fragments.stream()
                          .map(fragment -> fragment.getStream(fragmentIndex))
                          .toList())
              .toList();
      return stage.planFactory().createPlan(fragments.get(fragmentIndex).getScan(), streams);
    }
  }

  /** Without a page for this long, the links between the nodes are probed. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** If a query still meets a broken link after this many restarts, it cannot avoid the link. */
  private static final int MAX_LINK_RESTART_COUNT = 3;

  private final DispatchServices services;
  private final ReplicaSelector selector;
  private final FragmentGroup group;
  private final int maxWorkerCount;
  private List<NodeScan> workers = List.of();
  private LongSet avoidedScanNodeIds = LongSet.of();
  private boolean probingLinks;
  private long nextProbeNanos;

  ShuffleExecution(DispatchServices services, FragmentGroup group, int maxWorkerCount) {
    this.services = services;
    this.selector = services.selector();
    this.group = group;
    this.maxWorkerCount = maxWorkerCount;
    nextProbeNanos = services.eventLoop().nanoTime();
  }

  void start(Stage rootStage, StageOutput output) {
    selectNodes(rootStage);
    PlacedStage root = placeStage(rootStage);
    group.startChecks(() -> checkProgress(root));
    if (group.getContext().failures().suspectsBrokenLink()) {
      services.links().forgetProbes(root.listLinks());
      probeLinks(root, () -> startFragments(root, output));
    } else {
      startFragments(root, output);
    }
  }

  /** Avoids one end of each broken link, or both ends as workers if the scans need that end. */
  private void selectNodes(Stage rootStage) {
    List<Link> brokenLinks = services.links().listBrokenLinks();
    LongSet avoidedNodeIds = NodeLinks.findVertexCover(brokenLinks);
    if (avoidedNodeIds.isEmpty() || canScanWithout(rootStage, avoidedNodeIds)) {
      avoidedScanNodeIds = avoidedNodeIds;
    } else {
      avoidedNodeIds = new LongOpenHashSet(NodeLinks.listEnds(brokenLinks));
    }
    workers =
        selector.selectWorkers(group.getContext(), maxWorkerCount, avoidedNodeIds).stream()
            .map(nodeId -> new NodeScan(nodeId, List.of()))
            .toList();
  }

  private boolean canScanWithout(Stage stage, LongSet nodeIds) {
    return TabletScan.listTablets(stage.partitions()).stream()
            .allMatch(tablet -> selector.hasLiveReplica(tablet, group.getContext(), nodeIds))
        && stage.sources().stream().allMatch(source -> canScanWithout(source, nodeIds));
  }

  private void checkProgress(PlacedStage root) {
    if (!probingLinks
        && services.eventLoop().nanoTime() - nextProbeNanos >= 0
        && root.fragments().stream()
            .anyMatch(fragment -> fragment.hasAwaitedReplyFor(STALL_TIMEOUT))) {
      probeLinks(root, () -> {});
    }
  }

  /** Fails the group if a link between its nodes is broken, or else runs {@code onIntact}. */
  private void probeLinks(PlacedStage root, Runnable onIntact) {
    probingLinks = true;
    var _ =
        services
            .links()
            .findBrokenLink(root.listLinks(), group.getContext().image())
            .thenAccept(
                brokenLink ->
                    group.execute(
                        () -> {
                          probingLinks = false;
                          nextProbeNanos =
                              services.eventLoop().nanoTime() + STALL_TIMEOUT.toNanos();
                          if (root.fragments().stream().anyMatch(RemoteFragment::isUnfinished)) {
                            brokenLink.ifPresentOrElse(this::failForLink, onIntact);
                          }
                        }));
  }

  private void failForLink(Link link) {
    DispatchContext context = group.getContext();
    group.fail(
        new YardmasterException(
            context.failures().addBrokenLink() > MAX_LINK_RESTART_COUNT
                ? ErrorCode.REPLICA_UNAVAILABLE
                : ErrorCode.UNAVAILABLE,
            "Node %s cannot fetch the query's rows from node %s. Check the network between them"
                .formatted(
                    context.image().getNode(link.consumerNodeId()).getAddress(),
                    context.image().getNode(link.producerNodeId()).getAddress())));
  }

  private void startFragments(PlacedStage root, StageOutput output) {
    Runnable startAction = () -> startSources(root, () -> startRoot(root, output));
    Supplier<Permit> permits = group.getContext().fragmentPermits();
    if (permits == null) {
      startAction.run();
      return;
    }
    // The fragments wait for each other, so all start together. A root fragment outlives its
    // sources.
    Permit permit = permits.get();
    root.fragments()
        .getFirst()
        .runWhenGranted(
            permit,
            () -> {
              permit.forceAdd(root.countFragments() - 1);
              startAction.run();
            });
  }

  private PlacedStage placeStage(Stage stage) {
    List<NodeScan> scans =
        stage.partitions().isEmpty()
            ? workers
            : selector.assignTablets(
                TabletScan.listTablets(stage.partitions()), group.getContext(), avoidedScanNodeIds);
    return new PlacedStage(
        stage,
        scans.stream().map(group::createFragment).toList(),
        stage.sources().stream().map(this::placeStage).toList());
  }

  private static void startRoot(PlacedStage root, StageOutput output) {
    int fragmentCount = root.fragments().size();
    Runnable countdown = createCountdown(fragmentCount, output::finishAddingStreams);
    for (int index = 0; index < fragmentCount; index++) {
      RemoteFragment fragment = root.fragments().get(index);
      fragment.startForCoordinator(
          root.createPlan(index),
          RemoteFragment.getBufferBytes(fragmentCount),
          page -> {
            output.addStream(fragment, page);
            countdown.run();
          });
    }
  }

  private void startSources(PlacedStage consumer, Runnable admissionHandler) {
    if (consumer.sources().isEmpty()) {
      admissionHandler.run();
      return;
    }
    Runnable countdown = createCountdown(consumer.sources().size(), admissionHandler);
    for (PlacedStage source : consumer.sources()) {
      startSources(source, () -> startProducer(source, consumer.fragments().size(), countdown));
    }
  }

  private void startProducer(PlacedStage producer, int consumerCount, Runnable admissionHandler) {
    // Its statistics go only to the consuming nodes (Q4).
    services
        .scannedRowCounter()
        .increment((double) PartitionScan.estimateRowCount(producer.stage().partitions()));
    int fragmentCount = producer.fragments().size();
    Output output = producer.stage().output().toBuilder().setStreamCount(consumerCount).build();
    long bufferBytes = RemoteFragment.getBufferBytes(fragmentCount * consumerCount);
    Runnable countdown = createCountdown(fragmentCount, admissionHandler);
    for (int index = 0; index < fragmentCount; index++) {
      producer
          .fragments()
          .get(index)
          .startForExchange(producer.createPlan(index), output, bufferBytes, countdown);
    }
  }

  /** Returns a task whose {@code count}-th run also runs {@code action}. */
  private static Runnable createCountdown(int count, Runnable action) {
    AtomicInteger remainingCount = new AtomicInteger(count);
    return () -> {
      if (remainingCount.decrementAndGet() == 0) {
        action.run();
      }
    };
  }
}
