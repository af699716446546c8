package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.StreamingTransaction;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.protocol.Frames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The rate and the memory of large writes to nodes with a latency or a limited rate. */
class WriteWindowTest {
  private static final int ROWS_PER_MEBIBYTE = (1 << 20) / (2 * Long.BYTES);

  private final FakeCluster cluster = new FakeCluster(1, 3);
  private final Table table = cluster.master.createTable(1, 1, cluster.random);
  private final WriteSchema schema = WriteSchema.ofAllColumns(table);
  private final TransactionContext context = cluster.getService(0).getTransactionContext();
  private final FakeNode thirdNode = cluster.nodes.getLast();
  private int labelCount;

  @AfterEach
  void checkMemoryIsReleased() {
    cluster.loop.advanceMillis(11_000);
    assertThat(cluster.getService(0).getReservations().values()).containsOnly(0L);
  }

  @Test
  void sendsManyChunksInOneRoundTrip() {
    cluster.nodes.forEach(node -> node.replyDelayMillis = 50);

    long millis = streamChunks(/* chunkCount= */ 150, /* chunkMebibytes= */ 1);

    assertThat(millis).isLessThan(1_000);
    assertThat(cluster.nodes).allMatch(node -> node.publishedCount == 1);
  }

  @Test
  void leavesNearlyStoppedNodeToRepair() {
    cluster.nodes.forEach(node -> node.mebibytesPerSecond = 200);
    thirdNode.mebibytesPerSecond = 4;

    long millis = streamChunks(/* chunkCount= */ 200, /* chunkMebibytes= */ 2);

    assertThat(millis).as("2 s for the majority, and the wait for the third").isLessThan(5_000);
    assertThat(thirdNode.publishedCount).isZero();
  }

  @Test
  void keepsNodeThatIsSlightlySlower() {
    cluster.nodes.forEach(node -> node.mebibytesPerSecond = 50);
    thirdNode.mebibytesPerSecond = 30;
    long[] thirdNodeRowCount = countRows(thirdNode);

    streamChunks(/* chunkCount= */ 300, /* chunkMebibytes= */ 2);
    cluster.loop.advanceMillis(5_000);

    assertThat(thirdNodeRowCount[0]).isEqualTo(600L * ROWS_PER_MEBIBYTE);
  }

  @Test
  void waitsForSlowMajorityWithoutTimeout() {
    cluster.nodes.forEach(node -> node.mebibytesPerSecond = 2);

    long millis = streamChunks(/* chunkCount= */ 100, /* chunkMebibytes= */ 1);

    assertThat(millis).isBetween(50_000L, 55_000L);
  }

  @Test
  void splitsChunkWithinFrameLimit() {
    List<Integer> requestSizes = new ArrayList<>();
    thirdNode.writeListener = write -> requestSizes.add(write.getSerializedSize());
    long[] rowCount = countRows(cluster.nodes.getFirst());

    streamChunks(/* chunkCount= */ 1, /* chunkMebibytes= */ 40);

    assertThat(requestSizes).isNotEmpty().allMatch(size -> size < Frames.MAX_FRAME_BYTES);
    assertThat(rowCount[0]).isEqualTo(40L * ROWS_PER_MEBIBYTE);
  }

  @Test
  void finishesLargeWritesOfThirdReplicaAfterCommit() {
    thirdNode.mebibytesPerSecond = 20;
    long[] rowCount = countRows(thirdNode);

    streamChunks(/* chunkCount= */ 1, /* chunkMebibytes= */ 60);
    cluster.loop.advanceMillis(5_000);

    assertThat(rowCount[0]).isEqualTo(60L * ROWS_PER_MEBIBYTE);
  }

  private static long[] countRows(FakeNode node) {
    long[] rowCount = {0};
    node.writeListener =
        write -> write.getItemsList().forEach(item -> rowCount[0] += item.getBatch().getRowCount());
    return rowCount;
  }

  /** Returns the milliseconds until the load is visible. */
  private long streamChunks(int chunkCount, int chunkMebibytes) {
    long startMillis = cluster.loop.currentTimeMillis();
    PartitionedRows rows = createRows(chunkMebibytes * ROWS_PER_MEBIBYTE);
    StreamingTransaction transaction =
        new StreamingTransaction(context, schema, CommitOptions.UNCONDITIONAL);
    for (int index = 1; index < chunkCount; index++) {
      waitUntilDone(transaction.getWindowOpened());
      transaction.writeRows(rows, this::createDeadline);
    }
    waitUntilDone(transaction.getWindowOpened());
    CompletableFuture<LoadResult> result =
        transaction.commit(
            rows,
            LoadLabel.newBuilder().setLabel("load" + labelCount++).build(),
            this::createDeadline);
    waitUntilDone(result);
    return cluster.loop.currentTimeMillis() - startMillis;
  }

  private void waitUntilDone(CompletableFuture<?> future) {
    for (int millis = 0; !future.isDone() && millis < 60_000; millis++) {
      cluster.loop.advanceMillis(1);
    }
    assertThat(future).isCompleted();
  }

  private PartitionedRows createRows(int rowCount) {
    Vector zeros = Vector.wrap(Types.BIGINT, new long[rowCount]);
    RowBuffer buffer = new RowBuffer(schema);
    buffer.appendRows(table.getPartition("p0").id(), Batch.of(rowCount, zeros, zeros));
    return buffer.takeRows();
  }

  private long createDeadline() {
    return context.createDeadline(Duration.ofMinutes(10));
  }
}
