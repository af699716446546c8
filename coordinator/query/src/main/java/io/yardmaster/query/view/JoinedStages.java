package io.yardmaster.query.view;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.planner.expression.TimeLiterals;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.plan.DimensionJoin;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.resultcache.view.DerivedData;
import io.yardmaster.resultcache.view.JoinLookup;
import io.yardmaster.resultcache.view.JoinLookup.PartitionStates;
import io.yardmaster.resultcache.view.WorkingMemory;
import java.util.List;
import java.util.function.Function;

/** The two stages of a {@link PhysicalPlan.ViewJoin}, as the views see them. Not thread-safe. */
public record JoinedStages(PhysicalPlan.ViewJoin node, StageViews facts, StageViews dimension) {

  public static JoinedStages analyze(
      PhysicalPlan.ViewJoin node, Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows) {
    return new JoinedStages(
        node,
        StageViews.analyzeFacts(node.facts().input(), broadcastRows),
        StageViews.analyzeDimension(
            node.dimension().input(), node.join().keyCount(), broadcastRows));
  }

  /** Returns whether the same views answer the next refresh. */
  public boolean isIncremental() {
    PhysicalPlan scan = node.dimension();
    while (!scan.getInputs().isEmpty()) {
      scan = scan.getInputs().getFirst();
    }
    return isIncremental(facts)
        && isIncremental(dimension)
        && !facts.hasTimeCases()
        // The dimension's view has all its literals.
        && Iterables.all(
            ((PhysicalPlan.TableScan) scan).getConjuncts(),
            conjunct -> TimeLiterals.findVaryingTime(conjunct) == null);
  }

  /** Returns the rows of {@link #node}. See {@link JoinLookup#computeAnswer}. */
  public Batch computeRows(
      List<PartitionStates> factStates,
      List<PartitionStates> dimensionStates,
      DerivedData derivedData,
      WorkingMemory memory) {
    DimensionJoin join = node.join();
    List<Expr> unmatched = join.unmatchedAttributes();
    return new JoinLookup(
            join.keyCount(),
            join.getAttributeTypes(),
            unmatched == null ? null : evaluateConstants(unmatched))
        .computeAnswer(factStates, dimensionStates, derivedData, memory)
        .selectColumns(join.outputColumns());
  }

  private static boolean isIncremental(StageViews stage) {
    return stage.getUnsupportedReason() == null
        && !stage.hasUpperOperators()
        && stage.findEmbeddedTime().isEmpty();
  }

  private static Batch evaluateConstants(List<Expr> constants) {
    return Batch.of(
        1,
        constants.stream()
            .map(
                constant ->
                    InterruptibleFunctions.COMPILER
                        .compile(constant, List.of())
                        .evaluate(Batch.of(1)))
            .toArray(Vector[]::new));
  }
}
