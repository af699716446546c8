package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of requests that meet a fault or another client's requests. */
@Tag("long")
class ConcurrencyKnownIssuesTest {
  @AutoClose private TestCluster testCluster;
  private LocalCluster cluster;
  private IssueDatabase database;

  @Test
  @ExpectedToFail(
      value = "RD3: guessed passwords lock out the same user at the same address",
      withExceptions = KnownIssueError.class)
  void acceptsCorrectPasswordBesideFailedLogins() {
    startCluster(1, 3);
    database.executeSql(
        "CREATE USER $db IDENTIFIED BY 'correct'", "GRANT SELECT_PRIV ON $db.* TO $db");
    AtomicInteger failureCount = new AtomicInteger();
    Runnable failedLogin =
        () ->
            database
                .withOwnUser("guess" + failureCount.incrementAndGet())
                .client()
                .fetchText("/api/backends", TIMEOUT);
    try (var _ = new RepeatedRequests(8, Duration.ofMillis(50), failedLogin)) {
      Polling.requireWithin(TIMEOUT, "300 failed logins", () -> failureCount.get() > 300);
      for (int attempt = 0; attempt < 50; attempt++) {
        // Without a delay, all attempts fit between a refill and the next failed login.
        Polling.sleep(Duration.ofMillis(20));
        assertCorrectBehavior(
            () ->
                assertThat(database.withOwnUser("correct").trySql("SELECT 1"))
                    .containsExactly("1"));
      }
    }
  }

  private void startCluster(int coordinatorCount, int nodeCount) {
    testCluster =
        TestCluster.builder()
            .setCoordinatorCount(coordinatorCount)
            .setNodeCount(nodeCount)
            .putCoordinatorSetting("max_concurrent_moves", "0")
            .start();
    cluster = testCluster.getCluster();
    database = IssueDatabase.create(cluster.waitForMaster().client());
  }
}
