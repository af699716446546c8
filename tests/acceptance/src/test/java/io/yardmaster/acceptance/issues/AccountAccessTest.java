package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Replaced passwords, revocations, and what an error reveals. */
class AccountAccessTest {
  @Test
  @Tag("long")
  void refusesSessionWithReplacedPassword() throws SQLException {
    try (TestCluster testCluster =
        TestCluster.builder().setNodeCount(1).enableNetworkFaults().start()) {
      List<Member> majority = new ArrayList<>(testCluster.getCluster().getCoordinators());
      Member master = testCluster.getCluster().waitForMaster();
      Member follower = majority.remove((majority.indexOf(master) + 1) % majority.size());
      IssueDatabase database =
          IssueDatabase.create(
              master.client(), "CREATE USER $db IDENTIFIED BY 'leaked' DEFAULT ROLE 'admin'");
      IssueDatabase isolated = database.withCoordinator(follower);
      isolated.withOwnUser("leaked").executeSql("SHOW TABLES");
      Fault partition = testCluster.getNetwork().blockBothWays(List.of(follower), majority);
      database.executeSql("SET PASSWORD FOR $db = PASSWORD('rotated')");
      try (Connection connection = isolated.withOwnUser("leaked").client().openConnection()) {
        partition.close();
        Polling.requireWithin(TIMEOUT, "the follower", () -> isolated.isAccepted("SHOW TABLES"));
        Throwable refusal =
            catchThrowable(
                () -> connection.createStatement().execute("CREATE DATABASE after_rotation"));

        assertThat(refusal).hasMessageContaining("password");
      }
    }
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "CLIENTS-18: without a master, a coordinator checks logins against its own accounts",
      withExceptions = AssertionError.class)
  void partitionedCoordinatorRefusesReplacedPassword() {
    try (TestCluster testCluster =
        TestCluster.builder().setNodeCount(1).enableNetworkFaults().start()) {
      List<Member> majority = new ArrayList<>(testCluster.getCluster().getCoordinators());
      Member master = testCluster.getCluster().waitForMaster();
      Member follower = majority.remove((majority.indexOf(master) + 1) % majority.size());
      IssueDatabase database =
          IssueDatabase.create(
              master.client(), "CREATE USER $db IDENTIFIED BY 'leaked' DEFAULT ROLE 'admin'");
      IssueDatabase isolated = database.withCoordinator(follower).withOwnUser("leaked");
      isolated.executeSql("SHOW TABLES");
      try (Fault _ = testCluster.getNetwork().blockBothWays(List.of(follower), majority)) {
        database.executeSql("SET PASSWORD FOR $db = PASSWORD('rotated')");

        Throwable refusal = catchThrowable(() -> isolated.client().executeSql("SELECT 1"));

        assertThat(refusal).as("refusal").isNotNull();
      }
    }
  }

  @Test
  void revokesAdministrationWithAllPrivileges() {
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE USER $db",
            "GRANT ALL, ADMIN_PRIV ON *.* TO $db",
            "REVOKE ALL PRIVILEGES ON *.* FROM $db");

