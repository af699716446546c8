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
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replica changes, aborts and pre-commits after the first chunk of a load. */
class StreamingTransactionTest {
  private final FakeCluster cluster = new FakeCluster(1, 3);
  private final Table table = cluster.master.createTable(1, 1, cluster.random);
  private final long partitionId = table.getPartition("p0").id();
  private final WriteSchema schema = WriteSchema.ofAllColumns(table);
  private final TransactionContext context = cluster.getService(0).getTransactionContext();
  private final StreamingTransaction transaction =
      new StreamingTransaction(context, schema, CommitOptions.UNCONDITIONAL);
  private final List<Long> pinnedPartitionIds = cluster.master.pinnedPartitionIds;

  @BeforeEach
  void writeFirstChunk() {

    cluster.loop.advanceMillis(0);
    transaction.writeRows(createRows(), this::createDeadline);
    cluster.loop.advanceMillis(5_000);
  }

  @Test
  void pinsPartitionOnlyAfterFirstMove() {
    assertThat(pinnedPartitionIds).isEmpty();

    cluster.master.replaceReplica(partitionId, 0);
    cluster.loop.advanceMillis(2_000);

    assertThat(pinnedPartitionIds).containsExactly(partitionId, partitionId);
  }

  @Test
  void waitsForBothRemainingReplicasAfterMove() {
    cluster.master.replaceReplica(partitionId, 0);
    cluster.nodes.get(2).replyDelayMillis = 100;

    CompletableFuture<LoadResult> result = commitTransaction();

    assertThat(result).isCompleted();
    assertThat(cluster.master.acceptedCommits.getFirst().getStaged().getExcludedReplicaIdsList())
        .as("only the new replica")
        .hasSize(1);
  }

  @Test
  void namesCauseIfMajorityWasReplaced() {
    cluster.master.replaceReplica(partitionId, 0);
    cluster.master.replaceReplica(partitionId, 1);

    assertThat(commitTransaction().exceptionNow()).hasMessageContaining("replaced during the load");
  }

  @Test
  void releasesAdmissionWhenAbortedWithChunkInFlight() {
    cluster.nodes.forEach(node -> node.replyDelayMillis = 100);
    StreamingTransaction aborted =
        new StreamingTransaction(context, schema, CommitOptions.UNCONDITIONAL);
    cluster.loop.advanceMillis(0);
    aborted.writeRows(createRows(), this::createDeadline);
    cluster.loop.advanceMillis(10);
    assertThat(context.limiter().getPendingWriteCount()).isOne();

    aborted.abort();
    cluster.loop.advanceMillis(1_000);

    assertThat(context.limiter().getPendingWriteCount()).isZero();
    assertThat(aborted.getPreviousWrite()).isCompletedExceptionally();
  }

  @ParameterizedTest
  @CsvSource({"PT0S, P3D", "PT10M, P3D", "P7D, P7D"})
  void precommitsForLongerOfSettingAndRequestedTimeout(Duration requested, Duration expected) {
    StreamingTransaction twoPhase =
        new StreamingTransaction(context, schema, new CommitOptions(true, requested, List.of()));
    cluster.loop.advanceMillis(0);

    twoPhase.commit(
        createRows(), LoadLabel.newBuilder().setLabel("b").build(), this::createDeadline);
    cluster.loop.advanceMillis(200);

    assertThat(cluster.master.acceptedCommits.getFirst().getPrecommitTimeoutMillis())
        .isEqualTo(expected.toMillis());
  }

  private CompletableFuture<LoadResult> commitTransaction() {
    CompletableFuture<LoadResult> result =
        transaction.commit(
            createRows(), LoadLabel.newBuilder().setLabel("a").build(), this::createDeadline);
    cluster.loop.advanceMillis(200);
    return result;
  }

  private PartitionedRows createRows() {
    RowBuffer buffer = new RowBuffer(schema);
    buffer.appendRows(
        partitionId, Batch.of(1, Vector.of(Types.BIGINT, 0L), Vector.of(Types.BIGINT, 1L)));
    return buffer.takeRows();
  }

  private long createDeadline() {
    return context.createDeadline(Duration.ofMinutes(1));
  }
}
