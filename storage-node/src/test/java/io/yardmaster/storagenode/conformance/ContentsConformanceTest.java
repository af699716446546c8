package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.KEY;
import static io.yardmaster.storagenode.harness.TestMessages.MARKER;
import static io.yardmaster.storagenode.harness.TestMessages.SEQUENCE;
import static io.yardmaster.storagenode.harness.TestMessages.UNIQUE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.VALUE;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createColumn;
import static io.yardmaster.storagenode.harness.TestMessages.createCondition;
import static io.yardmaster.storagenode.harness.TestMessages.createDeleteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createReplicasRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createSchema;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineReplica;
import static io.yardmaster.storagenode.harness.TestMessages.defineSiblingTablet;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Schema;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ContentsConformanceTest {
  private static final Column NOTE =
      createColumn(9, Types.STRING, Aggregation.NO_AGGREGATION, "none");
  private static final Schema SEQUENCED_SCHEMA =
      createSchema(KeyModel.UNIQUE, 1, List.of(KEY, VALUE, MARKER, SEQUENCE));

  @AutoClose private static final TestNode NODE = TestNode.connectOrStart();

  private final ProtocolClient client = NODE.getClient();

  @Test
  void r3StoresEveryType() {
    List<DataType> types =
        List.of(
            Types.BOOLEAN,
            Types.TINYINT,
            Types.SMALLINT,
            Types.INT,
            Types.BIGINT,
            Types.FLOAT,
            Types.DOUBLE,
            Types.createDecimal(18, 2),
            Types.createDecimal(38, 0),
            Types.DATE,
            Types.DATETIME,
            Types.STRING);
    List<Column> columns =
        IntStream.range(0, types.size())
            .mapToObj(index -> createColumn(10 + index, types.get(index)))
            .toList();
    ReplicaDefinition replica = client.createReplica(createSchema(KeyModel.DUPLICATE, 0, columns));
    List<List<Object>> rows =
        List.of(
            createRow(
                true,
                -128L,
                32_767L,
                -2_147_483_648L,
                Long.MAX_VALUE,
                0.5,
                Double.NaN,
                new BigDecimal("-0.01"),
                new BigDecimal("9".repeat(38)),
                LocalDate.of(9999, 12, 31),
                LocalDateTime.of(1, 2, 3, 4, 5, 6, 7000),
                "Zürich"),
            createRow(new Object[types.size()]));

    client.loadRows(replica, 2, rows);

    assertThat(client.scanRows(replica, 2)).containsExactlyInAnyOrderElementsOf(rows);
  }

  @Test
  void r3RefusesInvalidSchemas() {
    assertThat(
            List.of(
                Schema.getDefaultInstance(),
                createSchema(KeyModel.DUPLICATE, 3, List.of(KEY, VALUE)),
                createSchema(KeyModel.DUPLICATE, 1, List.of(KEY, KEY)),
                createSchema(KeyModel.UNIQUE, 1, List.of(KEY, VALUE)),
                UNIQUE_SCHEMA.toBuilder().setSequenceColumnId(VALUE.getColumnId()).build(),
                createSchema(KeyModel.AGGREGATE, 1, List.of(KEY, VALUE)),
                createSchema(
                    KeyModel.AGGREGATE,
                    1,
                    List.of(KEY, createColumn(2, Types.INT, Aggregation.SUM, null))),
                createSchema(
                    KeyModel.AGGREGATE,
                    1,
                    List.of(KEY, createColumn(2, Types.BIGINT, Aggregation.SUM, 1L)))))
        .map(
            schema ->
                client.callForResult(createReplicasRequest(defineReplica(schema))).getStatus())
        .containsOnly(Status.INVALID_ARGUMENT);
  }

  @Test
  void r4UniqueKeepsTheHighestSequenceValueEvenOfADeletedRow() {
    ReplicaDefinition replica = client.createReplica(SEQUENCED_SCHEMA);
    client.loadRows(
        replica,
        2,
        List.of(
            createRow(1L, "first", false, 5L),
            createRow(1L, "tie", false, 5L),
            createRow(2L, "deleted", true, 5L)));
    client.loadRows(
        replica,
        3,
        List.of(createRow(1L, "older", false, null), createRow(2L, "older", false, 4L)));

    assertThat(client.scanRows(replica, 3, List.of(KEY, VALUE)))
        .containsExactly(createRow(1L, "tie"));
  }

  @Test
  void r4AggregateFoldsEachColumnAndWrapsSums() {
    List<Column> columns = new ArrayList<>(List.of(KEY));
    for (Aggregation aggregation :
        List.of(
            Aggregation.SUM,
            Aggregation.MIN,
            Aggregation.MAX,
            Aggregation.REPLACE,
            Aggregation.REPLACE_IF_NOT_NULL)) {
      columns.add(createColumn(10 + columns.size(), Types.BIGINT, aggregation, null));
    }
    ReplicaDefinition replica = client.createReplica(createSchema(KeyModel.AGGREGATE, 1, columns));
    client.loadRows(
        replica,
        2,
        List.of(createRow(1L, Long.MAX_VALUE, 5L, 5L, 5L, 5L), createRow(1L, 1L, 7L, 7L, 7L, 7L)));
    client.loadRows(replica, 3, List.of(createRow(1L, null, null, null, null, null)));

    assertThat(client.scanRows(replica, 3))
        .containsExactly(createRow(1L, Long.MIN_VALUE, 5L, 7L, null, 7L));
  }

  @Test
  void r5ReadsDefaultsForMissingColumnsBeforeAndAfterCompaction() {
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    client.loadRows(replica, 2, List.of(createRow(1L, "a")));
    client.loadRows(replica, 3, List.of(KEY, NOTE), List.of(createRow(2L, "added")));
    client.loadRows(replica, 4, List.of(KEY, NOTE, VALUE), List.of(createRow(3L, null, "c")));
    client.loadRows(replica, 5, List.of());
    List<List<Object>> expected =
        List.of(createRow("a", "none"), createRow(null, "added"), createRow("c", null));

    assertThat(client.scanRows(replica, 5, List.of(VALUE, NOTE)))
        .containsExactlyInAnyOrderElementsOf(expected);
    client.compactReplica(replica, 5);
    assertThat(client.scanRows(replica, 5, List.of(VALUE, NOTE)))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void r6PartialWriteKeepsTheValuesOfTheCurrentRow() {
    ReplicaDefinition replica = client.createReplica(SEQUENCED_SCHEMA);
    client.loadRows(
        replica,
        2,
        List.of(KEY, NOTE, MARKER, SEQUENCE),
        List.of(createRow(1L, "kept", false, 5L), createRow(2L, "deleted", true, 5L)));
    List<Column> columns = List.of(KEY, VALUE);
    Request.Builder write =
        createWriteRequest(
            allocateId(),
            columns,
            createItem(
                replica,
                columns,
                List.of(createRow(1L, "a"), createRow(2L, "b"), createRow(3L, "c"))));
    write.getWriteRowsBuilder().setPartial(true);

    client.writeAndPublish(replica, 3, write);

    assertThat(client.scanRows(replica, 3, List.of(VALUE, NOTE, SEQUENCE)))
        .containsExactlyInAnyOrder(
            createRow("a", "kept", 5L), createRow("b", "none", 5L), createRow("c", "none", null));
  }

  @Test
  void w5DeletesOnlyEarlierRowsForWhichThePredicateIsTrue() {
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    client.loadRows(
        replica,
        2,
        List.of(createRow(1L, "b"), createRow(2L, "b"), createRow(3L, "a"), createRow(4L, null)));
    client.writeAndPublish(
        replica,
        3,
        createDeleteRequest(
            allocateId(),
            replica,
            List.of(
                createCondition(KEY, DeleteCondition.Operator.GREATER, 1L),
                createCondition(VALUE, DeleteCondition.Operator.NOT_IN, "a"))));
    client.loadRows(replica, 4, List.of(createRow(5L, "b")));

    assertThat(client.scanRows(replica, 2)).hasSize(4);
    assertThat(client.scanRows(replica, 4))
        .map(List::getFirst)
        .containsExactlyInAnyOrder(1L, 3L, 4L, 5L);
  }

  @Test
  void w5RefusesAPredicateOverAValueColumnOfAUniqueReplica() {
    ReplicaDefinition replica = client.createReplica(UNIQUE_SCHEMA);
    Request.Builder delete =
        createDeleteRequest(
            allocateId(),
            replica,
            List.of(createCondition(VALUE, DeleteCondition.Operator.IS_NULL)));

    assertThat(client.callForResult(delete).getStatus()).isEqualTo(Status.INVALID_ARGUMENT);
  }

  @Test
  void w7DoesNotCheckTheRoutingOfRows() {
    ReplicaDefinition first = client.createReplica(DUPLICATE_SCHEMA);
    ReplicaDefinition second = client.createReplica(defineSiblingTablet(first));
    List<List<Object>> rows = List.of(createRow(1L), createRow(2L));

    client.writeAndPublish(
        first,
        2,
        createWriteRequest(
            allocateId(),
            List.of(KEY),
            createItem(first, List.of(KEY), rows),
            createItem(second, List.of(KEY), rows)));

    assertThat(List.of(first, second))
        .allSatisfy(
            replica ->
                assertThat(client.scanRows(replica, 2, List.of(KEY))).hasSameElementsAs(rows));
  }
}
