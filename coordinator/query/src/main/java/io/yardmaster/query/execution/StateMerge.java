package io.yardmaster.query.execution;

import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.view.StateAggregator;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewState;
import io.yardmaster.resultcache.view.WorkingMemory;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the final aggregate above a stage take its result from cached states, instead of hashing a
 * row for each group, DISTINCT value and partition.
 */
final class StateMerge {
  private final LogicalPlan.Aggregate merge;
  private @Nullable Iterator<Batch> result;

  StateMerge(LogicalPlan.Aggregate merge) {
    this.merge = merge;
  }

  LogicalPlan.Aggregate getMerge() {
    return merge;
  }

  /** Called while the stage opens, with the states of all its partitions. */
  boolean tryMergeStates(
      List<ViewLookup> lookups, List<List<ViewState>> states, WorkingMemory memory) {
    Batch rows = StateAggregator.tryMerge(merge, lookups, states, memory);
    if (rows != null) {
      result = Stream.of(rows).filter(batch -> batch.getRowCount() > 0).iterator();
    }
    return rows != null;
  }

  /** Returns the rows of {@code aggregate}, unless its first read has merged the states instead. */
  Operator wrapAggregate(Operator aggregate) {
    return new Operator() {
      @Override
      public List<DataType> getTypes() {
        return aggregate.getTypes();
      }

      @Override
      public @Nullable Batch readBatch() {
        Batch batch = result == null ? aggregate.readBatch() : null;
        if (result == null) {
          return batch;
        }
        return result.hasNext() ? result.next() : null;
      }

      @Override
      public void close() {
        aggregate.close();
      }
    };
  }
}
