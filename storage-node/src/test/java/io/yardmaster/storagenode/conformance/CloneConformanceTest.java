package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createCloneRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createDropRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineOtherReplica;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.protocol.CloneReplicaReply;
import io.yardmaster.protocol.FetchRowsetsReply;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.RowsetInfo;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.harness.FakePeer;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class CloneConformanceTest {
  @AutoClose private static TestNode source;
  @AutoClose private static TestNode destination;

  private final ProtocolClient client = destination.getClient();
  private final ReplicaDefinition original = source.getClient().createReplica(DUPLICATE_SCHEMA);
  private final ReplicaDefinition copy = client.createReplica(defineOtherReplica(original));

  @BeforeAll
  static void startNodes() {
    source = TestNode.connectOrStartPeer();
    destination = TestNode.connectOrStart();
  }

  @Test
  void c1NeedsTheSourceOnlyForMissingVersions() {
    VersionedRows.loadVersions(client, copy, 2, 3);

    assertThat(cloneVersion(2))
        .extracting(CloneReplicaReply::getContiguousVersion, CloneReplicaReply::getCopiedBytes)
        .containsExactly(3L, 0L);
    assertThat(client.call(createCloneRequest(copy, 4, source, original)).getStatus())
        .isEqualTo(Status.VERSION_NOT_FOUND);
    assertThat(client.call(createCloneRequest(copy, 4, source, copy)).getStatus())
        .isEqualTo(Status.SOURCE_UNAVAILABLE);
    assertThat(client.call(createCloneRequest(original, 4, source, original)).getStatus())
        .isEqualTo(Status.REPLICA_NOT_FOUND);
  }

  @Test
  void c2CopiesOnlyTheGapsFromLiveAndStaleRowsets() {
    VersionedRows.loadVersions(source.getClient(), original, 2, 9);
    source.getClient().compactReplica(original, 6);
    VersionedRows.loadVersions(client, copy, 2, 2);
    VersionedRows.loadVersions(client, copy, 5, 5);

    assertThat(cloneVersion(8))
        .extracting(CloneReplicaReply::getContiguousVersion, CloneReplicaReply::getIncremental)
        .containsExactly(8L, true);

    assertThat(client.getReplica(copy).getRowsetsList())
        .map(RowsetInfo::getTxnId)
        .containsExactly(0L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
    VersionedRows.assertContents(client, copy, 8);
  }

  @Test
  void c2ReplacesTheRangeIfTheGapsCannotBeTiled() {
    try (TestNode compacted =
        TestNode.start("stale_rowset_retention=1ms", "replica_compaction_rate=0")) {
      ProtocolClient sourceClient = compacted.getClient();
      VersionedRows.loadVersions(sourceClient, sourceClient.createReplica(original), 2, 8);
      sourceClient.compactReplica(original, 6);
      waitUntil(
          "the stale rowsets expire",
          () -> sourceClient.findRows(original, 4, PlanNode.Scan.newBuilder()).isEmpty());
      VersionedRows.loadVersions(client, copy, 2, 3);
      VersionedRows.loadVersions(client, copy, 9, 9);

      assertThat(client.execute(createCloneRequest(copy, 7, compacted, original)).getCloneReplica())
          .extracting(CloneReplicaReply::getContiguousVersion, CloneReplicaReply::getIncremental)
          .containsExactly(9L, false);

      VersionedRows.assertContents(client, copy, 9);
      VersionedRows.assertContents(client, copy, 3);
    }
  }

  @Test
  void c3KeepsWhatArrivesDuringTheClone() {
    VersionedRows.loadVersions(source.getClient(), original, 2, 4);
    long stagedTxnId = allocateId();
    long openTxnId = allocateId();
    source.getClient().stageRows(original, List.of());

    Reply reply =
        cloneThroughProxy(
            4,
            chunk -> {
              VersionedRows.loadVersions(client, copy, 3, 3);
              VersionedRows.loadVersions(client, copy, 5, 5);
              client.execute(createWriteRequest(stagedTxnId, List.of(), createItem(copy)));
              client.execute(
                  createWriteRequest(openTxnId, List.of(), createItem(copy).setLast(false)));
              return chunk;
            });

    assertThat(reply.getCloneReplica().getContiguousVersion()).isEqualTo(5);
    VersionedRows.assertContents(client, copy, 5);
    client.execute(createWriteRequest(openTxnId, List.of(), createItem(copy).setSequence(1)));
    assertThat(client.getReplica(copy).getStagedTxnIdsList())
        .containsExactlyInAnyOrder(stagedTxnId, openTxnId);
  }

  @Test
  void c3ConvergesWhenTheDestinationCompactsIntoACopiedRowset() {
    List<List<Object>> largeRow = List.of(createRow(2L, "x".repeat(100_000)));
    source.getClient().loadRows(original, 2, largeRow);
    client.loadRows(copy, 2, largeRow);
    VersionedRows.loadVersions(source.getClient(), original, 3, 9);
    source.getClient().compactReplica(original, 9);

    Reply reply =
        cloneThroughProxy(
            9,
            chunk -> {
              VersionedRows.loadVersions(client, copy, 3, 7);
              client.compactReplica(copy, 7);
              return chunk;
            });

    assertThat(reply.getCloneReplica().getContiguousVersion()).isEqualTo(9);
    VersionedRows.assertContents(client, copy, 9);
  }

  @Test
  void c3RefusesDataThatIsDamagedInTransit() {
    VersionedRows.loadVersions(source.getClient(), original, 2, 2);

    Reply reply =
        cloneThroughProxy(
            2,
            chunk -> {
              byte[] data = chunk.getData().toByteArray();
              data[data.length - 1] ^= 1;
              return chunk.toBuilder().setData(ByteString.copyFrom(data)).build();
            });

    assertThat(reply.getStatus()).isEqualTo(Status.SOURCE_UNAVAILABLE);
    assertThat(client.getReplica(copy).getMaxVersion()).isEqualTo(1);
  }

  @Test
  void c3ChecksTheEpochAgainBeforeItInstalls() {
    VersionedRows.loadVersions(source.getClient(), original, 2, 2);

    Reply reply =
        cloneThroughProxy(
            2,
            chunk -> {
              client.register();
              return chunk;
            });

    assertThat(reply.getStatus()).isEqualTo(Status.STALE_EPOCH);
    assertThat(client.getReplica(copy).getMaxVersion()).isEqualTo(1);
  }

  @Test
  void c4LimitsConcurrentClonesAndEndsThemWithoutEffect() {
    try (TestNode node = TestNode.start("max_concurrent_clones=2");
        SilentSource silent = new SilentSource()) {
      ProtocolClient limited = node.getClient();
      List<ReplicaDefinition> replicas =
          Stream.generate(() -> limited.createReplica(DUPLICATE_SCHEMA)).limit(3).toList();
      CompletableFuture<Reply> dropped = silent.startClone(node, replicas.get(0));
      assertThat(limited.call(silent.createOrder(node, replicas.get(0))).getStatus())
          .isEqualTo(Status.BUSY);
      CompletableFuture<Reply> fenced = silent.startClone(node, replicas.get(1));
      Request.Builder third = silent.createOrder(node, replicas.get(2));
      assertThat(limited.call(third).getStatus()).isEqualTo(Status.BUSY);

      limited.execute(createDropRequest(replicas.get(0)));
      assertThat(dropped.join().getStatus()).isEqualTo(Status.REPLICA_NOT_FOUND);
      limited.register();
      assertThat(fenced.join().getStatus()).isEqualTo(Status.STALE_EPOCH);
      third.getCloneReplicaBuilder().setTimeoutMillis(50);
      assertThat(limited.call(third).getStatus()).isEqualTo(Status.TIMEOUT);
    }
  }

  @Test
  void c4IgnoresTheRowsetLimitButNotTheDiskOrTheRate() {
    source.getClient().loadRows(original, 2, List.of(createRow(2L, "x".repeat(300_000))));
    VersionedRows.loadVersions(source.getClient(), original, 3, 4);
    try (TestNode node =
        TestNode.start(
            "max_rowset_count=2", "disk_quota_bytes=100MiB", "clone_bytes_per_second=1MB")) {
      Request.Builder order =
          createCloneRequest(node.getClient().createReplica(copy), 4, source, original);
      assertThat(node.getClient().call(order).getStatus()).isEqualTo(Status.DISK_FULL);
      node.restart("disk_quota_bytes=0");
      long startNanos = System.nanoTime();

      assertThat(node.getClient().execute(order).getCloneReplica().getCopiedBytes())
          .isGreaterThan(300_000);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(300));
      assertThat(node.getClient().getReplica(copy).getRowsetCount()).isEqualTo(4);
    }
  }

  private CloneReplicaReply cloneVersion(long version) {
    return client.execute(createCloneRequest(copy, version, source, original)).getCloneReplica();
  }

  /** Runs {@code interceptor} on each chunk, after the source has sent it. */
  private Reply cloneThroughProxy(long version, UnaryOperator<FetchRowsetsReply> interceptor) {
    try (FakePeer proxy = new FakePeer()) {
      proxy.setResponder(
          request -> {
            Reply reply = source.getConnection().call(request);
            return Optional.of(
                reply.toBuilder()
                    .setFetchRowsets(interceptor.apply(reply.getFetchRowsets()))
                    .build());
          });
      Request.Builder order = createCloneRequest(copy, version, source, original);
      order.getCloneReplicaBuilder().setSourceAddress(proxy.getAddress());
      return client.call(order);
    }
  }
}
