package io.yardmaster.storagenode.fault;

import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.KEY;
import static io.yardmaster.storagenode.harness.TestMessages.UNIQUE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.VALUE;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createColumn;
import static io.yardmaster.storagenode.harness.TestMessages.createComparison;
import static io.yardmaster.storagenode.harness.TestMessages.createCondition;
import static io.yardmaster.storagenode.harness.TestMessages.createDeleteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createLimitRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createReplicasRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createScanPlan;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineReplica;
import static io.yardmaster.storagenode.harness.TestMessages.getResults;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchRowsetsRequest;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.VersionRange;
import io.yardmaster.storagenode.harness.NodeProcess;
import io.yardmaster.storagenode.harness.TestNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Sends well-formed requests in which random fields have been changed (N4). */
class RequestFuzzTest {
  private static final List<Long> NUMBERS =
      List.of(
          -1L,
          0L,
          1L,
          2L,
          3L,
          39L,
          1L << 20,
          (long) Integer.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private final Random random = new Random(1);

  @Test
  void answersEveryRequestWithoutAnInternalErrorAndRecovers() {
    try (TestNode node =
        TestNode.startProcess(
            NodeProcess.SMALL_NODE_OPTIONS,
            "replica_compaction_rate=0",
            "node_compaction_rate=0")) {
      Set<Status> statuses = new HashSet<>();
      for (int round = 0; round < Integer.getInteger("fuzz.rounds", 150); round++) {
        for (Request.Builder request : createValidRequests()) {
          if (random.nextInt(3) == 0) {
            mutateMessage(request);
          }
          Reply reply = node.getClient().call(request);
          assertThat(reply.getStatus())
              .as(() -> request + reply.getMessage())
              .isNotEqualTo(Status.INTERNAL_ERROR);
          statuses.add(reply.getStatus());
          getResults(reply).forEach(result -> statuses.add(result.getStatus()));
        }
      }
      int replicaCount = node.getClient().fetchNodeInfo().getReplicaCount();

      node.restart();

      assertThat(statuses)
          .contains(Status.OK, Status.INVALID_ARGUMENT, Status.INVALID_DATA)
          .doesNotContain(Status.CORRUPT_REPLICA);
      assertThat(node.getClient().fetchNodeInfo().getReplicaCount()).isEqualTo(replicaCount);
    }
  }

  private List<Request.Builder> createValidRequests() {
    ReplicaDefinition replica =
        defineReplica(random.nextBoolean() ? DUPLICATE_SCHEMA : UNIQUE_SCHEMA);
    List<Column> columns =
        List.of(KEY, VALUE, createColumn(7, Types.INT, Aggregation.NO_AGGREGATION, 5L));
    List<Request.Builder> requests = new ArrayList<>(List.of(createReplicasRequest(replica)));
    for (long version = 2; version <= 7; version++) {
      requests.add(
          version == 4
              ? createDeleteRequest(
                  version,
                  replica,
                  List.of(createCondition(KEY, DeleteCondition.Operator.IN, 2L, 9L)))
              : createWriteRequest(
                  version,
                  columns,
                  createItem(
                      replica,
                      columns,
                      List.of(createRow(version, "a", 1L), createRow(1L, null, null)))));
      requests.add(createPublishRequest(replica, version, version));
    }
    requests.add(createLimitRequest(replica, 7));
    PlanNode.Scan.Builder scan =
        PlanNode.Scan.newBuilder()
            .addAllColumns(columns)
            .setPredicate(ExpressionCodec.encode(createComparison("in", columns, 0, 1L, 3L)));
    requests.add(
        Request.newBuilder()
            .setExecuteFragment(
                ExecuteFragmentRequest.newBuilder()
                    .setQueryId(allocateId())
                    .setPlan(createScanPlan(scan, List.of(replica), 5))
                    .setInlineFirstPage(true)
                    .setTimeoutMillis(1000)));
    requests.add(
        Request.newBuilder()
            .setFetchRowsets(
                FetchRowsetsRequest.newBuilder()
                    .setTabletId(replica.getTabletId())
                    .setReplicaId(replica.getReplicaId())
                    .setVersion(3)
                    .addGaps(VersionRange.newBuilder().setStartVersion(2).setEndVersion(3))));
    return requests;
  }

  /** Changes, removes or repeats one value at any depth. It sets no field that was absent. */
  private Message mutateMessage(Message.Builder message) {
    List<FieldDescriptor> fields = List.copyOf(message.getAllFields().keySet());
    if (fields.isEmpty()) {
      return message.build();
    }
    FieldDescriptor field = fields.get(random.nextInt(fields.size()));
    if (random.nextInt(10) == 0) {
      message.clearField(field);
    } else if (!field.isRepeated()) {
      message.setField(field, mutateValue(field, message.getField(field)));
    } else if (random.nextInt(5) == 0) {
      message.addRepeatedField(field, message.getRepeatedField(field, 0));
    } else {
      int index = random.nextInt(message.getRepeatedFieldCount(field));
      message.setRepeatedField(
          field, index, mutateValue(field, message.getRepeatedField(field, index)));
    }
    return message.build();
  }

  private Object mutateValue(FieldDescriptor field, Object value) {
    long number = NUMBERS.get(random.nextInt(NUMBERS.size()));
    return switch (field.getJavaType()) {
      case MESSAGE -> mutateMessage(((Message) value).toBuilder());
      case INT -> (int) number;
      case LONG -> number;
      case ENUM ->
          field
              .getEnumType()
              .getValues()
              .get(random.nextInt(field.getEnumType().getValues().size()));
      case BYTE_STRING -> {
        byte[] bytes = ((ByteString) value).toByteArray();
        bytes[random.nextInt(bytes.length)] = (byte) number;
        yield ByteString.copyFrom(bytes);
      }
      default -> field.getDefaultValue();
    };
  }
}
