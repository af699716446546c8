package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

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
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of passwords and revocations. */
class AccountKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "CLIENTS-18: a session from a partitioned coordinator keeps a replaced password",
      withExceptions = KnownIssueError.class)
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

        assertCorrectBehavior(() -> assertThat(refusal).isNotNull());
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
  @ExpectedToFail(
      value = "CLIENTS-21: an empty root password makes root_password_file valid again",
      withExceptions = KnownIssueError.class)
  @Tag("long")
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
      database.executeSql("SET PASSWORD = PASSWORD('second')", "SET PASSWORD = PASSWORD('')");

      assertCorrectBehavior(() -> assertThat(database.isAccepted("SHOW DATABASES")).isFalse());
    }
  }
}
