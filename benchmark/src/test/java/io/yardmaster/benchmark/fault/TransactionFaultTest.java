package io.yardmaster.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.benchmark.transaction.TransactionTraffic;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.fault.Fault;
import io.yardmaster.testing.history.CheckResult;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Panels and joins see each transaction over several tables whole and once, beside other loads. */
class TransactionFaultTest {
  @Test
  void keepsTransactionsAtomicWhileMasterOrNodeFails() {
    try (LoadedCluster loaded = LoadedCluster.start();
        TransactionTraffic transactions =
            TransactionTraffic.start(loaded.getClients(), "shop", /* writerCount= */ 6)) {
      waitForOrders(transactions);
      for (Supplier<Fault> fault :
          List.<Supplier<Fault>>of(
              () -> loaded.faults.pauseMember(loaded.cluster.waitForMaster()),
              () -> loaded.faults.killMember(loaded.cluster.getNodes().getFirst()),
              () -> loaded.faults.killMember(loaded.cluster.waitForMaster()))) {
        try (Fault _ = fault.get()) {
          waitForOrders(transactions);
        }
      }

      CheckResult check = transactions.stopAndCheck();

      assertThat(check.violations()).isEmpty();
      assertThat(check.verifiedCount()).isGreaterThan(transactions.countVisibleOrders());
      loaded.verifyPromises();
    }
  }

  private static void waitForOrders(TransactionTraffic transactions) {
    long expectedCount = transactions.countVisibleOrders() + 30;
    Polling.requireWithin(
        LoadedCluster.TIMEOUT,
        expectedCount + " orders",
        () -> transactions.countVisibleOrders() >= expectedCount);
  }
}
