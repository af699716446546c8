package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.KEY;
import static io.yardmaster.storagenode.harness.TestMessages.UNIQUE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.VALUE;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createCloneRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createHelloRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createReplicasRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineOtherReplica;
import static io.yardmaster.storagenode.harness.TestMessages.defineReplica;
import static io.yardmaster.storagenode.harness.TestMessages.getResults;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.SocketDriver;
import io.yardmaster.storagenode.harness.TestNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TransportConformanceTest {
  @AutoClose private static final TestNode NODE = TestNode.connectOrStart();

  private final ProtocolClient client = NODE.getClient();

  @Test
  void n1RefusesWrongVersionOrTokenAndClosesTheConnection() {
    assertFirstCallRefused(createHelloRequest(2, TestNode.TOKEN), Status.UNSUPPORTED_VERSION);
    assertFirstCallRefused(createHelloRequest(1, TestNode.TOKEN + "x"), Status.UNAUTHENTICATED);
    assertFirstCallRefused(client.createHeartbeat(), Status.UNAUTHENTICATED);
  }

  @Test
  void n1PresentsTheTokenToTheMaster() {
    assertThat(NODE.getMaster().awaitRequest(_ -> true).getHello())
        .isEqualTo(createHelloRequest(1, TestNode.TOKEN).getHello());
  }

  @Test
  void n2AnswersOtherCallsWhileOneWaits() {
    CompletableFuture<Reply> clone;
    try (SilentSource source = new SilentSource()) {
      clone = source.startClone(NODE, client.createReplica(DUPLICATE_SCHEMA));

      client.createReplica(DUPLICATE_SCHEMA);
      assertThat(clone).isNotDone();
    }
    assertThat(clone.join().getStatus()).isEqualTo(Status.SOURCE_UNAVAILABLE);
  }

  @Test
  void n2AppliesPipelinedWritesInArrivalOrder() {
    ReplicaDefinition replica = client.createReplica(UNIQUE_SCHEMA);
    List<Column> columns = List.of(KEY, VALUE);
    long txnId = allocateId();
    int itemCount = 300;
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int sequence = 0; sequence < itemCount; sequence++) {
      String value = sequence % 50 == 0 ? "x".repeat(400_000) : "value " + sequence;
      WriteItem.Builder item = createItem(replica, columns, List.of(createRow(1L, value)));
      replies.add(
          NODE.send(
              createWriteRequest(
                  txnId,
                  columns,
                  item.setSequence(sequence)
                      .setLast(sequence == itemCount - 1)
                      .setTotalRowCount(itemCount))));
    }

    assertThat(replies)
        .map(reply -> getResults(reply.join()).getFirst().getStatus())
        .containsOnly(Status.OK);
    client.execute(createPublishRequest(replica, txnId, 2));
    assertThat(client.scanRows(replica, 2, columns)).containsExactly(createRow(1L, "value 299"));
  }

  @Test
  void n3CompletesAnOrderWhoseConnectionIsClosed() {
    ReplicaDefinition replica = defineReplica(DUPLICATE_SCHEMA);
    try (SocketDriver connection = NODE.openConnection()) {
      connection.send(client.stampRequest(createReplicasRequest(replica)).build());
    }

    waitUntil("the replica exists", () -> client.findReplica(replica).isPresent());
  }

  @Test
  void n3StopsReadingBeyondMaxInflightBytes() {
    try (TestNode node = TestNode.start("max_inflight_bytes=8")) {
      CompletableFuture<Reply> heartbeat;
      try (SilentSource source = new SilentSource();
          SocketDriver otherConnection = node.openConnection()) {
        source.startClone(node, node.getClient().createReplica(DUPLICATE_SCHEMA));
        heartbeat = node.send(node.getClient().createHeartbeat());
        for (int round = 0; round < 100; round++) {
          assertThat(otherConnection.call(node.getClient().createHeartbeat().build()).getStatus())
              .isEqualTo(Status.OK);
        }
        assertThat(heartbeat).isNotDone();
      }
      assertThat(heartbeat.join().getStatus()).isEqualTo(Status.OK);
    }
  }

  @Test
  void n4ClosesOnlyTheConnectionOfAMalformedOrOversizedFrame() throws IOException {
    assertBytesCloseConnection(NODE.openConnection(), new byte[] {0, 0, 0, 2, -1, -1});
    assertBytesCloseConnection(
        NODE.openConnection(), ByteBuffer.allocate(4).putInt(Frames.MAX_FRAME_BYTES + 1).array());
    assertBytesCloseConnection(
        new SocketDriver(NODE.getAddress()),
        ByteBuffer.allocate(4).putInt(Frames.MAX_HELLO_FRAME_BYTES + 1).array());

    assertThat(client.call(Request.newBuilder()).getStatus()).isEqualTo(Status.INVALID_ARGUMENT);
    assertThat(client.call(createWriteRequest(0, List.of())).getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);
  }

  @Test
  void n4SplitsPagesAndCloneDataOfTheLargestValues() {
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    List<Object> row = createRow(1L, "x".repeat(Frames.MAX_VALUE_BYTES));
    client.loadRows(replica, 2, Collections.nCopies(15, row));
    client.loadRows(replica, 3, Collections.nCopies(5, row));

    try (TestNode peer = TestNode.connectOrStartPeer()) {
      ReplicaDefinition copy = peer.getClient().createReplica(defineOtherReplica(replica));
      peer.getClient().execute(createCloneRequest(copy, 3, NODE, replica));

      assertThat(Collections.frequency(peer.getClient().scanRows(copy, 3), row)).isEqualTo(20);
    }
  }

  @Test
  void n4RefusesALargerValue() {
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    int length = Frames.MAX_VALUE_BYTES + 1;
    WriteItem.Builder item = createItem(replica, List.of(KEY, VALUE), List.of(createRow(1L, "")));
    item.getBatchBuilder()
        .getColumnsBuilder(1)
        .setValues(ByteString.copyFrom(new byte[length]))
        .setOffsets(
            ByteString.copyFrom(
                ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putInt(4, length)));

    assertThat(
            client
                .callForResult(createWriteRequest(allocateId(), List.of(KEY, VALUE), item))
                .getStatus())
        .isEqualTo(Status.INVALID_DATA);
  }

  private static void assertFirstCallRefused(Request.Builder request, Status expectedStatus) {
    try (SocketDriver connection = new SocketDriver(NODE.getAddress())) {
      assertThat(connection.call(request.build()).getStatus()).isEqualTo(expectedStatus);
      waitUntil("the node closes the connection", connection::isClosed);
    }
  }

  private static void assertBytesCloseConnection(SocketDriver connection, byte[] bytes)
      throws IOException {
    try (connection) {
      connection.sendBytes(bytes);
      waitUntil("the node closes the connection", connection::isClosed);
    }
  }
}
