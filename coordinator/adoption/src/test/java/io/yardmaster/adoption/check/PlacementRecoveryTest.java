package io.yardmaster.adoption.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.ReplicaInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class PlacementRecoveryTest {
  private static final String MANIFEST =
      """
      {"type":"header","format_version":1,"cluster_id":7,"next_id":1000,"next_txn_id":9}
      {"type":"node","id":1,"address":"a:1"}
      {"type":"node","id":2,"address":"b:1"}
      {"type":"database","id":10,"name":"freight"}
      {"type":"table","id":20,"database_id":10,"ddl":"CREATE TABLE t (k INT) DISTRIBUTED BY HASH(k) BUCKETS 2 PROPERTIES ('replication_num' = '1')","column_ids":{"k":0},"next_column_id":1}
      {"type":"partition","id":30,"table_id":20,"name":"t","visible_version":2,"tablets":[{"id":100,"replicas":[{"id":101,"node_id":1}]},{"id":200,"replicas":[{"id":201,"node_id":2}]}]}
      {"type":"end"}
      """;

  @Test
  @ExpectedToFail(
      value = "OPERATOR-19: with one replica, a purge that a node missed looks like a lost tablet",
      withExceptions = AssertionError.class)
  void recognizesPurgedPartitionWithOneReplica(@TempDir Path directory) throws IOException {
    MetadataImage manifest;
    try (ManifestReader reader =
        new ManifestReader(Files.writeString(directory.resolve("backup.jsonl"), MANIFEST))) {
      manifest = reader.readImage();
    }
    Partition listed = manifest.getPartition(30);
    Set<Long> nodeIds = manifest.nodes().keySet();
    List<StoredReplica> leftovers =
        List.of(
            new StoredReplica(
                new ReachedNode("a:1", NodeInfo.newBuilder().setNodeId(1).build()),
                ReplicaInfo.newBuilder()
                    .setPartitionId(30)
                    .setTabletId(100)
                    .setReplicaId(101)
                    .setContiguousVersion(2)
                    .build()));
    ObservedPartition observed =
        ObservedPartition.joinReplicas(
            manifest.getTableOf(listed),
            PlacementRecovery.recoverLayout(listed, leftovers, nodeIds),
            leftovers);
    List<Finding> findings = new ArrayList<>();

    var _ =
        new VersionRecovery(
                TargetState.fromManifest(manifest, Map.of(listed.id(), observed)),
                nodeIds,
                0,
                findings)
            .recoverState(List.of());

    assertThat(findings).map(Finding::kind).containsExactly(Finding.Kind.DROPPED_PARTITION);
  }
}
