package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.KEY;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createAbortRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createDropRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createLimitRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createReplicasRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineOtherReplica;
import static io.yardmaster.storagenode.harness.TestMessages.defineReplica;
import static io.yardmaster.storagenode.harness.TestMessages.defineSiblingTablet;
import static io.yardmaster.storagenode.harness.TestMessages.getResults;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.yardmaster.protocol.CloneReplicaRequest;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.RowsetInfo;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.storagenode.harness.ProtocolClient;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The rules for heartbeats and orders that need only calls to one node: no socket, scan, restart or
 * passage of time. A model of the node passes them by extending this class.
 */
public abstract class OrderContract {
  private static final List<Column> COLUMNS = DUPLICATE_SCHEMA.getColumnsList();
  private static final List<List<Object>> ROWS = List.of(createRow(1L, "a"), createRow(2L, "b"));

  private ProtocolClient client;
  private ReplicaDefinition replica;
  private final long txnId = allocateId();

  /** Returns a client that has registered a node with default settings. */
  protected abstract ProtocolClient getRegisteredClient();

  @BeforeEach
  public void createReplica() {
    client = getRegisteredClient();
    replica = client.createReplica(DUPLICATE_SCHEMA);
  }

  @Test
  public void h1RefusesOtherIdsBeforeCheckingTheEpoch() {
    assertHeartbeatRefused(
        client.createHeartbeat().setClusterId(99).setNodeId(99).setEpoch(0), Status.WRONG_CLUSTER);
    assertHeartbeatRefused(client.createHeartbeat().setNodeId(99).setEpoch(0), Status.WRONG_NODE);
  }

  @Test
  public void h2RefusesLowerEpochAndSecondMasterOfAnEpoch() {
    Request.Builder staleHeartbeat = client.createHeartbeat();
    client.register();
    Request.Builder conflictingHeartbeat = client.createHeartbeat();
    conflictingHeartbeat.getHeartbeatBuilder().setMasterAddress("127.0.0.1:0").clearIncarnationId();

    assertHeartbeatRefused(staleHeartbeat, Status.STALE_EPOCH);
    assertHeartbeatRefused(conflictingHeartbeat, Status.EPOCH_CONFLICT);
  }

  @Test
  public void h3RefusesOtherIncarnationEvenWithHigherEpoch() {
    Request.Builder heartbeat = client.createHeartbeat().setEpoch(client.getEpoch() + 1);
    heartbeat.getHeartbeatBuilder().setIncarnationId(ByteString.copyFrom(new byte[16]));

    assertHeartbeatRefused(heartbeat, Status.NOT_REGISTERED);
  }

  @Test
  public void h4AcceptsHeartbeatAndDescribesTheNode() {
    NodeInfo node = client.execute(client.createHeartbeat()).getHeartbeat().getNodeInfo();

    assertThat(node.getRegistered()).isTrue();
    assertThat(node.getEpoch()).isEqualTo(client.getEpoch());
    assertThat(node.getNodeId()).isEqualTo(client.getNodeId());
    assertThat(node.getStoreId()).hasSize(16);
    assertThat(node.getIncarnationId()).hasSize(16);
    assertThat(node.getReplicaCount()).isPositive();
    assertThat(node.getHighestRowsetCount()).isPositive();
    assertThat(node.getDiskAvailableBytes()).isBetween(1L, node.getDiskTotalBytes());
  }

