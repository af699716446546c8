package io.yardmaster.query.dispatch;

import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Reads tablets that no plan can name, with the replica choice, retries and hedging of queries. The
 * caller bounds the work, since it takes no permit.
 */
public record TabletReader(StageDispatcher dispatcher) {
  /**
   * The rows that satisfy all {@code conjuncts}, at the partitions' visible versions.
   *
   * @param fragmentLimit the most rows that one fragment returns
   */
  public record Request(
      List<PartitionScan> partitions,
      List<Column> columns,
      List<Expr> conjuncts,
      OptionalLong fragmentLimit) {}

  /**
   * Passes batches to {@code consumer} until it returns false, and returns whether it never did.
   * Blocks within the limits of {@code control}.
   */
  public boolean readRows(
      Request request, DispatchContext context, RequestControl control, Predicate<Batch> consumer) {
    Plan.Builder builder = Plan.newBuilder();
    builder.addNodesBuilder().setScan(PlanNodes.encodeScan(request.columns(), request.conjuncts()));
    request
        .fragmentLimit()
        .ifPresent(
            limit -> builder.addNodesBuilder().addInputs(0).getSortBuilder().setLimit(limit));
    Plan plan = builder.build();
    Stage stage =
        new Stage(
            request.partitions(),
            List.of(),
            Output.getDefaultInstance(),
            (scan, _) -> plan.toBuilder().addScanReplicas(scan.toScanReplicas()).build());
    List<DataType> types = List.copyOf(Lists.transform(request.columns(), Column::getType));
    try (StageOutput output = dispatcher.startStage(stage, context)) {
      for (List<ColumnBatch> batches = control.awaitResult(output.fetchBatches());
          !batches.isEmpty();
          batches = control.awaitResult(output.fetchBatches())) {
        for (ColumnBatch batch : batches) {
          if (!consumer.test(BatchCodec.decode(batch, types))) {
            return false;
          }
        }
      }
      return true;
    }
  }
}
