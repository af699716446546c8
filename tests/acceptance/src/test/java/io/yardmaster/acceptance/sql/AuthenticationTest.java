package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.ClientProcess.runProgram;
import static io.yardmaster.acceptance.sql.TestDatabase.assertFailsWith;
import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Passwords, TLS and the audit log. */
class AuthenticationTest {
  private static final String PASSWORD = "pässword-1";

  private final String user = TestDatabase.create().name();
  private final CoordinatorClient root = TestCluster.getShared().getClient(0);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      mysql   | IDENTIFIED BY 'pässword-1'
      mariadb | IDENTIFIED BY 'pässword-1'
      mysql   | IDENTIFIED WITH caching_sha2_password BY 'pässword-1'
      mariadb | IDENTIFIED WITH caching_sha2_password BY 'pässword-1'
      mysql   | IDENTIFIED BY PASSWORD '*0CFC52EA97F36A41195BD8612B849DFDB1335C0B'
      """)
  void acceptsOnlyTheCurrentPassword(String driver, String clause) throws SQLException {
    root.executeSql("CREATE USER %s %s".formatted(user, clause));
    String url =
        "jdbc:%s://%s/?allowPublicKeyRetrieval=true".formatted(driver, TestDatabase.getAddress(1));

    assertFailsWith(1045, () -> DriverManager.getConnection(url, user, "wrong"));
    assertFailsWith(1045, () -> DriverManager.getConnection(url, user, ""));
    DriverManager.getConnection(url, user, PASSWORD).close();
    try (Connection connection = DriverManager.getConnection(url, user, PASSWORD)) {
      executeSql(connection, "SET PASSWORD = PASSWORD('second')");
    }

    assertFailsWith(1045, () -> DriverManager.getConnection(url, user, PASSWORD));
    DriverManager.getConnection(url, user, "second").close();
  }

  @Test
  void droppedUsersConnectionDoesNotBelongToANewAccountOfItsName() throws SQLException {
    root.executeSql("CREATE USER " + user);
    String url = "jdbc:mariadb://%s/".formatted(TestDatabase.getAddress(1));
    try (Connection oldConnection = DriverManager.getConnection(url, user, "")) {
      executeSql(oldConnection, "SET enable_profile = true");
      executeSql(oldConnection, "SELECT 'private text'");
      assertThat(oldConnection.createStatement().executeQuery("SHOW QUERY PROFILE").next())
          .isTrue();

      root.executeSql("DROP USER " + user);
      root.executeSql("CREATE USER %s IDENTIFIED BY 'new'".formatted(user));
      root.executeSql("GRANT SELECT_PRIV ON %s.* TO %1$s".formatted(user));

      assertFailsWith(1142, () -> executeSql(oldConnection, "SET PASSWORD = PASSWORD('old')"));
      assertFailsWith(1142, () -> executeSql(oldConnection, "SHOW TABLES FROM " + user));
      assertFailsWith(1142, () -> executeSql(oldConnection, "SELECT 1"));
    }
    try (Connection newConnection = DriverManager.getConnection(url, user, "new")) {
      executeSql(newConnection, "SHOW TABLES FROM " + user);
      assertThat(
              newConnection
                  .createStatement()
                  .executeQuery("SHOW QUERY PROFILE WHERE Statement LIKE '%private text%'")
                  .next())
          .isFalse();
    }
  }

  @Test
  void keepsPasswordsOutOfErrorsAndTheAuditLog() throws Exception {
    root.executeSql(
        "/* %s */ CREATE USER '%s' IDENTIFIED BY 'hidden-text'".formatted("x".repeat(5_000), user));

    try (Connection connection = root.openConnection()) {
      assertThatThrownBy(() -> executeSql(connection, "CREATE USR u IDENTIFIED BY 'hidden-text'"))
          .hasMessageContaining("line 1")
          .hasMessageNotContaining("hidden-text");
    }
    assertThat(
            Files.readString(
                TestCluster.getShared().getCluster().getCoordinators().getFirst().logFile()))
        .contains("CREATE USER '%s' IDENTIFIED BY '***'".formatted(user))
        .doesNotContain("hidden-text");
  }

  @Test
  void requiresTlsAndTheInitialRootPassword(@TempDir Path directory) throws Exception {
    runProgram(
        directory,
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-keyout",
        "key.pem",
        "-out",
        "certificate.pem",
        "-subj",
        "/CN=127.0.0.1",
        "-addext",
        "subjectAltName=IP:127.0.0.1");
    try (TestCluster cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .putCoordinatorSetting(
                "client_tls_certificate_file", directory.resolve("certificate.pem").toString())
            .putCoordinatorSetting("client_tls_key_file", directory.resolve("key.pem").toString())
            .putCoordinatorSetting(
                "root_password_file",
                Files.writeString(directory.resolve("password"), "initial\n").toString())
            .build()) {
      cluster.getCluster().startMember(cluster.getCluster().getCoordinators().getFirst());
      HostAndPort address = HostAndPort.fromString(cluster.getClient(0).mysqlAddress());
      String url = "jdbc:mysql://" + address + "/?sslMode=";

      assertThat(
              Polling.waitUntil(Duration.ofMinutes(1), () -> canLogIn(url + "REQUIRED", "initial")))
          .isTrue();
      assertFailsWith(1045, () -> DriverManager.getConnection(url + "REQUIRED", "root", ""));
      assertFailsWith(3159, () -> DriverManager.getConnection(url + "DISABLED", "root", "initial"));
      assertThat(
              runProgram(
                  directory,
                  "mariadb",
                  "--no-defaults",
                  "--host=" + address.getHost(),
                  "--port=" + address.getPort(),
                  "--user=root",
                  "--password=initial",
                  "--ssl-ca=certificate.pem",
                  "--ssl-verify-server-cert",
                  "--execute=status"))
          .contains("Cipher in use");
    }
  }

  private static boolean canLogIn(String url, String rootPassword) {
    try (Connection connection = DriverManager.getConnection(url, "root", rootPassword)) {
      return connection.isValid(0);
    } catch (SQLException e) {
      return false;
    }
  }
}
