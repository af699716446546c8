package io.yardmaster.storagenode.benchmark;

import static io.yardmaster.storagenode.harness.TestMessages.MARKER;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createColumn;
import static io.yardmaster.storagenode.harness.TestMessages.createComparison;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createReplicasRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createScanPlan;
import static io.yardmaster.storagenode.harness.TestMessages.createSchema;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineReplica;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Schema;
import io.yardmaster.storagenode.harness.ProtocolClient;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A table of shipment events with rows of about 80 bytes. */
final class EventTable {
  private static final List<DataType> TYPES =
      List.of(
          Types.BIGINT,
          Types.DATE,
          Types.INT,
          Types.BIGINT,
          Types.INT,
          Types.DATETIME,
          Types.STRING,
          Types.STRING);
  private static final int HUB_INDEX = 2;
  private static final int WEIGHT_INDEX = 3;
  private static final int CUSTOMER_INDEX = 4;

  private final Random random = new Random(1);
  private final List<Column> columns = new ArrayList<>();
  private final Schema schema;

  EventTable(KeyModel keyModel) {
    for (int index = 0; index < TYPES.size(); index++) {
      Aggregation aggregation = index == WEIGHT_INDEX ? Aggregation.SUM : Aggregation.MAX;
      columns.add(
          createColumn(
              10 + index,
              TYPES.get(index),
              keyModel == KeyModel.AGGREGATE && index >= 2
                  ? aggregation
                  : Aggregation.NO_AGGREGATION,
              null));
    }
    schema =
        createSchema(
            keyModel,
            2,
            keyModel == KeyModel.UNIQUE
                ? Stream.concat(columns.stream(), Stream.of(MARKER)).toList()
                : columns);
  }

  /** Creates replicas of distinct partitions. */
  List<ReplicaDefinition> createReplicas(ProtocolClient client, int replicaCount) {
    ReplicaDefinition[] replicas =
        Stream.generate(() -> defineReplica(schema))
            .limit(replicaCount)
            .toArray(ReplicaDefinition[]::new);
    client.execute(createReplicasRequest(replicas));
    return List.of(replicas);
  }

  /** Returns a write of rows whose shipment ids are uniform below {@code shipmentCount}. */
  Request.Builder createWrite(ReplicaDefinition replica, int rowCount, long shipmentCount) {
    List<List<Object>> rows =
        Stream.generate(
                () ->
                    createRow(
                        random.nextLong(shipmentCount),
                        LocalDate.of(2026, 1, 1),
                        random.nextLong(100),
                        random.nextLong(30_000),
                        random.nextLong(1000),
                        LocalDateTime.of(2026, 1, 1, random.nextInt(24), 0),
                        "IN_TRANSIT",
                        "scanned at dock door " + random.nextInt(100_000)))
            .limit(rowCount)
            .toList();
    return createWriteRequest(allocateId(), columns, createItem(replica, columns, rows));
  }

  /** SELECT hub, COUNT(*), SUM(weight) WHERE customer is in the lower half GROUP BY hub. */
  Plan.Builder createGroupByPlan(List<ReplicaDefinition> replicas, long version) {
    List<Column> scanned =
        List.of(columns.get(HUB_INDEX), columns.get(WEIGHT_INDEX), columns.get(CUSTOMER_INDEX));
    PlanNode.Aggregate.Builder aggregate = PlanNode.Aggregate.newBuilder().addGroupColumns(0);
    aggregate.addCallsBuilder().setFunction(PlanNode.Aggregate.Function.COUNT);
    aggregate.addCallsBuilder().setFunction(PlanNode.Aggregate.Function.SUM).addArguments(1);
    return createScanPlan(
            createScan(scanned, createComparison("less", scanned, 2, 500L)), replicas, version)
        .addNodes(PlanNode.newBuilder().addInputs(0).setAggregate(aggregate));
  }

  Plan.Builder createLookUpPlan(ReplicaDefinition replica, long version, long shipmentCount) {
    return createScanPlan(
        createScan(columns, createComparison("equal", columns, 0, random.nextLong(shipmentCount))),
        List.of(replica),
        version);
  }

  private static PlanNode.Scan.Builder createScan(List<Column> scanned, Expr predicate) {
    return PlanNode.Scan.newBuilder()
        .addAllColumns(scanned)
        .setPredicate(ExpressionCodec.encode(predicate));
  }
}
