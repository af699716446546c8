package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An abandoned transaction, in virtual time. */
class TransactionTimeoutTest {
  private final FakeCluster cluster = new FakeCluster(1, 3);
  private final Table table = cluster.master.createTable(1, 1, cluster.random);
  private final ExplicitTransaction transaction = cluster.getService(0).beginTransaction("a");

  @Test
  void releasesItsRowsAtTheTimeoutAfterItsLastInsert() {
    for (int count = 0; count < 3; count++) {
      insertRow();
      cluster.loop.advanceMillis(Duration.ofMinutes(9).toMillis());
    }
    assertThat(getReservedBytes()).isPositive();

    cluster.loop.advanceMillis(Duration.ofMinutes(2).toMillis());

    assertThat(getReservedBytes()).isZero();
    assertThat(transaction.hasWrites()).as("so that COMMIT reports the loss").isTrue();
    assertThatThrownBy(this::insertRow).hasMessageContaining("transaction_timeout=600 s");
    assertThatThrownBy(() -> transaction.commit(Duration.ofSeconds(1)))
        .hasMessageContaining("rolled back");
    assertThat(cluster.master.acceptedCommits).isEmpty();
  }

  private void insertRow() {
    Vector zero = Vector.wrap(Types.BIGINT, new long[1]);
    var batches = new ArrayDeque<>(List.of(Batch.of(1, zero, zero)));
    transaction.insertRows(LoadRequest.builder(table, "loader").build(), batches::poll);
  }

  private long getReservedBytes() {
    return cluster.getService(0).getReservations().get("memoryBytes");
  }
}