    assertThat(database.withOwnUser("").isAccepted("CREATE VIEW v AS SELECT 1 AS k")).isFalse();
  }

  @Test
  void refusesRevocationFromMorePrivilegedAccount() {
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE USER $db",
            "GRANT GRANT_PRIV, SELECT_PRIV ON *.* TO $db",
            "CREATE USER $db_owner",
            "GRANT ALL, GRANT_PRIV, NODE_PRIV ON *.* TO $db_owner");

    assertThat(database.withOwnUser("").isAccepted("REVOKE SELECT_PRIV ON *.* FROM $db_owner"))
        .isFalse();
  }

  @Test
  void refusesReplacedInitialRootPassword(@TempDir Path directory) throws IOException {
    Path passwordFile = Files.writeString(directory.resolve("password"), "initial");
    try (TestCluster testCluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .putCoordinatorSetting("root_password_file", passwordFile.toString())
            .build()) {
      testCluster.getCluster().getCoordinators().forEach(testCluster.getCluster()::startMember);
      CoordinatorClient client = testCluster.getClient(0);
      IssueDatabase database =
          new IssueDatabase(
              new CoordinatorClient(client.mysqlAddress(), client.httpAddress(), "root", "initial"),
              "information_schema");
      Polling.requireWithin(TIMEOUT, "a master", () -> database.isAccepted("SHOW DATABASES"));

      assertThat(
              database.trySql("SET PASSWORD = PASSWORD('second')", "SET PASSWORD = PASSWORD('')"))
          .singleElement()
          .asString()
          .contains("root_password_file");
      assertThat(database.isAccepted("SHOW DATABASES")).isFalse();
    }
  }

  @Test
  void refusesRevocationFromAccountWithMorePrivilegesOnWiderScope() {
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE USER $db",
            "GRANT GRANT_PRIV, SELECT_PRIV ON $db.* TO $db",
            "CREATE USER $db_owner",
            "GRANT LOAD_PRIV, NODE_PRIV ON *.* TO $db_owner",
            "GRANT SELECT_PRIV ON $db.* TO $db_owner");
    String revocation = "REVOKE SELECT_PRIV ON $db.* FROM $db_owner";

    assertThat(database.withOwnUser("").trySql(revocation))
        .singleElement()
        .asString()
        .contains("needs LOAD_PRIV");
    database.executeSql("GRANT LOAD_PRIV ON $db.* TO $db");
    assertThat(database.withOwnUser("").trySql(revocation)).isEmpty();
  }

  /** Until then, a coordinator that has not replayed the change may accept the old password. */
  @Test
  void changesPasswordOnlyOnceEveryHttpBarrierHasExpired() {
    IssueDatabase database = IssueDatabase.create("CREATE USER $db");
    Stopwatch stopwatch = Stopwatch.createStarted();

    database.executeSql("SET PASSWORD FOR $db = PASSWORD('rotated')");

    assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void hidesStoredSumFromLoader() {
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE TABLE revenue (k INT, total BIGINT SUM) AGGREGATE KEY(k)" + ONE_BUCKET,
            "INSERT INTO revenue VALUES (1, 123456789)",
            "CREATE USER $db",
            "GRANT LOAD_PRIV ON $db.revenue TO $db");

    assertThat(database.withOwnUser("").sendLoad("revenue", "1," + Long.MAX_VALUE).toString())
        .contains("SUM column total")
        .doesNotContain("9223372036978232596");
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "CLIENTS-8: whether a pre-commit overflows depends on the hidden sum",
      withExceptions = AssertionFailedError.class)
  void precommitStatusRevealsNoBoundOfStoredSum() {
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE TABLE revenue (k INT, total BIGINT SUM) AGGREGATE KEY(k)" + ONE_BUCKET,
            "INSERT INTO revenue VALUES (1, 2000), (2, 10)",
            "CREATE USER $db",
            "GRANT LOAD_PRIV ON $db.revenue TO $db");
    IssueDatabase loader = database.withOwnUser("");
    long addend = Long.MAX_VALUE - 1000;

    JsonNode largeSumReply = loader.sendLoad("revenue", "1," + addend, "two_phase_commit:true");
    JsonNode smallSumReply = loader.sendLoad("revenue", "2," + addend, "two_phase_commit:true");
    var _ =
        database
            .client()
            .finishTwoPhaseLoad(database.name(), smallSumReply.path("TxnId").asLong(), "abort");

    assertThat(largeSumReply.path("Status").asText())
        .isEqualTo(smallSumReply.path("Status").asText());
  }

  @Test
  void hidesTableOfForeignLabel() {
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE TABLE revenue (k INT)" + ONE_BUCKET,
            "INSERT INTO revenue WITH LABEL batch VALUES (1)",
            "CREATE USER $db",
            "GRANT SELECT_PRIV ON $db.t TO $db");
    String path = "/api/%s/get_load_state?label=batch".formatted(database.name());

    assertThat(database.withOwnUser("").client().fetchText(path, TIMEOUT))
        .contains("LOAD_PRIV")
        .doesNotContain("revenue");
  }
}