  @Test
  public void o1RefusesEveryOrderWithOtherIdsOrEpoch() {
    long stagedTxnId = client.stageRows(replica, ROWS);
    client.register();
    ReplicaInfo before = client.getReplica(replica);
    ReplicaDefinition sibling = defineSiblingTablet(replica);
    long epoch = client.getEpoch();

    for (Request.Builder order :
        List.of(
            createReplicasRequest(sibling),
            createDropRequest(replica),
            createWriteRequest(txnId, COLUMNS, createItem(replica)),
            createAbortRequest(stagedTxnId),
            createPublishRequest(replica, stagedTxnId, 2),
            createLimitRequest(replica, 1),
            Request.newBuilder().setCloneReplica(CloneReplicaRequest.getDefaultInstance()))) {
      assertOrderRefused(client.stampRequest(order).setEpoch(epoch - 1), Status.STALE_EPOCH);
      assertOrderRefused(client.stampRequest(order).setEpoch(epoch + 1), Status.FUTURE_EPOCH);
      assertOrderRefused(client.stampRequest(order).setClusterId(99), Status.WRONG_CLUSTER);
      assertOrderRefused(client.stampRequest(order).setNodeId(99), Status.WRONG_NODE);
    }

    assertThat(client.getReplica(replica)).isEqualTo(before);
    assertThat(client.findReplica(sibling)).isEmpty();
  }

  @Test
  public void o2NeedsBothTabletIdAndReplicaId() {
    assertThat(writeItem(createItem(defineOtherReplica(replica))))
        .isEqualTo(Status.REPLICA_NOT_FOUND);
    assertThat(writeItem(createItem(replica).setTabletId(allocateId())))
        .isEqualTo(Status.REPLICA_NOT_FOUND);
  }

  @Test
  public void o3RepeatingAnOrderChangesNothing() {
    long abortedTxnId = client.stageRows(replica, ROWS);
    for (Request.Builder order :
        List.of(
            createWriteRequest(txnId, COLUMNS, createRowsItem(0)),
            createPublishRequest(replica, txnId, 2),
            createReplicasRequest(replica),
            createAbortRequest(abortedTxnId),
            createLimitRequest(replica, 1),
            createDropRequest(replica))) {
      List<ReplicaResult> results = getResults(client.execute(order));
      Optional<ReplicaInfo> state = client.findReplica(replica);

      assertThat(getResults(client.execute(order))).isEqualTo(results);
      assertThat(client.findReplica(replica)).isEqualTo(state);
    }
  }

  @Test
  public void o5AppliesTheItemsThatItDoesNotRefuse() {
    ReplicaDefinition sibling = client.createReplica(defineSiblingTablet(replica));

    Reply reply =
        client.call(
            createWriteRequest(
                txnId, COLUMNS, createRowsItem(0).setTotalRowCount(9), createItem(sibling)));

    assertThat(getResults(reply))
        .extracting(ReplicaResult::getStatus)
        .containsExactly(Status.ROW_COUNT_MISMATCH, Status.OK);
    assertThat(client.getReplica(replica).getStagedTxnIdsList()).isEmpty();
    assertThat(client.getReplica(sibling).getStagedTxnIdsList()).containsExactly(txnId);
  }

  @Test
  public void o6NumbersChangesWithinTheIncarnation() {
    Reply write = client.execute(createWriteRequest(txnId, COLUMNS, createItem(replica)));
    Reply publish = client.execute(createPublishRequest(replica, txnId, 2));
    Reply listing =
        client.execute(
            Request.newBuilder().setGetReplicas(GetReplicasRequest.getDefaultInstance()));

    assertThat(publish.getChangeSequence()).isGreaterThan(write.getChangeSequence());
    assertThat(listing.getChangeSequence()).isGreaterThanOrEqualTo(publish.getChangeSequence());
    assertThat(List.of(write, publish, listing))
        .extracting(Reply::getIncarnationId)
        .containsOnly(client.fetchNodeInfo().getIncarnationId());
  }

  @Test
  public void r1CreatesAnEmptyReplicaAndNamesItInAConflict() {
    ReplicaResult conflict =
        client.callForResult(createReplicasRequest(defineOtherReplica(replica)));

    assertThat(conflict.getStatus()).isEqualTo(Status.REPLICA_CONFLICT);
    assertThat(conflict.getReplicaId()).isEqualTo(replica.getReplicaId());
    assertThat(client.getReplica(replica))
        .extracting(
            ReplicaInfo::getContiguousVersion,
            ReplicaInfo::getRowsetCount,
            ReplicaInfo::getRowCount,
            ReplicaInfo::getSchema)
        .containsExactly(1L, 1, 0L, DUPLICATE_SCHEMA);
  }

