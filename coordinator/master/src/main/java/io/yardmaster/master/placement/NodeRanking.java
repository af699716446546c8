package io.yardmaster.master.placement;

import io.yardmaster.master.heat.NodeLoads;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** Candidate nodes in ascending order of load, from which the replicas of tablets are chosen. */
final class NodeRanking {
  /** The random {@code tieBreaker} keeps equally loaded nodes from always sharing their tablets. */
  private record Candidate(StorageNode node, double load, int tieBreaker) {}

  private final TreeSet<Candidate> candidates =
      new TreeSet<>(
          Comparator.comparingDouble(Candidate::load)
              .thenComparingInt(Candidate::tieBreaker)
              .thenComparingLong(candidate -> candidate.node().getId()));
  private final ToDoubleFunction<StorageNode> getChargeFactor;
  private final RandomGenerator random;

  /**
   * For each number of replicas already chosen, the lowest penalty that a full search has found.
   * Later searches stop at it, so a cluster on one host is not searched once per replica.
   */
  private final Map<Integer, Integer> unavoidablePenalties = new HashMap<>();

  NodeRanking(
      List<StorageNode> nodes, ToDoubleFunction<StorageNode> getLoad, RandomGenerator random) {
    this(nodes, getLoad, _ -> 1, random);
  }

  /** {@code getChargeFactor} converts an added load to the unit of {@code getLoad}. */
  private NodeRanking(
      List<StorageNode> nodes,
      ToDoubleFunction<StorageNode> getLoad,
      ToDoubleFunction<StorageNode> getChargeFactor,
      RandomGenerator random) {
    this.getChargeFactor = getChargeFactor;
    this.random = random;
    nodes.forEach(
        node -> candidates.add(new Candidate(node, getLoad.applyAsDouble(node), random.nextInt())));
  }

  static NodeRanking ofPlacementCosts(
      List<StorageNode> nodes, NodeLoads loads, RandomGenerator random) {
    return new NodeRanking(
        nodes,
        node -> loads.getPlacementCost(node.getId()),
        node -> loads.getPlacementCostPerLoad(node.getId()),
        random);
  }

  /** Chooses the least loaded of the nodes that share least with {@code chosen}, and charges it. */
  Optional<StorageNode> chooseNode(List<StorageNode> chosen, double addedLoad) {
    int acceptablePenalty = unavoidablePenalties.getOrDefault(chosen.size(), 0);
    Candidate best = null;
    int bestPenalty = Integer.MAX_VALUE;
    for (Candidate candidate : candidates) {
      int penalty = FailureDomains.getSharingPenalty(candidate.node(), chosen);
      if (penalty < bestPenalty && !chosen.contains(candidate.node())) {
        best = candidate;
        bestPenalty = penalty;
        if (penalty <= acceptablePenalty) {
          break;
        }
      }
    }
    if (best == null) {
      return Optional.empty();
    }
    unavoidablePenalties.merge(chosen.size(), bestPenalty, Math::min);
    candidates.remove(best);
    double charge = addedLoad * getChargeFactor.applyAsDouble(best.node());
    candidates.add(new Candidate(best.node(), best.load() + charge, random.nextInt()));
    return Optional.of(best.node());
  }
}
