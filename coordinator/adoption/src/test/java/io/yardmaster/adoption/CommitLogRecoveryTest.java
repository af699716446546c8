package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.CommitLogFormat;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A recovery decides each journaled or logged pre-commit by the commit logs on the nodes. */
class CommitLogRecoveryTest {
  private static final int LOGGED_ROW_COUNT = 8_000;
  private static final long SHARED_TXN_ID = 1L << 40;

  private CutOverFixture fixture;
  private Path manifestFile;

  @BeforeEach
  void createTablesAfterFinalCutOver() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3));
    fixture.adoptTier();
    manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.getClient().executeSql("ALTER SYSTEM FINALIZE CUTOVER");
    createTable("sums", "amount BIGINT SUM) AGGREGATE");
    createTable("latest", "amount BIGINT) UNIQUE");
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void repeatedCommitsLoadEachPrecommitOnceWhileOneNodeIsDown() {
    Map<String, Long> txnIdsByLabel = new LinkedHashMap<>();
    for (int rowCount : List.of(1, LOGGED_ROW_COUNT)) {
      for (String outcome : List.of("pending", "committed")) {
        String label = outcome + rowCount;
        txnIdsByLabel.put(label, precommitRows("sums", label, rowCount, /* amount= */ 1));
      }
    }
    txnIdsByLabel.put("committed-old", precommitRows("latest", "committed-old", 1, 1));
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    txnIdsByLabel.forEach(
        (label, txnId) -> {
          if (label.startsWith("committed")) {
            commitLoad(txnId);
          }
        });
    commitLoad(precommitRows("latest", "newer", 1, /* amount= */ 2));
    fixture.testCluster.replaceCoordinators();
    fixture.cluster.getProcess(fixture.cluster.getNodes().getFirst()).kill();

    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

    txnIdsByLabel.forEach(
        (label, txnId) -> {
          assertThat(fixture.getClient().fetchLoadState("freight", label))
              .isEqualTo(label.startsWith("committed") ? "VISIBLE" : "PRECOMMITTED");
          commitLoad(txnId);
        });
    assertThat(sumAmounts("sums")).isEqualTo(2 * (1 + LOGGED_ROW_COUNT));
    assertThat(sumAmounts("latest")).isEqualTo(2);
  }

  @Test
  void recoveryReadsEntryThatIsOnlyStagedAboveGap() throws IOException {
    long committedId = precommitRows("sums", "committed", 1, /* amount= */ 1);
    long pendingId = precommitRows("sums", "pending", 1, /* amount= */ 10);
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    long tableId = getTableIdOfPrecommits();
    fixture.testCluster.replaceCoordinators();
    // The journal is lost when one node has published a group in the table, but not in the log.
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      try (NodeProbe probe = new NodeProbe(fixture.cluster.getNodes().get(nodeIndex))) {
        ReplicaInfo log = findReplica(probe, CommitLogs.STORAGE_TABLE_ID);
        stageEntry(probe, log, committedId, SHARED_TXN_ID);
        stageEntry(probe, log, pendingId, SHARED_TXN_ID + 1);
        stageEntry(probe, log, /* precommitTxnId= */ SHARED_TXN_ID + 9, SHARED_TXN_ID + 2);
        publishVersion(probe, log, SHARED_TXN_ID + 2, /* version= */ 3);
        ReplicaInfo tablet = findReplica(probe, tableId);
        var _ = probe.sendRead(createWrite(probe, tablet, SHARED_TXN_ID));
        if (nodeIndex == 0) {
          publishVersion(probe, tablet, SHARED_TXN_ID, /* version= */ 2);
        }
      }
    }

    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    assertRefused(
        fixture.runCommand("adopt check --recover --manifest " + manifestFile), "half published");
    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

    assertThat(fixture.getClient().fetchLoadState("freight", "committed")).isEqualTo("VISIBLE");
    assertThat(fixture.getClient().fetchLoadState("freight", "pending")).isEqualTo("PRECOMMITTED");
  }

  private long getTableIdOfPrecommits() throws IOException {
    return ManifestEditor.readFile(manifestFile).getLine("transaction", 0).get("table_id").asLong();
  }

  private static ReplicaInfo findReplica(NodeProbe probe, long tableId) throws IOException {
    Request.Builder request = Request.newBuilder();
    request.getGetReplicasBuilder().setAll(true).setIncludeSchema(true);
    return probe.sendRead(request).getGetReplicas().getReplicasList().stream()
        .filter(replica -> replica.getTableId() == tableId)
        .findFirst()
        .orElseThrow();
  }

  private static void stageEntry(NodeProbe probe, ReplicaInfo log, long precommitTxnId, long txnId)
      throws IOException {
    Request.Builder request = createWrite(probe, log, txnId);
    request
        .getWriteRowsBuilder()
        .getItemsBuilder(0)
        .setBatch(CommitLogFormat.encodeEntries(List.of(precommitTxnId), txnId))
        .setTotalRowCount(1);
    var _ = probe.sendRead(request);
  }

  /** Returns an order that stages an empty rowset. */
  private static Request.Builder createWrite(NodeProbe probe, ReplicaInfo replica, long txnId)
      throws IOException {
    Request.Builder request = createOrder(probe);
    request
        .getWriteRowsBuilder()
        .setTxnId(txnId)
        .addAllColumns(replica.getSchema().getColumnsList())
        .addItems(
            WriteItem.newBuilder()
                .setTabletId(replica.getTabletId())
                .setReplicaId(replica.getReplicaId())
                .setLast(true));
    return request;
  }

  private static void publishVersion(NodeProbe probe, ReplicaInfo replica, long txnId, long version)
      throws IOException {
    Request.Builder request = createOrder(probe);
    request
        .getPublishVersionsBuilder()
        .addTransactionsBuilder()
        .setTxnId(txnId)
        .addPartitionsBuilder()
        .setPartitionId(replica.getPartitionId())
        .setVersion(version);
    var _ = probe.sendRead(request);
  }

  private static Request.Builder createOrder(NodeProbe probe) throws IOException {
    return Request.newBuilder().setEpoch(probe.fetchNodeInfo().getEpoch());
  }

  private void createTable(String name, String valueAndModel) {
    fixture
        .getClient()
        .executeSql(
            "CREATE TABLE freight.%s (parcel BIGINT, %s KEY(parcel) DISTRIBUTED BY HASH(parcel) BUCKETS 1"
                .formatted(name, valueAndModel));
  }

  private long precommitRows(String table, String label, int rowCount, int amount) {
    String rows =
        IntStream.range(0, rowCount)
            .mapToObj(parcel -> parcel + "\t" + amount)
            .collect(Collectors.joining("\n"));
    return fixture
        .getClient()
        .sendStreamLoad("freight", table, Map.of("label", label, "two_phase_commit", "true"), rows)
        .path("TxnId")
        .asLong();
  }

  private void commitLoad(long txnId) {
    assertThat(
            fixture
                .getClient()
                .finishTwoPhaseLoad("freight", txnId, "commit")
                .path("state")
                .asText())
        .isEqualTo("VISIBLE");
  }

  private int sumAmounts(String table) {
    return Integer.parseInt(
        fixture
            .getClient()
            .executeSql("SELECT sum(amount) AS total FROM freight." + table)
            .getFirst()
            .get("total"));
  }
}