  @Test
  public void r2DropsOnlyTheNamedPairAndForgetsIt() {
    client.loadRows(replica, 2, ROWS);
    client.stageRows(replica, ROWS);
    writeItem(createRowsItem(0).setLast(false));

    client.execute(createDropRequest(defineOtherReplica(replica)));
    assertThat(client.getReplica(replica).getRowsetCount()).isEqualTo(3);

    client.execute(createDropRequest(replica));
    assertThat(client.findReplica(replica)).isEmpty();

    client.createReplica(replica);
    assertThat(client.getReplica(replica).getRowsetCount()).isEqualTo(1);
    assertThat(writeItem(createRowsItem(1))).isEqualTo(Status.SEQUENCE_GAP);
  }

  @Test
  public void w1IgnoresRepeatedSequencesAndRefusesGaps() {
    assertThat(writeItem(createRowsItem(1))).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(writeItem(createRowsItem(0).setLast(false))).isEqualTo(Status.OK);
    assertThat(writeItem(createRowsItem(0).setLast(false))).isEqualTo(Status.OK);
    assertThat(writeItem(createRowsItem(2))).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(writeItem(createRowsItem(1))).isEqualTo(Status.OK);
    assertThat(writeItem(createRowsItem(0).setLast(false))).isEqualTo(Status.OK);

    client.execute(createPublishRequest(replica, txnId, 2));
    assertThat(client.getReplica(replica).getRowCount()).isEqualTo(4);
  }

  @Test
  public void w1RefusesOtherColumnsInALaterBatch() {
    writeItem(createRowsItem(0).setLast(false));
    WriteItem.Builder item =
        createItem(replica, List.of(KEY), List.of(createRow(3L)))
            .setSequence(1)
            .setTotalRowCount(3);

    assertThat(client.callForResult(createWriteRequest(txnId, List.of(KEY), item)).getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);
  }

  @Test
  public void w2StagesOnlyWithTheRightRowCountAndThenIsImmutable() {
    writeItem(createRowsItem(0).setLast(false));

    assertThat(writeItem(createRowsItem(0))).isEqualTo(Status.INVALID_ARGUMENT);
    assertThat(writeItem(createRowsItem(1).setTotalRowCount(3)))
        .isEqualTo(Status.ROW_COUNT_MISMATCH);
    assertThat(client.getReplica(replica).getStagedTxnIdsList()).isEmpty();

    assertThat(writeItem(createRowsItem(1))).isEqualTo(Status.OK);
    assertThat(writeItem(createRowsItem(2))).isEqualTo(Status.INVALID_ARGUMENT);
    assertThat(client.getReplica(replica).getStagedTxnIdsList()).containsExactly(txnId);
  }

  @Test
  public void w6AbortsOpenAndStagedRowsetsAndForgetsIt() {
    ReplicaDefinition published = client.createReplica(DUPLICATE_SCHEMA);
    ReplicaDefinition staged = client.createReplica(DUPLICATE_SCHEMA);
    client.writeAndPublish(
        published,
        2,
        createWriteRequest(
            txnId,
            COLUMNS,
            createItem(published),
            createItem(staged),
            createRowsItem(0).setLast(false)));

    client.execute(createAbortRequest(txnId));

    assertThat(client.getReplica(published).getContiguousVersion()).isEqualTo(2);
    assertThat(client.getReplica(staged).getStagedTxnIdsList()).isEmpty();
    assertThat(writeItem(createRowsItem(1))).isEqualTo(Status.SEQUENCE_GAP);
    for (ReplicaDefinition target : List.of(published, staged)) {
      writeItem(createItem(target));
      assertThat(client.getReplica(target).getStagedTxnIdsList()).containsExactly(txnId);
    }
  }

