package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.KEY;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createAbortRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createDropRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createReplicasRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineReplica;
import static io.yardmaster.storagenode.harness.TestMessages.getResults;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.RequestCount;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.SocketDriver;
import io.yardmaster.storagenode.harness.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OrderConformanceTest extends OrderContract {
  @AutoClose private static final TestNode NODE = TestNode.connectOrStart();

  @Override
  protected ProtocolClient getRegisteredClient() {
    return NODE.getClient();
  }

  @Test
  void h5AppliesNoOrderOfALowerEpochOnceTheNewOneIsShown() {
    ProtocolClient client = NODE.getClient();
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    List<Request> writes =
        Stream.generate(
                () ->
                    client
                        .stampRequest(
                            createWriteRequest(allocateId(), List.of(), createItem(replica)))
                        .build())
            .limit(900)
            .toList();
    try (SocketDriver staleMaster = NODE.openConnection()) {
      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      writes.subList(0, 800).forEach(write -> replies.add(staleMaster.send(write)));

      client.register();
      List<Long> stagedAtBarrier = client.getReplica(replica).getStagedTxnIdsList();
      writes.subList(800, 900).forEach(write -> replies.add(staleMaster.send(write)));

      assertThat(replies)
          .map(reply -> reply.join().getStatus())
          .filteredOn(status -> status != Status.STALE_EPOCH)
          .hasSameSizeAs(stagedAtBarrier);
      assertThat(client.getReplica(replica).getStagedTxnIdsList()).isEqualTo(stagedAtBarrier);
    }
  }

  @Test
  void o4SharesOneFsyncAmongTheItemsOfARequest() {
    try (TestNode node = TestNode.start()) {
      ProtocolClient client = node.getClient();
      long fsyncCount = client.getCounters().getFsyncCount();

      client.execute(
          createReplicasRequest(
              Stream.generate(() -> defineReplica(DUPLICATE_SCHEMA))
                  .limit(100)
                  .toArray(ReplicaDefinition[]::new)));

      assertThat(client.getCounters().getFsyncCount()).isEqualTo(fsyncCount + 1);
    }
  }

  @Test
  void w4RefusesToOpenARowsetAtTheLimit() {
    try (TestNode node = TestNode.start("max_rowset_count=3")) {
      ProtocolClient client = node.getClient();
      ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
      long openTxnId = allocateId();
      client.execute(createWriteRequest(openTxnId, List.of(), createItem(replica).setLast(false)));
      client.loadRows(replica, 2, List.of());
      client.stageRows(replica, List.of());

      assertThat(
              client.callForResult(
                  createWriteRequest(allocateId(), List.of(), createItem(replica))))
          .extracting(ReplicaResult::getStatus, ReplicaResult::getRowsetCount)
          .containsExactly(Status.TOO_MANY_VERSIONS, 3);

      client.writeAndPublish(
          replica, 3, createWriteRequest(openTxnId, List.of(), createItem(replica).setSequence(1)));
      assertThat(client.fetchNodeInfo().getHighestRowsetCount()).isEqualTo(4);
      assertThat(client.getCounters().getRequestCountsList())
          .contains(
              RequestCount.newBuilder()
                  .setMethod("write_rows")
                  .setStatus(Status.TOO_MANY_VERSIONS)
                  .setRefusedItemCount(1)
                  .build());
    }
  }

  @Test
  void w4RefusesOnlyNewWritesWhenTheDiskIsFull() {
    try (TestNode node = TestNode.start()) {
      ProtocolClient client = node.getClient();
      ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
      long txnId = client.stageRows(replica, List.of());
      node.restart("disk_quota_bytes=100MiB");

      assertThat(
              client
                  .callForResult(createWriteRequest(allocateId(), List.of(), createItem(replica)))
                  .getStatus())
          .isEqualTo(Status.DISK_FULL);

      client.writeAndPublish(replica, 2, createWriteRequest(txnId, List.of(), createItem(replica)));
      client.execute(createAbortRequest(txnId));
      client.execute(createDropRequest(replica));
      assertThat(client.fetchNodeInfo().getDiskTotalBytes()).isEqualTo(100 << 20);
    }
  }

  @Test
  void w4RefusesRowsThatDoNotFitTheirColumns() {
    ProtocolClient client = NODE.getClient();
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    List<Column> columns = DUPLICATE_SCHEMA.getColumnsList();
    WriteItem.Builder nullKey = createItem(replica, columns, List.of(createRow(null, "a")));
    WriteItem.Builder invalidUtf8 = createItem(replica, columns, List.of(createRow(1L, "a")));
    invalidUtf8
        .getBatchBuilder()
        .getColumnsBuilder(1)
        .setValues(ByteString.copyFrom(new byte[] {-1}));
    WriteItem.Builder missingColumn = createItem(replica, List.of(KEY), List.of(createRow(1L)));

    assertThat(
            getResults(
                client.call(
                    createWriteRequest(
                        allocateId(), columns, nullKey, invalidUtf8, missingColumn))))
        .extracting(ReplicaResult::getStatus)
        .containsExactly(Status.INVALID_DATA, Status.INVALID_DATA, Status.INVALID_DATA);
  }
}
