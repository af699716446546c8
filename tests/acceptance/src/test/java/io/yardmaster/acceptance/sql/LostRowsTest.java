package io.yardmaster.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.metadata.PrecommitRedoLogFormat;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.protocol.AbortTransactionsRequest;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Request;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Removes a pre-committed load's rowsets and backup from running nodes, which the master cannot
 * notice in time.
 */
class LostRowsTest {
  /** Too many for the journal, so that the load is staged on the nodes. */
  private static final int ROW_COUNT = 20_000;

  private static final String DATABASE = "lost_rows";

  private final TestCluster cluster =
      TestCluster.builder()
          .putCoordinatorSetting("max_logged_load_bytes", "0")
          .setCoordinatorCount(1)
          .putCoordinatorSetting("max_concurrent_moves", "0")
          .start();
  private final CoordinatorClient client = cluster.getClient(0);

  @Test
  void reportsMissingPrecommitAndUnblocksPartition() throws IOException {
    client.executeSql("CREATE DATABASE " + DATABASE);
    client.executeSql(
        "CREATE TABLE %s.t (k INT, v INT NOT NULL) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1"
            .formatted(DATABASE));
    waitForAllReplicas("TABLETS", "Version = 1");
    client.executeSql("INSERT INTO %s.t VALUES (1, 1)".formatted(DATABASE));
    long txnId =
        client
            .sendStreamLoad(
                DATABASE, "t", Map.of("two_phase_commit", "true"), "2\t2\n".repeat(ROW_COUNT))
            .path("TxnId")
            .asLong();
    waitForAllReplicas("REPLICA STATUS", "Status = 'OK'");

    removeStagedRowsets(txnId);
    waitForAllReplicas("REPLICA STATUS", "Status = 'PRECOMMIT_MISSING'");
    CompletableFuture<?> commit =
        CompletableFuture.runAsync(() -> client.finishTwoPhaseLoad(DATABASE, txnId, "commit"));
    waitForAllReplicas("REPLICA STATUS", "Status = 'VERSION_ERROR'");
    client.executeSql("ADMIN DISCARD LOST ROWS OF TRANSACTION " + txnId);
    commit.join();

    client.executeSql("INSERT INTO %s.t VALUES (3, 3)".formatted(DATABASE));
    assertThat(client.executeSql("SELECT k FROM %s.t ORDER BY k".formatted(DATABASE)))
        .extracting(row -> row.get("k"))
        .containsExactly("1", "3");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Pauses the master, which would otherwise repair one node from the next between removals. */
  private void removeStagedRowsets(long txnId) throws IOException {
    List<NodeProbe> probes = new ArrayList<>();
    List<Map.Entry<NodeProbe, Request.Builder>> removals = new ArrayList<>();
    try {
      for (Map<String, String> node : client.executeSql("SHOW BACKENDS")) {
        NodeProbe probe = new NodeProbe(node.get("Host") + ":" + node.get("HeartbeatPort"), "");
        probes.add(probe);
        createBackupDrop(probe).ifPresent(drop -> removals.addFirst(Map.entry(probe, drop)));
        removals.add(
            Map.entry(
                probe,
                Request.newBuilder()
                    .setEpoch(probe.fetchNodeInfo().getEpoch())
                    .setAbortTransactions(AbortTransactionsRequest.newBuilder().addTxnIds(txnId))));
      }
      MemberProcess master = cluster.getCluster().getProcess(cluster.getCluster().waitForMaster());
      master.pause();
      for (Map.Entry<NodeProbe, Request.Builder> removal : removals) {
        removal.getKey().sendRead(removal.getValue());
      }
      master.resume();
    } finally {
      for (NodeProbe probe : probes) {
        probe.close();
      }
    }
  }

  private Optional<Request.Builder> createBackupDrop(NodeProbe probe) throws IOException {
    long tabletId =
        Long.parseLong(
            client
                .executeSql("SHOW TABLETS FROM %s.t".formatted(DATABASE))
                .getFirst()
                .get("TabletId"));
    if (probe.fetchReplicas().getGetReplicas().getReplicasList().stream()
        .noneMatch(replica -> replica.getTabletId() == tabletId)) {
      return Optional.empty();
    }
    Request.Builder request = Request.newBuilder().setEpoch(probe.fetchNodeInfo().getEpoch());
    List<ReplicaInfo> backups = new ArrayList<>();
    Polling.requireWithin(
        Duration.ofMinutes(1),
        "the backup on " + probe,
        () -> backups.addAll(findBackup(probe, tabletId).stream().toList()));
    ReplicaInfo backup = backups.getFirst();
    request
        .getDropReplicasBuilder()
        .addReplicasBuilder()
        .setTabletId(backup.getTabletId())
        .setReplicaId(backup.getReplicaId());
    return Optional.of(request);
  }

  /** Returns the backup that has rows of {@code tabletId}. */
  private Optional<ReplicaInfo> findBackup(NodeProbe probe, long tabletId) {

    try {
      for (ReplicaInfo replica : probe.fetchReplicas().getGetReplicas().getReplicasList()) {
        if (replica.getTableId() != PrecommitRedoLogs.TABLE_ID
            || replica.getContiguousVersion() != PrecommitRedoLogs.VERSION) {
          continue;
        }
        Request.Builder request = Request.newBuilder();
        Plan.Builder plan =
            request
                .getExecuteFragmentBuilder()
                .setQueryId(System.nanoTime())
                .setInlineFirstPage(true)
                .setTimeoutMillis(10_000)
                .getPlanBuilder();
        plan.addNodesBuilder().setScan(PrecommitRedoLogFormat.createScan(tabletId, 0, 1));
        plan.addScanReplicasBuilder()
            .addTabletIds(replica.getTabletId())
            .addReplicaIds(replica.getReplicaId())
            .addVersions(PrecommitRedoLogs.VERSION);
        if (probe.sendRead(request).getExecuteFragment().getPage().getBatchesCount() > 0) {
          return Optional.of(replica);
        }
      }
    } catch (IOException _) {
      // Another backup was dropped between the listing and its scan.
    }
    return Optional.empty();
  }

  private void waitForAllReplicas(String listing, String condition) {
    String sql = "SHOW %s FROM %s.t WHERE %s".formatted(listing, DATABASE, condition);
    assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> client.executeSql(sql).size() == 3))
        .as(sql)
        .isTrue();
  }
}
