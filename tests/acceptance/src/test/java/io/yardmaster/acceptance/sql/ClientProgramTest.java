package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.ClientProcess.runProgram;
import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients that run as processes. */
class ClientProgramTest {
  private static final Path CLIENT_SOURCES = Path.of("src/test/clients").toAbsolutePath();

  private final TestDatabase database = TestDatabase.create();
  private final HostAndPort address = TestDatabase.getAddress(0);
  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void commandLineClientLogsInLoadsAndQueries(CommandLineClient client) throws Exception {
    String program = client.findProgram(directory);
    String user = database.createOwner("secret");

    String output =
        runProgram(
            directory,
            program,
            "--no-defaults",
            "--host=" + address.getHost(),
            "--port=" + address.getPort(),
            "--user=" + user,
            "--password=secret",
            "--batch",
            "--loose-commands", // MySQL 9 needs it for \s.
            database.name(),
            "--execute=CREATE TABLE t (id INT, hub TEXT); INSERT INTO t VALUES (1, 'DUB'), (2, NULL);"
                + " SELECT * FROM t ORDER BY id; \\s");

    assertThat(output)
        .contains("id\thub\n1\tDUB\n2\tNULL\n", "5.7.99 Yardmaster")
        .doesNotContain("ERROR");
  }

  @ParameterizedTest
  @EnumSource
  void dumpWithViewsRestoresCompletely(CommandLineClient client) throws Exception {
    String program = client.findProgram(directory);
    runClient(
        program,
        database,
        """
        CREATE TABLE t (id INT, note TEXT) DISTRIBUTED BY HASH (id) BUCKETS 1;
        INSERT INTO t VALUES (1, '/*! a */'), (2, '*/');
        CREATE VIEW second AS SELECT id, note FROM t WHERE note <> '*/';
        CREATE VIEW first (text) AS SELECT note FROM second;
        CREATE VIEW padded AS SELECT id, '' FROM t;
        """);

    assertThat(queryRestoredDump(client, "SELECT * FROM first")).isEqualTo("text\n/*! a */\n");
  }

  @ParameterizedTest
  @EnumSource
  void dumpRestoresSequenceValuesAndMeaningOfViews(CommandLineClient client) throws Exception {
    String program = client.findProgram(directory);
    TestDatabase other = TestDatabase.create();
    runClient(
        program,
        database,
        """
        CREATE TABLE t (k INT, v INT) UNIQUE KEY(k) DISTRIBUTED BY HASH (k) BUCKETS 1
          PROPERTIES ('function_column.sequence_type' = 'int');
        INSERT INTO t (k, v, __DORIS_SEQUENCE_COL__) VALUES (1, 2, 9);
        """);
    try (Connection connection = other.openConnection(0)) {
      executeSql(connection, "CREATE TABLE t AS SELECT 7 AS k");
      executeSql(
          connection,
          "CREATE VIEW %s.report AS SELECT k /* kg */, 1 AS n FROM t".formatted(database.name()));
    }

    assertThat(
            queryRestoredDump(
                client, "SELECT k, v, __DORIS_SEQUENCE_COL__ s FROM t; SELECT k FROM report"))
        .isEqualTo("k\tv\ts\n1\t2\t9\nk\n7\n");
  }

  /** A dump fills each INSERT with 1 MB, which here is as many tokens. */
  @Test
  void dumpOfOneDigitValuesRestores() throws Exception {
    String columns =
        IntStream.range(0, 60).mapToObj(index -> "1 AS c" + index).collect(joining(","));
    try (Connection connection = database.openConnection(0)) {
      executeSql(
          connection,
          "CREATE TABLE t AS SELECT %s FROM numbers('number' = '9000')".formatted(columns));
    }

    assertThat(queryRestoredDump(CommandLineClient.MARIADB, "SELECT count(*) n FROM t"))
        .isEqualTo("n\n9000\n");
  }

  @ParameterizedTest
  @EnumSource
  void dumpOfAllDatabasesRestoresIntoExistingOnes(CommandLineClient client) throws Exception {
    String program = client.findProgram(directory);
    try (TestCluster cluster =
        TestCluster.builder().setCoordinatorCount(1).setNodeCount(3).start()) {
      CoordinatorClient root = cluster.getClient(0);
      HostAndPort target = HostAndPort.fromString(root.mysqlAddress());
      root.executeSql("CREATE DATABASE freight");
      root.executeSql("CREATE TABLE freight.t AS SELECT 4711 AS k");
      Path dump = directory.resolve("dump.sql");

      runClient(findDumpProgram(client), target, "", "--all-databases", "--result-file=" + dump);
      root.executeSql("DROP TABLE freight.t");
      runClient(program, target, Files.readString(dump));

      assertThat(root.executeSql("SELECT k FROM freight.t")).containsExactly(Map.of("k", "4711"));
    }
  }

  /** A proxy can drop the connection attributes, but not this statement of Oracle's mysqldump. */
  @Test
  void listsMysqlDatabaseAfterPreambleOfMysqldump() {
    String query = "SHOW DATABASES LIKE 'mysql';";
    String preamble = "/*!80000 SET SESSION information_schema_stats_expiry=0 */;";

    assertThat(runClient("mariadb", database, preamble + query)).endsWith("\nmysql\n");
    assertThat(runClient("mariadb", database, query)).isEmpty();
  }

  private String findDumpProgram(CommandLineClient client) throws Exception {
    return client == CommandLineClient.MARIADB
        ? "mariadb-dump"
        : client.findProgram(directory) + "dump";
  }

  /** Dumps the database, restores it into a new one, and runs {@code query} there. */
  private String queryRestoredDump(CommandLineClient client, String query) throws Exception {
    String program = client.findProgram(directory);
    Path dump = directory.resolve("dump.sql");
    TestDatabase copy = TestDatabase.create();
    runClient(findDumpProgram(client), address, "", "--result-file=" + dump, database.name());
    runClient(program, copy, Files.readString(dump));
    return runClient(program, copy, query);
  }

  @CanIgnoreReturnValue
  private String runClient(String program, TestDatabase target, String input) {
    return runClient(program, address, input, target.name());
  }

  @CanIgnoreReturnValue
  private static String runClient(
      String program, HostAndPort address, String input, String... options) {
    List<String> command =
        new ArrayList<>(
            List.of(
                program,
                "--no-defaults",
                "--host=" + address.getHost(),
                "--port=" + address.getPort(),
                "--user=root"));
    command.addAll(List.of(options));
    return ProgramResult.runProgram(input, command).requireSuccess();
  }

  @Test
  void mysql2QueriesAndExecutes() throws Exception {
    for (String name : List.of("package.json", "package-lock.json", "mysql2_client.mjs")) {
      Files.copy(CLIENT_SOURCES.resolve(name), directory.resolve(name));
    }
    runProgram(
        directory, "npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit", "--no-fund");

    String output =
        runProgram(
            directory,
            "node",
            "mysql2_client.mjs",
            "mysql://root@%s/%s".formatted(address, database.name()));

    assertThat(output).isEqualTo("passed\n");
  }

  @Test
  void sqlAlchemyReflectsAndWrites() throws Exception {
    // Debian's packages are visible only to Debian's interpreter.
    String output =
        runProgram(
            directory,
            "/usr/bin/python3",
            CLIENT_SOURCES.resolve("sqlalchemy_client.py").toString(),
            "mysql+pymysql://root@%s/%s".formatted(address, database.name()));

    assertThat(output).isEqualTo("passed\n");
  }
}
