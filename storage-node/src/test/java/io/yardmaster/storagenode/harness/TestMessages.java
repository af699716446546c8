package io.yardmaster.storagenode.harness;

import static io.yardmaster.storagenode.harness.Polling.TEST_TIMEOUT;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.AbortTransactionsRequest;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.CloneReplicaRequest;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.CreateReplicasRequest;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.DropReplicasRequest;
import io.yardmaster.protocol.GetCountersRequest;
import io.yardmaster.protocol.HelloRequest;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PublishVersionsRequest;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaKey;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.protocol.Schema;
import io.yardmaster.protocol.SetCompactionLimitsRequest;
import io.yardmaster.protocol.TransactionVersions;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Builds the protocol's messages from Java values, as the engine's {@code Values} defines them. */
public final class TestMessages {
  public static final Column KEY =
      createColumn(1, Types.BIGINT).toBuilder().setNullable(false).build();
  public static final Column VALUE = createColumn(2, Types.STRING);
  public static final Column MARKER = createColumn(3, Types.BOOLEAN);
  public static final Column SEQUENCE = createColumn(4, Types.BIGINT);

  public static final Schema DUPLICATE_SCHEMA =
      createSchema(KeyModel.DUPLICATE, 1, List.of(KEY, VALUE));
  public static final Schema UNIQUE_SCHEMA =
      createSchema(KeyModel.UNIQUE, 1, List.of(KEY, VALUE, MARKER));

  /** An external node keeps the ids of earlier runs, and ids are never reused. */
  private static final AtomicLong LAST_ID =
      new AtomicLong(TestNode.isExternal() ? System.currentTimeMillis() * 1000 : 1000);

  private TestMessages() {}

  public static long allocateId() {
    return LAST_ID.incrementAndGet();
  }

  /** Returns a nullable column without a default. */
  public static Column createColumn(int columnId, DataType type) {
    return Column.newBuilder().setColumnId(columnId).setType(type).setNullable(true).build();
  }

  public static Column createColumn(
      int columnId, DataType type, Aggregation aggregation, Object defaultValue) {
    return createColumn(columnId, type).toBuilder()
        .setAggregation(aggregation)
        .setDefaultValue(Values.toLiteral(defaultValue, type))
        .build();
  }

  /** {@link #MARKER} and {@link #SEQUENCE} take their roles if they are among {@code columns}. */
  public static Schema createSchema(KeyModel keyModel, int keyColumnCount, List<Column> columns) {
    Schema.Builder schema =
        Schema.newBuilder()
            .setKeyModel(keyModel)
            .setKeyColumnCount(keyColumnCount)
            .addAllColumns(columns);
    if (columns.contains(MARKER)) {
      schema.setDeleteMarkerColumnId(MARKER.getColumnId());
    }
    if (columns.contains(SEQUENCE)) {
      schema.setSequenceColumnId(SEQUENCE.getColumnId());
    }
    return schema.build();
  }

  /** Returns the first replica of a new table. */
  public static ReplicaDefinition defineReplica(Schema schema) {
    return defineSiblingTablet(
        ReplicaDefinition.newBuilder()
            .setTableId(allocateId())
            .setPartitionId(allocateId())
            .setSchema(schema)
            .build());
  }

  /** Returns a replica of a new tablet in the partition of {@code replica}. */
  public static ReplicaDefinition defineSiblingTablet(ReplicaDefinition replica) {
    return defineOtherReplica(replica.toBuilder().setTabletId(allocateId()).build());
  }

  /** Returns another replica of the same tablet. */
  public static ReplicaDefinition defineOtherReplica(ReplicaDefinition replica) {
    return replica.toBuilder().setReplicaId(allocateId()).build();
  }

  public static List<Object> createRow(Object... values) {
    return Arrays.asList(values);
  }

  public static List<DataType> getTypes(List<Column> columns) {
    return columns.stream().map(Column::getType).toList();
  }

  /** Returns the item with sequence 0 that stages an empty rowset. */
  public static WriteItem.Builder createItem(ReplicaDefinition replica) {
    return WriteItem.newBuilder()
        .setTabletId(replica.getTabletId())
        .setReplicaId(replica.getReplicaId())
        .setLast(true);
  }

  /** Returns the item with sequence 0 that stages {@code rows}. */
  public static WriteItem.Builder createItem(
      ReplicaDefinition replica, List<Column> columns, List<List<Object>> rows) {
    BatchBuilder batch = new BatchBuilder(getTypes(columns));
    rows.forEach(row -> batch.appendValues(row.toArray()));
    return createItem(replica)
        .setBatch(BatchCodec.encode(batch.build()))
        .setTotalRowCount(rows.size());
  }

  public static DeleteCondition createCondition(
      Column column, DeleteCondition.Operator operator, Object... values) {
    return DeleteCondition.newBuilder()
        .setColumn(column)
        .setOperator(operator)
        .addAllValues(
            Arrays.stream(values).map(value -> Values.toLiteral(value, column.getType())).toList())
        .build();
  }