  @Test
  public void p1ListsEveryReplicaOfThePartitionAndInventsNoRowset() {
    ReplicaDefinition unwritten = client.createReplica(defineSiblingTablet(replica));
    writeItem(createItem(replica));

    assertThat(getResults(client.execute(createPublishRequest(replica, txnId, 2))))
        .extracting(
            ReplicaResult::getReplicaId,
            ReplicaResult::getContiguousVersion,
            ReplicaResult::getRowsetCount)
        .containsExactlyInAnyOrder(
            tuple(replica.getReplicaId(), 2L, 2), tuple(unwritten.getReplicaId(), 1L, 1));
  }

  @Test
  public void p2AdvancesContiguousVersionOnlyWhenTheGapCloses() {
    client.loadRows(replica, 4, ROWS);
    client.loadRows(replica, 3, ROWS);
    assertThat(client.getReplica(replica))
        .extracting(ReplicaInfo::getContiguousVersion, ReplicaInfo::getMaxVersion)
        .containsExactly(1L, 4L);

    client.loadRows(replica, 2, ROWS);
    assertThat(client.getReplica(replica).getContiguousVersion()).isEqualTo(4);
  }

  @Test
  public void p3DiscardsADuplicateAndRefusesAnotherTransaction() {
    Request.Builder write = createWriteRequest(txnId, COLUMNS, createRowsItem(0));
    client.writeAndPublish(replica, 2, write);
    client.writeAndPublish(replica, 2, write);
    long otherTxnId = client.stageRows(replica, ROWS);

    for (long conflictingTxnId : List.of(otherTxnId, allocateId())) {
      assertThat(
              client.callForResult(createPublishRequest(replica, conflictingTxnId, 2)).getStatus())
          .isEqualTo(Status.VERSION_CONFLICT);
    }

    ReplicaInfo info = client.getReplica(replica);
    assertThat(info.getStagedTxnIdsList()).containsExactly(otherTxnId);
    assertThat(info.getRowsetsList()).extracting(RowsetInfo::getTxnId).containsExactly(0L, txnId);
    assertThat(info.getRowCount()).isEqualTo(2);
  }

  @Test
  public void p4LimitOnlyRisesAndNeedsALocalReplica() {
    ReplicaDefinition later = defineReplica(DUPLICATE_SCHEMA);
    client.execute(createLimitRequest(later, 9));
    client.createReplica(later);
    client.execute(createLimitRequest(replica, 9));
    client.execute(createLimitRequest(replica, 3));

    assertThat(client.getReplica(later).getCompactionLimit()).isZero();
    assertThat(client.getReplica(replica).getCompactionLimit()).isEqualTo(9);
  }

  /** Returns a last item whose total assumes that each earlier sequence had {@link #ROWS} too. */
  private WriteItem.Builder createRowsItem(int sequence) {
    return createItem(replica, COLUMNS, ROWS)
        .setSequence(sequence)
        .setTotalRowCount((sequence + 1L) * ROWS.size());
  }

  private Status writeItem(WriteItem.Builder item) {
    return client.callForResult(createWriteRequest(txnId, COLUMNS, item)).getStatus();
  }

  private void assertOrderRefused(Request.Builder order, Status expectedStatus) {
    assertThat(client.callUnstamped(order))
        .as(order.getBodyCase().name())
        .extracting(Reply::getStatus, Reply::getEpoch)
        .containsExactly(expectedStatus, client.getEpoch());
  }

  private void assertHeartbeatRefused(Request.Builder heartbeat, Status expectedStatus) {
    Reply reply = client.callUnstamped(heartbeat);

    assertThat(reply.getStatus()).isEqualTo(expectedStatus);
    assertThat(reply.getHeartbeat().getNodeInfo().getEpoch()).isEqualTo(client.getEpoch());
    assertThat(client.call(client.createHeartbeat()).getStatus()).isEqualTo(Status.OK);
  }
}
