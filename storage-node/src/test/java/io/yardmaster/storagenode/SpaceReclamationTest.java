package io.yardmaster.storagenode;

import static io.yardmaster.storagenode.harness.Polling.TEST_TIMEOUT;
import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.KEY;
import static io.yardmaster.storagenode.harness.TestMessages.UNIQUE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.VALUE;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createColumn;
import static io.yardmaster.storagenode.harness.TestMessages.createComparison;
import static io.yardmaster.storagenode.harness.TestMessages.createDropRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createReplicasRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createScanPlan;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineReplica;
import static io.yardmaster.storagenode.harness.TestMessages.getTypes;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestMessages;
import io.yardmaster.storagenode.harness.TestNode;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SpaceReclamationTest {
  private static final long MIB = 1 << 20;
  private static final List<String> TINY_HEAP_OPTIONS =
      List.of("-Xmx40m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
  private static final List<Column> COLUMNS = List.of(KEY, VALUE);

  @AutoClose
  private final TestNode node =
      TestNode.start(
          "stale_rowset_retention=1ms", "replica_compaction_rate=0", "node_compaction_rate=0");

  private final ProtocolClient client = node.getClient();

  @Test
  void storesAnEmptyRowsetInBytes() {
    ReplicaDefinition[] replicas =
        Stream.iterate(defineReplica(DUPLICATE_SCHEMA), TestMessages::defineSiblingTablet)
            .limit(1000)
            .toArray(ReplicaDefinition[]::new);
    client.execute(createReplicasRequest(replicas));
    long emptyBytes = node.measureDiskUsage();

    for (long version = 2; version <= 21; version++) {
      client.writeAndPublish(
          replicas[0],
          version,
          createWriteRequest(
              version,
              List.of(),
              Stream.of(replicas).map(TestMessages::createItem).toArray(WriteItem.Builder[]::new)));
    }

    assertThat(emptyBytes).isLessThan(MIB);
    assertThat((node.measureDiskUsage() - emptyBytes) / 20_000).isLessThan(40);
  }

  @Test
  void movesPublishedStagedAndOpenRowsetsOutOfSegmentsOfGarbage() {
    ReplicaDefinition kept = client.createReplica(DUPLICATE_SCHEMA);
    ReplicaDefinition dropped = client.createReplica(DUPLICATE_SCHEMA);
    client.loadRows(kept, 2, List.of(createRow(2L, "published")));
    long stagedTxnId = client.stageRows(kept, List.of(createRow(3L, "staged")));
    long openTxnId = allocateId();
    client.execute(
        createWriteRequest(
            openTxnId,
            COLUMNS,
            createItem(kept, COLUMNS, List.of(createRow(4L, "open"))).setLast(false)));
    client.loadRows(dropped, 2, createLargeRows(0, 80));

    client.execute(createDropRequest(dropped));
    waitUntil(
        "the space is free",
        () ->
            node.measureDiskUsage() < 2 * MIB
                && !Files.exists(node.getDataDirectory().resolve("segment-1.log")));

    client.execute(createPublishRequest(kept, stagedTxnId, 3));
    client.writeAndPublish(
        kept,
        4,
        createWriteRequest(
            openTxnId, COLUMNS, createItem(kept).setSequence(1).setTotalRowCount(1)));
    node.restart();
    assertThat(client.scanRows(kept, 4))
        .map(List::getLast)
        .containsExactlyInAnyOrder("published", "staged", "open");
  }

  @Test
  void r2CompletesAScanWhoseSegmentsAreDeleted() {
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    client.loadRows(replica, 2, createLargeRows(0, 120));
    long queryId = allocateId();
    client.execute(
        Request.newBuilder()
            .setExecuteFragment(
                ExecuteFragmentRequest.newBuilder()
                    .setQueryId(queryId)
                    .setOutputBufferBytes(1)
                    .setPlan(
                        createScanPlan(
                            PlanNode.Scan.newBuilder().addAllColumns(COLUMNS), List.of(replica), 2))
                    .setTimeoutMillis(TEST_TIMEOUT.toMillis())));

    client.execute(createDropRequest(replica));
    waitUntil("the files are deleted", () -> node.measureDiskUsage() < 2 * MIB);

    assertThat(
            Set.copyOf(
                    ProtocolClient.decodeRows(
                        client.fetchPages(queryId, List.of()), getTypes(COLUMNS)))
                .equals(Set.copyOf(createLargeRows(0, 120))))
        .isTrue();
  }

  @Test
  void mergesMoreRunsThanFitTheMergeBufferAndFreesOverwrittenRows() {
    ReplicaDefinition replica = client.createReplica(UNIQUE_SCHEMA);
    int itemCount = 60;
    for (long version = 2; version <= 6; version++) {
      for (int sequence = 0; sequence < itemCount; sequence++) {
        WriteItem.Builder item =
            createItem(
                replica,
                COLUMNS,
                List.of(
                    createLargeRows(sequence % 20, 1).getFirst(),
                    createRow(-1L, version + "/" + sequence)));
        client.execute(
            createWriteRequest(
                version,
                COLUMNS,
                item.setSequence(sequence)
                    .setLast(sequence == itemCount - 1)
                    .setTotalRowCount(2L * itemCount)));
      }
      client.execute(createPublishRequest(replica, version, version));
      assertThat(client.scanRows(replica, version, COLUMNS))
          .hasSize(21)
          .contains(createRow(-1L, version + "/59"));
    }

    client.compactReplica(replica, 6);

    waitUntil("the space is free", () -> node.measureDiskUsage() < 6 * MIB);
    assertThat(client.scanRows(replica, 6, COLUMNS)).hasSize(21).contains(createRow(-1L, "6/59"));
  }

  @Test
  void foldsMoreRowsThanFitTheHeap() {
    try (TestNode small = TestNode.startProcess(TINY_HEAP_OPTIONS)) {
      ReplicaDefinition replica = small.getClient().createReplica(UNIQUE_SCHEMA);
      for (long version = 2; version <= 31; version++) {
        small.getClient().loadRows(replica, version, COLUMNS, createLargeRows(10 * version, 20));
      }
      PlanNode.Scan.Builder scan =
          PlanNode.Scan.newBuilder()
              .addAllColumns(COLUMNS)
              .setPredicate(ExpressionCodec.encode(createComparison("less", COLUMNS, 1, "00035")));

      assertThat(small.getClient().scanRows(replica, 31, scan)).hasSize(15);
    }
  }

  @Test
  void foldsMoreCopiesOfADefaultThanFitTheHeap() {
    try (TestNode small = TestNode.startProcess(TINY_HEAP_OPTIONS)) {
      ReplicaDefinition replica = small.getClient().createReplica(UNIQUE_SCHEMA);
      List<List<Object>> keys =
          LongStream.range(0, 1000).mapToObj(TestMessages::createRow).toList();
      small.getClient().loadRows(replica, 2, List.of(KEY), keys);
      small.getClient().loadRows(replica, 3, List.of(KEY), keys);
      List<Column> columns =
          List.of(
              KEY, createColumn(9, Types.STRING, Aggregation.NO_AGGREGATION, "x".repeat(60_000)));
      PlanNode.Scan.Builder scan =
          PlanNode.Scan.newBuilder()
              .addAllColumns(columns)
              .setPredicate(ExpressionCodec.encode(createComparison("is_null", columns, 1)));

      assertThat(small.getClient().scanRows(replica, 3, scan)).isEmpty();
    }
  }

  private static List<List<Object>> createLargeRows(long firstKey, int rowCount) {
    return LongStream.range(firstKey, firstKey + rowCount)
        .mapToObj(key -> createRow(key, "%05d".formatted(key).repeat(20_000)))
        .toList();
  }
}
