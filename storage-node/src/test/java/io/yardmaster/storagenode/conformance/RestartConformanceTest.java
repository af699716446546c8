package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createAbortRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createCountersRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createDropRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createLimitRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchRowsetsRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestartConformanceTest {
  private static final List<List<Object>> ROWS = List.of(createRow(1L, "a"));

  @AutoClose private TestNode node;
  private ProtocolClient client;
  private ReplicaDefinition replica;

  @BeforeEach
  void startNode() {
    node = TestNode.start();
    client = node.getClient();
    replica = client.createReplica(DUPLICATE_SCHEMA);
  }

  @Test
  void h4StoresTheIdentityAndSyncsOnlyWhenItChanges() {
    long fsyncCount = client.getCounters().getFsyncCount();
    client.execute(client.createHeartbeat());
    assertThat(client.getCounters().getFsyncCount()).isEqualTo(fsyncCount);
    client.register();
    assertThat(client.getCounters().getFsyncCount()).isGreaterThan(fsyncCount);
    NodeInfo before = client.fetchNodeInfo();

    node.restartUnregistered();

    NodeInfo after = client.fetchNodeInfo();
    assertThat(after)
        .extracting(
            NodeInfo::getClusterId,
            NodeInfo::getNodeId,
            NodeInfo::getStoreId,
            NodeInfo::getEpoch,
            NodeInfo::getMasterAddress)
        .containsExactly(
            before.getClusterId(),
            before.getNodeId(),
            before.getStoreId(),
            before.getEpoch(),
            before.getMasterAddress());
    assertThat(after.getIncarnationId()).isNotEqualTo(before.getIncarnationId());
  }

  @Test
  void h6AnswersOnlyThreeMethodsUntilRegistered() {
    node.restartUnregistered();

    assertThat(client.fetchNodeInfo().getRegistered()).isFalse();
    assertThat(client.findReplica(replica)).isPresent();
    assertThat(client.callUnstamped(createCountersRequest()).getStatus()).isEqualTo(Status.OK);
    assertThat(
            List.of(
                client.createHeartbeat(),
                createDropRequest(replica),
                createAbortRequest(1),
                createPublishRequest(replica, 1, 2),
                Request.newBuilder()
                    .setExecuteFragment(ExecuteFragmentRequest.getDefaultInstance()),
                Request.newBuilder().setFetchRowsets(FetchRowsetsRequest.getDefaultInstance())))
        .map(request -> client.call(request).getStatus())
        .containsOnly(Status.NOT_REGISTERED);
  }

  @Test
  void o4KeepsEveryAcknowledgedChangeButNotTheCompactionLimit() {
    ReplicaDefinition dropped = client.createReplica(DUPLICATE_SCHEMA);
    client.execute(createDropRequest(dropped));
    client.loadRows(replica, 2, ROWS);
    client.loadRows(replica, 4, ROWS);
    client.stageRows(replica, ROWS);
    client.execute(createAbortRequest(client.stageRows(replica, ROWS)));
    ReplicaInfo before = client.getReplica(replica);
    client.execute(createLimitRequest(replica, 2));

    node.restart();

    assertThat(client.getReplica(replica)).isEqualTo(before);
    assertThat(client.findReplica(dropped)).isEmpty();
    assertThat(client.scanRows(replica, 2)).isEqualTo(ROWS);
  }

  @Test
  void w3KeepsAnOpenRowsetAcrossEpochsAndAStagedOneAcrossRestarts() {
    long survivingTxnId = openRowset();
    long lostTxnId = openRowset();

    client.register();
    assertThat(finishRowset(survivingTxnId, 0)).isEqualTo(Status.OK);
    node.restart();

    assertThat(finishRowset(lostTxnId, 0)).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(client.getReplica(replica).getStagedTxnIdsList()).containsExactly(survivingTxnId);
  }

  @Test
  void w3ExpiresOnlyOpenRowsets() {
    node.restart("open_rowset_timeout=50ms");
    long stagedTxnId = client.stageRows(replica, ROWS);
    long openTxnId = openRowset();

    // While the rowset is open, the wrong row count is refused and changes nothing.
    waitUntil("the open rowset expires", () -> finishRowset(openTxnId, 9) == Status.SEQUENCE_GAP);

    assertThat(client.getReplica(replica).getStagedTxnIdsList()).containsExactly(stagedTxnId);
  }

  private long openRowset() {
    long txnId = allocateId();
    client.execute(createWriteRequest(txnId, List.of(), createItem(replica).setLast(false)));
    return txnId;
  }

  private Status finishRowset(long txnId, long totalRowCount) {
    return client
        .callForResult(
            createWriteRequest(
                txnId,
                List.of(),
                createItem(replica).setSequence(1).setTotalRowCount(totalRowCount)))
        .getStatus();
  }
}
