package io.yardmaster.query.cache;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A stage without exchanges, seen as one fragment for each partition. Such a fragment leaves out
 * the predicates that its partition's bounds imply, so it is the same in queries over other ranges.
 */
final class PartitionedStage {
  /** One partition's fragment. */
  record Branch(PartitionScan scan, List<PlanNode> nodes, ResultCache.Key key) {
    long getVersion() {
      return scan.partition().visibleVersion();
    }
  }

  private final FragmentTemplate template;
  private final List<DataType> types;
  private @Nullable Branch previous;

  PartitionedStage(FragmentTemplate template, List<DataType> types) {
    this.template = template;
    this.types = types;
  }

  /** Neighboring partitions mostly have the same fragment, which is then encoded once. */
  Branch createBranch(PartitionScan scan) {
    long partitionId = scan.partition().id();
    if (previous != null
        && previous.scan().conjuncts().equals(scan.conjuncts())
        && previous.scan().buckets().equals(scan.buckets())) {
      return new Branch(
          scan, previous.nodes(), new ResultCache.Key(previous.key().fingerprint(), partitionId));
    }
    List<PlanNode> nodes = template.encodeForPartition(scan);
    Hasher hasher = Hashing.sha256().newHasher().putInt(scan.buckets().size());
    scan.buckets().forEach(hasher::putInt);
    hasher.putBytes(Plan.newBuilder().addAllNodes(nodes).build().toByteArray());
    previous = new Branch(scan, nodes, new ResultCache.Key(hasher.hash(), partitionId));
    return previous;
  }

  /**
   * Returns a stage that runs all {@code branches} with one call to each node. If there are
   * several, each row starts with its partition's id.
   */
  Stage createStage(List<Branch> branches) {
    return new Stage(
        Lists.transform(branches, Branch::scan),
        List.of(),
        Output.getDefaultInstance(),
        createPlanFactory(branches));
  }

  /** Returns the types of the rows of {@link #createStage}. */
  List<DataType> getStageTypes(int branchCount) {
    return branchCount == 1 ? types : Types.concat(List.of(Types.BIGINT), types);
  }

  /** Adds the rows of one batch of {@link #createStage} to the lists of their partitions. */
  void splitBatch(Batch batch, Map<Long, List<Batch>> batchesByPartitionId) {
    if (batchesByPartitionId.size() == 1) {
      Iterables.getOnlyElement(batchesByPartitionId.values()).add(batch);
      return;
    }
    Vector tags = batch.getColumn(0);
    Batch rows =
        Batch.createLazy(batch.getRowCount(), types.size(), column -> batch.getColumn(column + 1));
    int start = 0;
    for (int end = 1; end <= batch.getRowCount(); end++) {
      if (end == batch.getRowCount() || tags.getLong(end) != tags.getLong(start)) {
        requireNonNull(batchesByPartitionId.get(tags.getLong(start))).add(rows.slice(start, end));
        start = end;
      }
    }
  }

  private Stage.PlanFactory createPlanFactory(List<Branch> branches) {
    List<PlanNode> nodes = branches.getFirst().nodes();
    if (branches.size() == 1) {
      return (scan, _) ->
          Plan.newBuilder().addAllNodes(nodes).addScanReplicas(scan.toScanReplicas()).build();
    }
    Stage.PlanFactory grouped =
        Iterables.all(branches, branch -> branch.nodes().equals(nodes))
            ? PartitionTagging.tryGroupByPartition(nodes)
            : null;
    return grouped != null
        ? grouped
        : PartitionTagging.unitePartitions(
            branches.stream()
                .collect(Collectors.toMap(branch -> branch.key().partitionId(), Branch::nodes)),
            types);
  }
}
