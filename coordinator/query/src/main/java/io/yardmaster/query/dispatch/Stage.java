package io.yardmaster.query.dispatch;

import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.List;

/**
 * Fragments that run the same operators on different nodes.
 *
 * @param partitions what the stage scans; if empty, it runs on the shuffle's worker nodes
 * @param sources the stages that it reads through Exchange operators
 * @param output how its rows are divided among the consuming fragments, without a stream count
 */
public record Stage(
    List<PartitionScan> partitions, List<Stage> sources, Output output, PlanFactory planFactory) {
  /** Builds the plan of one fragment. It may be called on an I/O thread. */
  public interface PlanFactory {
    /** {@code streams} lists, for each source stage, the streams that the fragment reads. */
    Plan createPlan(NodeScan scan, List<List<PlanNode.Exchange.Source>> streams);
  }
}
