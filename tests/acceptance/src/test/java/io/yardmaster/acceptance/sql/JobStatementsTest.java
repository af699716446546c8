package io.yardmaster.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobStatementsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private CoordinatorClient client;

  @Test
  void controlsAReplicaCheckThatOutlivesItsCoordinator() {
    // A step is due every 2 s, and the pass outlasts the test.
    try (TestCluster testCluster =
        TestCluster.builder()
            .setCoordinatorCount(3)
            .putCoordinatorSetting("replica_check_interval", "2000s")
            .start()) {
      LocalCluster cluster = testCluster.getCluster();
      client = testCluster.getClient(0);
      Map<String, String> job = waitForJob("Kind = 'REPLICA_CHECK' AND Coordinator <> ''");
      String jobId = job.get("JobId");
      Member runner =
          cluster.getCoordinators().stream()
              .filter(member -> member.address().equals(job.get("Coordinator")))
              .findFirst()
              .orElseThrow();
      client = testCluster.getClient((cluster.getCoordinators().indexOf(runner) + 1) % 3);

      cluster.getProcess(runner).kill();
      cluster.waitForMaster();
      Map<String, String> moved =
          waitForJob("JobId = %s AND Coordinator <> '%s'".formatted(jobId, runner.address()));
      waitForJob("JobId = %s AND UpdateTime > '%s'".formatted(jobId, moved.get("UpdateTime")));

      assertThat(controlJob("PAUSE", jobId))
          .containsEntry("State", "PAUSED")
          .containsEntry("Coordinator", "")
          .containsEntry("Message", "Paused by root");
      assertThat(controlJob("RESUME", jobId)).containsEntry("State", "RUNNING");
      assertThat(controlJob("CANCEL", jobId)).containsEntry("State", "CANCELLED");
      assertThat(controlJob("CANCEL", jobId)).containsEntry("Message", "Cancelled by root");
      assertRefused(client, "RESUME JOB " + jobId, "has finished with state=CANCELLED");
    }
  }

  @Test
  void refusesUnknownJobsAndOtherForms() {
    client = TestCluster.getShared().getClient(0);

    assertRefused(client, "PAUSE JOB 0", "Unknown jobId=0");
    assertRefused(client, "pause job", "Expected PAUSE JOB followed only by a JobId");
    assertRefused(client, "CANCEL JOB -1", "Expected CANCEL JOB followed only by a JobId");
    assertRefused(client, "RESUME JOB WHERE jobName = 'a'", "Expected RESUME JOB followed only");
  }

  @Test
  void requiresPrivileges() {
    client = TestCluster.getShared().getClient(0);
    client.executeSql("CREATE USER job_viewer IDENTIFIED BY 'secret'");
    CoordinatorClient user =
        new CoordinatorClient(client.mysqlAddress(), client.httpAddress(), "job_viewer", "secret");
    assertRefused(user, "SHOW JOBS", "ADMIN_PRIV");

    client.executeSql("GRANT NODE_PRIV ON *.* TO job_viewer");

    assertThat(user.executeSql("SHOW JOBS WHERE JobId = 0")).isEmpty();
    assertRefused(user, "CANCEL JOB 1", "ADMIN_PRIV");
    client.executeSql("DROP USER job_viewer");
  }

  private Map<String, String> controlJob(String action, String jobId) {
    client.executeSql(action + " JOB " + jobId);
    return client.executeSql("SHOW JOBS WHERE JobId = " + jobId).getFirst();
  }

  private Map<String, String> waitForJob(String condition) {
    String sql = "SHOW JOBS WHERE " + condition;
    Polling.requireWithin(TIMEOUT, sql, () -> !client.executeSql(sql).isEmpty());
    return client.executeSql(sql).getFirst();
  }

  private static void assertRefused(CoordinatorClient client, String sql, String expectedMessage) {
    assertThatThrownBy(() -> client.executeSql(sql)).cause().hasMessageContaining(expectedMessage);
  }
}
