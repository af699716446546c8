package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createLimitRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineReplica;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.protocol.GetCountersReply;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.RowsetInfo;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestMessages;
import io.yardmaster.storagenode.harness.TestNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompactionConformanceTest {
  @Test
  void p4MergesOnlyUpToTheLimitAndTheContiguousVersion() {
    try (TestNode node = TestNode.connectOrStart()) {
      ProtocolClient client = node.getClient();
      ReplicaDefinition limited = client.createReplica(DUPLICATE_SCHEMA);
      ReplicaDefinition gapped = client.createReplica(DUPLICATE_SCHEMA);
      VersionedRows.loadVersions(client, limited, 2, 12);
      VersionedRows.loadVersions(client, gapped, 2, 5);
      VersionedRows.loadVersions(client, gapped, 7, 12);

      client.execute(createLimitRequest(gapped, 12));
      client.compactReplica(limited, 6);
      client.compactReplica(gapped, 5);

      for (ReplicaDefinition replica : List.of(limited, gapped)) {
        assertThat(client.getReplica(replica).getRowsetsList())
            .map(RowsetInfo::getStartVersion)
            .endsWith(7L, 8L, 9L, 10L, 11L, 12L);
      }
      VersionedRows.assertContents(client, limited, 12);
    }
  }

  @Test
  void p5KeepsStaleRowsetsAcrossRestartsUntilTheRetentionEnds() {
    try (TestNode node = TestNode.start("replica_compaction_rate=0")) {
      ProtocolClient client = node.getClient();
      ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
      VersionedRows.loadVersions(client, replica, 2, 6);
      client.compactReplica(replica, 6);

      node.restart();
      VersionedRows.assertContents(client, replica, 3);

      node.restart("stale_rowset_retention=1ms");
      waitUntil(
          "version 3 is unreadable",
          () -> client.findRows(replica, 3, PlanNode.Scan.newBuilder()).isEmpty());
      VersionedRows.assertContents(client, replica, 6);
    }
  }

  @Test
  void p6LimitsTheRateOfAReplica() {
    assertCompactionRate(1, 40, "replica_compaction_rate=40", "node_compaction_rate=0");
  }

  @Test
  void p6LimitsTheRateOfTheNode() {
    assertCompactionRate(4, 100, "replica_compaction_rate=0", "node_compaction_rate=100");
  }

  @Test
  void p6CompactsTheHighestCountFirst() {
    try (TestNode node = TestNode.start("replica_compaction_rate=0", "node_compaction_rate=20")) {
      ProtocolClient client = node.getClient();
      ReplicaDefinition fewer = client.createReplica(DUPLICATE_SCHEMA);
      ReplicaDefinition more = client.createReplica(DUPLICATE_SCHEMA);
      VersionedRows.loadVersions(client, fewer, 2, 8);
      VersionedRows.loadVersions(client, more, 2, 9);

      client.execute(createLimitRequest(fewer, 9).mergeFrom(createLimitRequest(more, 9).build()));
      waitUntil("the lower count falls", () -> client.getReplica(fewer).getRowsetCount() < 8);

      assertThat(client.getReplica(more).getRowsetCount()).isLessThan(9);
    }
  }

  @Test
  void p6LeavesALargeRowsetOutAndEventuallyMergesUnevenOnes() {
    try (TestNode node = TestNode.connectOrStart()) {
      ProtocolClient client = node.getClient();
      ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
      long largeTxnId = client.loadRows(replica, 2, List.of(createRow(2L, "x".repeat(100_000))));
      VersionedRows.loadVersions(client, replica, 3, 7);
      ReplicaDefinition uneven = client.createReplica(DUPLICATE_SCHEMA);
      VersionedRows.loadVersions(client, uneven, 2, 4);
      client.loadRows(uneven, 5, List.of(createRow(5L, "x".repeat(4_000))));

      client.execute(createLimitRequest(uneven, 5));
      client.compactReplica(replica, 7);
      client.compactReplica(uneven, 5);

      assertThat(client.getReplica(replica).getRowsetsList())
          .map(RowsetInfo::getTxnId)
          .contains(largeTxnId);
    }
  }

  /** Checks only a lower bound on the elapsed time, which a slow machine cannot violate. */
  private static void assertCompactionRate(
      int replicaCount, double rowsetsPerSecond, String... settings) {
    try (TestNode node = TestNode.start(settings)) {
      ProtocolClient client = node.getClient();
      List<ReplicaDefinition> replicas =
          Stream.iterate(defineReplica(DUPLICATE_SCHEMA), TestMessages::defineSiblingTablet)
              .limit(replicaCount)
              .map(client::createReplica)
              .toList();
      WriteItem.Builder[] emptyItems =
          replicas.stream().map(TestMessages::createItem).toArray(WriteItem.Builder[]::new);
      for (long version = 2; version <= 21; version++) {
        client.writeAndPublish(
            replicas.getFirst(), version, createWriteRequest(allocateId(), List.of(), emptyItems));
      }
      long startNanos = System.nanoTime();

      replicas.forEach(replica -> client.compactReplica(replica, 21));

      GetCountersReply counters = client.getCounters();
      double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
      assertThat(counters.getPublishedRowsetCount()).isEqualTo(20L * replicaCount);
      assertThat(counters.getCompactedRowsetCount())
          .isBetween(17L * replicaCount, (long) (rowsetsPerSecond * elapsedSeconds));
    }
  }
}