  public static Request.Builder createHelloRequest(int protocolVersion, String token) {
    return Request.newBuilder()
        .setHello(HelloRequest.newBuilder().setProtocolVersion(protocolVersion).setToken(token));
  }

  public static Request.Builder createReplicasRequest(ReplicaDefinition... replicas) {
    return Request.newBuilder()
        .setCreateReplicas(CreateReplicasRequest.newBuilder().addAllReplicas(List.of(replicas)));
  }

  public static Request.Builder createDropRequest(ReplicaDefinition replica) {
    ReplicaKey.Builder key =
        ReplicaKey.newBuilder()
            .setTabletId(replica.getTabletId())
            .setReplicaId(replica.getReplicaId());
    return Request.newBuilder().setDropReplicas(DropReplicasRequest.newBuilder().addReplicas(key));
  }

  public static Request.Builder createWriteRequest(
      long txnId, List<Column> columns, WriteItem.Builder... items) {
    WriteRowsRequest.Builder write =
        WriteRowsRequest.newBuilder().setTxnId(txnId).addAllColumns(columns);
    List.of(items).forEach(write::addItems);
    return Request.newBuilder().setWriteRows(write);
  }

  public static Request.Builder createDeleteRequest(
      long txnId, ReplicaDefinition replica, List<DeleteCondition> conditions) {
    return createWriteRequest(
        txnId,
        List.of(),
        createItem(replica)
            .setDeletePredicate(DeletePredicate.newBuilder().addAllConditions(conditions)));
  }

  public static Request.Builder createAbortRequest(long txnId) {
    return Request.newBuilder()
        .setAbortTransactions(AbortTransactionsRequest.newBuilder().addTxnIds(txnId));
  }

  public static Request.Builder createPublishRequest(
      ReplicaDefinition replica, long txnId, long version) {
    TransactionVersions.Builder transaction =
        TransactionVersions.newBuilder()
            .setTxnId(txnId)
            .addPartitions(createPartitionVersion(replica, version));
    return Request.newBuilder()
        .setPublishVersions(PublishVersionsRequest.newBuilder().addTransactions(transaction));
  }

  public static Request.Builder createLimitRequest(ReplicaDefinition replica, long version) {
    return Request.newBuilder()
        .setSetCompactionLimits(
            SetCompactionLimitsRequest.newBuilder()
                .addLimits(createPartitionVersion(replica, version)));
  }

  public static Request.Builder createCloneRequest(
      ReplicaDefinition replica, long version, TestNode source, ReplicaDefinition sourceReplica) {
    return Request.newBuilder()
        .setCloneReplica(
            CloneReplicaRequest.newBuilder()
                .setTabletId(replica.getTabletId())
                .setReplicaId(replica.getReplicaId())
                .setVersion(version)
                .setSourceAddress(source.getAddress())
                .setSourceNodeId(source.getClient().getNodeId())
                .setSourceReplicaId(sourceReplica.getReplicaId())
                .setTimeoutMillis(TEST_TIMEOUT.toMillis()));
  }

  public static Request.Builder createCountersRequest() {
    return Request.newBuilder().setGetCounters(GetCountersRequest.getDefaultInstance());
  }

  /** Returns a plan whose only operator is {@code scan}. */
  public static Plan.Builder createScanPlan(
      PlanNode.Scan.Builder scan, List<ReplicaDefinition> replicas, long version) {
    ScanReplicas.Builder targets = ScanReplicas.newBuilder();
    replicas.forEach(
        replica ->
            targets
                .addTabletIds(replica.getTabletId())
                .addReplicaIds(replica.getReplicaId())
                .addVersions(version));
    return Plan.newBuilder().addNodes(PlanNode.newBuilder().setScan(scan)).addScanReplicas(targets);
  }

  /** Returns {@code function} applied to the column at {@code index} and then to {@code values}. */
  public static Expr createComparison(
      String function, List<Column> columns, int index, Object... values) {
    DataType type = columns.get(index).getType();
    List<Expr> arguments = new ArrayList<>(List.of(new Expr.ColumnReference(index, type)));
    Arrays.stream(values).forEach(value -> arguments.add(new Expr.Constant(type, value)));
    return new Expr.Call(function, Types.BOOLEAN, arguments);
  }

  /** Returns the per-item results of an order's reply. */
  public static List<ReplicaResult> getResults(Reply reply) {
    return switch (reply.getBodyCase()) {
      case CREATE_REPLICAS -> reply.getCreateReplicas().getResultsList();
      case DROP_REPLICAS -> reply.getDropReplicas().getResultsList();
      case WRITE_ROWS -> reply.getWriteRows().getResultsList();
      default -> reply.getPublishVersions().getResultsList();
    };
  }

  private static PartitionVersion.Builder createPartitionVersion(
      ReplicaDefinition replica, long version) {
    return PartitionVersion.newBuilder()
        .setPartitionId(replica.getPartitionId())
        .setVersion(version);
  }
}
