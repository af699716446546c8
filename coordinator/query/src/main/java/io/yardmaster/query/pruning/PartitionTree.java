package io.yardmaster.query.pruning;

import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * The bounds of a table's partitions. Range partitions form a binary tree in which each node spans
 * its children, so that a lookup tests a logarithmic number of bounds. Immutable.
 */
final class PartitionTree {
  sealed interface Node {
    List<List<ColumnBounds>> bounds();
  }

  record Leaf(List<List<ColumnBounds>> bounds, long partitionId) implements Node {}

  private record Span(List<List<ColumnBounds>> bounds, Node lower, Node upper) implements Node {}

  private final List<Node> roots;

  PartitionTree(Table table) {
    List<DataType> types =
        table.definition().getPartitioning().getColumnIdsList().stream()
            .map(table::getColumn)
            .map(definition -> definition.getColumn().getType())
            .toList();
    List<PartitionIndex.Entry> entries = table.partitions().getEntries();
    boolean hasRanges =
        !entries.isEmpty() && entries.getFirst().definition().getListKeysCount() == 0;
    roots =
        hasRanges
            ? List.of(buildNode(entries, types))
            : entries.stream().map(entry -> buildNode(List.of(entry), types)).toList();
  }

  /** Returns the partitions that none of {@code matchers} excludes, in order. */
  List<Leaf> findCandidates(List<BoundsMatcher> matchers) {
    List<Leaf> candidates = new ArrayList<>();
    for (Node root : roots) {
      addCandidates(root, matchers, candidates);
    }
    return candidates;
  }

  private static void addCandidates(
      Node node, List<BoundsMatcher> matchers, List<Leaf> candidates) {
    for (BoundsMatcher matcher : matchers) {
      if (matcher.matchAlternatives(node.bounds()) == Match.NONE) {
        return;
      }
    }
    switch (node) {
      case Leaf leaf -> candidates.add(leaf);
      case Span span -> {
        addCandidates(span.lower(), matchers, candidates);
        addCandidates(span.upper(), matchers, candidates);
      }
    }
  }

  private static Node buildNode(List<PartitionIndex.Entry> entries, List<DataType> types) {
    PartitionDefinition first = entries.getFirst().definition();
    if (entries.size() == 1) {
      return new Leaf(ColumnBounds.fromDefinition(first, types), entries.getFirst().id());
    }
    PartitionDefinition span =
        entries.getLast().definition().toBuilder().setLowerBound(first.getLowerBound()).build();
    int middle = entries.size() / 2;
    return new Span(
        ColumnBounds.fromDefinition(span, types),
        buildNode(entries.subList(0, middle), types),
        buildNode(entries.subList(middle, entries.size()), types));
  }
}
