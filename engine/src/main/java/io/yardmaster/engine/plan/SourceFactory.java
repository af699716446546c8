package io.yardmaster.engine.plan;

import io.yardmaster.engine.operator.Operator;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ScanReplicas;
import java.util.List;

/** Supplies the leaves of a plan that read from outside the engine. Neither method may block. */
public interface SourceFactory {
  /**
   * Returns the rows of {@code replicas} with the columns {@code types}. The engine has validated
   * {@code scan}'s types and predicate, and applies the predicate itself.
   */
  Operator openScan(PlanNode.Scan scan, ScanReplicas replicas, List<DataType> types);

  Operator openExchange(PlanNode.Exchange exchange);
}
