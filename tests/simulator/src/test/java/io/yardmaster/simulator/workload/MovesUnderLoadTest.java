package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.StreamingTransaction;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica that is replaced between a load's last write and its commit must not fail the load. */
class MovesUnderLoadTest extends ScriptedFixture {
  private static final int LOAD_COUNT = 150;
  private static final Duration LOAD_INTERVAL = Duration.ofMillis(5);

  @ParameterizedTest
  @CsvSource({
    "true, false, 0",
    "true, false, 50",
    "true, false, 600",
    "true, true, 0",
    "true, true, 50",
    "true, true, 600",
    "false, false, 50",
    "false, true, 50"
  })
  void decommissioningFailsNoLoad(boolean streamed, boolean twoPhase, int thirdReplicaDelayMillis) {
    List<NodeHost> replacements = List.of(addNode(), addNode());
    CoordinatorHost writer =
        cluster.getCoordinators().stream()
            .filter(host -> !host.equals(cluster.getMaster()))
            .findFirst()
            .orElseThrow();
    cluster
        .getNetwork()
        .delayLink(
            new Network.Link(writer.getAddress(), voters.getLast().getAddress()),
            Duration.ofMillis(thirdReplicaDelayMillis));

    List<CompletableFuture<LoadResult>> results = new ArrayList<>();
    for (int index = 0; index < LOAD_COUNT; index++) {
      if (index == 10) {
        voters.subList(0, 2).forEach(voter -> startDecommission(voter));
      }
      results.add(
          (streamed
                  ? streamRows(writer.getServices(), twoPhase, "load" + index)
                  : startLoad(writer.getServices(), twoPhase))
              .whenComplete((result, _) -> commitIfPrecommitted(result)));
      scheduler.runFor(LOAD_INTERVAL);
    }
    scheduler.runFor(Duration.ofMinutes(2));

    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
    assertThat(listVoterHosts()).containsAll(replacements);
    assertThat(countVisibleRows()).containsOnly(1 + LOAD_COUNT * (streamed ? 2 : 1));
  }

  private void commitIfPrecommitted(LoadResult result) {
    if (result != null && result.state() == TransactionState.PRECOMMITTED) {
      getServices().context().master().commitPrecommitted(result.txnId(), SETTLE_TIME);
    }
  }

  private CompletableFuture<LoadResult> streamRows(
      CoordinatorHost.Services services, boolean twoPhase, String label) {
    TransactionContext context = services.loads().getTransactionContext();
    WriteSchema schema =
        WriteSchema.ofAllColumns(cluster.getCommittedImage().getTableOf(getPartition()));
    StreamingTransaction transaction =
        new StreamingTransaction(
            context, schema, new CommitOptions(twoPhase, Duration.ZERO, List.of()));
    LongSupplier deadline = () -> context.createDeadline(SETTLE_TIME);
    return transaction
        .getPreviousWrite()
        .thenRunAsync(
            () -> transaction.writeRows(createRow(schema), deadline), services.clientLoop())
        .thenCompose(_ -> transaction.getPreviousWrite())
        .thenComposeAsync(
            _ ->
                transaction.commit(
                    createRow(schema), LoadLabel.newBuilder().setLabel(label).build(), deadline),
            services.clientLoop());
  }

  private PartitionedRows createRow(WriteSchema schema) {
    BatchBuilder row = new BatchBuilder(Tables.TYPES);
    row.appendValues(0L, 0L, 0L);
    RowBuffer buffer = new RowBuffer(schema);
    buffer.appendRows(getPartition().id(), row.build());
    return buffer.takeRows();
  }
}
