package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createCloneRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createDropRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReportTabletsRequest;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.harness.FakePeer;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportConformanceTest {
  @Test
  void t1ListsEveryReplicaInEveryReport() {
    try (TestNode node = TestNode.connectOrStart()) {
      ProtocolClient client = node.getClient();
      ReplicaDefinition loaded = client.createReplica(DUPLICATE_SCHEMA);
      ReplicaDefinition untouched = client.createReplica(DUPLICATE_SCHEMA);
      client.loadRows(loaded, 2, List.of(createRow(1L, "a")));
      long changeSequence =
          client
              .execute(createWriteRequest(allocateId(), List.of(), createItem(loaded)))
              .getChangeSequence();
      List<ReplicaInfo> expected =
          Stream.of(loaded, untouched)
              .map(
                  replica ->
                      client.getReplica(replica).toBuilder().clearSchema().clearRowsets().build())
              .toList();

      for (int round = 0; round < 2; round++) {
        client.register();
        ReportTabletsRequest report = awaitReport(node);

        assertThat(report.getReplicasList()).containsAll(expected);
        assertThat(report.getChangeSequence()).isGreaterThanOrEqualTo(changeSequence);
        assertThat(report.getStoreId()).isEqualTo(client.fetchNodeInfo().getStoreId());
      }
    }
  }

  @Test
  void t2ReportsOnRegistrationAndThenPeriodically() {
    try (TestNode node = TestNode.start("report_interval=1d")) {
      assertThat(awaitReport(node).getIncarnationId())
          .isEqualTo(node.getClient().fetchNodeInfo().getIncarnationId());

      node.restart("report_interval=20ms");
      awaitReport(node);
      node.getClient().createReplica(DUPLICATE_SCHEMA);

      waitUntil("a report lists the replica", () -> awaitReport(node).getReplicasCount() == 1);
    }
  }

  @Test
  void t2BuildsARefusedReportAgainAndDoesNotWaitForASilentMaster() {
    try (TestNode node = TestNode.start("report_interval=1d")) {
      node.getMaster().setResponder(_ -> Optional.empty());
      node.getClient().register();
      awaitReport(node);
      node.getMaster().setResponder(_ -> Optional.of(FakePeer.createReply(Status.BUSY)));
      node.getClient().register();
      assertThat(awaitReport(node).getReplicasCount()).isZero();

      node.getClient().createReplica(DUPLICATE_SCHEMA);

      waitUntil("a report lists the replica", () -> awaitReport(node).getReplicasCount() == 1);
    }
  }

  @Test
  void t3MarksAReplicaWithDamagedDataCorruptUntilItIsDropped() throws IOException {
    try (TestNode node = TestNode.start()) {
      ProtocolClient client = node.getClient();
      ReplicaDefinition damaged = client.createReplica(DUPLICATE_SCHEMA);
      ReplicaDefinition intact = client.createReplica(DUPLICATE_SCHEMA);
      client.loadRows(damaged, 2, List.of(createRow(1L, "the damaged value")));
      client.loadRows(intact, 2, List.of(createRow(1L, "a")));
      flipFirstByteOf("the damaged value", node);

      assertThatThrownBy(() -> client.scanRows(damaged, 2))
          .hasMessageStartingWith("CORRUPT_REPLICA");
      node.restart();

      assertThat(client.getReplica(damaged).getCorrupt()).isTrue();
      assertThat(
              List.of(
                  client
                      .callForResult(
                          createWriteRequest(allocateId(), List.of(), createItem(damaged)))
                      .getStatus(),
                  client.callForResult(createPublishRequest(damaged, allocateId(), 3)).getStatus(),
                  client.call(createCloneRequest(damaged, 2, node, damaged)).getStatus()))
          .containsOnly(Status.CORRUPT_REPLICA);
      assertThat(client.scanRows(intact, 2)).containsExactly(createRow(1L, "a"));

      client.execute(createDropRequest(damaged));
      assertThat(client.getReplica(client.createReplica(damaged)).getCorrupt()).isFalse();
    }
  }

  @Test
  void t3RefusesToStartIfTheLastAcknowledgedRecordIsDamaged() throws IOException {
    try (TestNode node = TestNode.start()) {
      flipFirstByteOf(node.getMaster().getAddress(), node);

      assertThatThrownBy(node::restart).hasMessageContaining("The log is damaged");
    }
  }

  private static ReportTabletsRequest awaitReport(TestNode node) {
    ProtocolClient client = node.getClient();
    return node.getMaster()
        .awaitRequest(
            request ->
                request.hasReportTablets()
                    && request.getEpoch() == client.getEpoch()
                    && request.getNodeId() == client.getNodeId())
        .getReportTablets();
  }

  private static void flipFirstByteOf(String text, TestNode node) throws IOException {
    Path segment = node.getDataDirectory().resolve("segment-1.log");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(text)] ^= 1;
    Files.write(segment, bytes, StandardOpenOption.WRITE);
  }
}
