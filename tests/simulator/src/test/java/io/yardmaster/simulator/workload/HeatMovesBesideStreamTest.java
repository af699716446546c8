package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.StreamingTransaction;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A streaming load cannot be written again, so the moves of its hot partition wait for it. */
class HeatMovesBesideStreamTest extends HeatFixture {
  private static final int BUCKET_COUNT = 4;

  private TransactionContext context;
  private StreamingTransaction transaction;
  private RowBuffer buffer;

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600})
  void streamSurvivesFailoverWhileMovesWait(int delayMillis) {
    startStreamAndMoves(10);
    runLoads(Duration.ofMillis(delayMillis));

    cluster.getMaster().getProcess().kill();
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(getResult(commitStream()).state()).isEqualTo(TransactionState.VISIBLE);
    scheduler.runFor(SETTLE_TIME);
    assertThat(getPartition("hot", 0).layout().getSlotCount()).isEqualTo(3 * BUCKET_COUNT);
  }

  @Test
  void movesThatWaitedForStreamDoNotPauseCommits() {
    startStreamAndMoves(30);
    cluster
        .getNodes()
        .forEach(
            node -> delayNode(node, Duration.ofMillis(scheduler.getRandom().nextInt(20, 200))));
    runLoads(Duration.ofSeconds(15));

    CompletableFuture<LoadResult> result = commitStream();
    runLoads(Duration.ofSeconds(15));

    assertThat(getResult(result).state()).isEqualTo(TransactionState.VISIBLE);
    assertThat(scheduler.getCounters().elementSet()).doesNotContain("repair: paused commits");
  }

  private void startStreamAndMoves(double loadsPerSecond) {
    addNodes(15);
    addIdleTables();
    addTable("hot", BUCKET_COUNT, loadsPerSecond);
    context = getWriter().getServices().loads().getTransactionContext();
    WriteSchema schema = WriteSchema.ofAllColumns(getTable("hot"));
    transaction = new StreamingTransaction(context, schema, CommitOptions.UNCONDITIONAL);
    BatchBuilder rows = new BatchBuilder(Tables.TYPES);
    for (long key = 0; key < 16 * BUCKET_COUNT; key++) {
      rows.appendValues(0L, key, 0L);
    }
    buffer = new RowBuffer(schema);
    buffer.appendRows(getPartition("hot", 0).id(), rows.build());
    var _ = getResult(transaction.getPreviousWrite());
    transaction.writeRows(buffer.takeRows(), this::createDeadline);
    runLoads(Duration.ofSeconds(8));
    // A tablet's second move has added its replica, and waits to promote it.
    assertThat(getPartition("hot", 0).layout().getSlotCount()).isGreaterThan(3 * BUCKET_COUNT);
  }

  private CompletableFuture<LoadResult> commitStream() {
    return transaction.commit(
        buffer.takeRows(), LoadLabel.newBuilder().setLabel("long").build(), this::createDeadline);
  }

  private long createDeadline() {
    return context.createDeadline(STEP);
  }
}
