package io.yardmaster.query.dispatch;

import io.yardmaster.admission.Permit;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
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

  private final ReplicaSelector selector;
  private final FragmentGroup group;
  private final List<NodeScan> workers;

  ShuffleExecution(ReplicaSelector selector, FragmentGroup group, int maxWorkerCount) {
    this.selector = selector;
    this.group = group;
    this.workers =
        selector.selectWorkers(group.getContext(), maxWorkerCount).stream()
            .map(nodeId -> new NodeScan(nodeId, List.of()))
            .toList();
  }

  void start(Stage rootStage, StageOutput output) {
    PlacedStage root = placeStage(rootStage);
    group.startChecks(() -> {});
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
                TabletScan.listTablets(stage.partitions()), group.getContext(), LongSet.of());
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

  private static void startSources(PlacedStage consumer, Runnable admissionHandler) {
    if (consumer.sources().isEmpty()) {
      admissionHandler.run();
      return;
    }
    Runnable countdown = createCountdown(consumer.sources().size(), admissionHandler);
    for (PlacedStage source : consumer.sources()) {
      startSources(source, () -> startProducer(source, consumer.fragments().size(), countdown));
    }
  }

  private static void startProducer(
      PlacedStage producer, int consumerCount, Runnable admissionHandler) {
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
