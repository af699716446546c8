package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.ClientProcess.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.testing.ProgramResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    String dumpProgram = client == CommandLineClient.MARIADB ? "mariadb-dump" : program + "dump";
    Path dump = directory.resolve("dump.sql");
    TestDatabase copy = TestDatabase.create();
    runClient(
        program,
        database,
        """
        CREATE TABLE t (id INT, note TEXT) DISTRIBUTED BY HASH (id) BUCKETS 1;
        INSERT INTO t VALUES (1, '/*! a */'), (2, '*/');
        CREATE VIEW second AS SELECT id, note FROM t WHERE note <> '*/';
        CREATE VIEW first (text) AS SELECT note FROM second;
        """);

    runClient(dumpProgram, database, "", "--result-file=" + dump);

    runClient(program, copy, Files.readString(dump));

    assertThat(runClient(program, copy, "SELECT * FROM first")).isEqualTo("text\n/*! a */\n");
  }

  @CanIgnoreReturnValue
  private String runClient(String program, TestDatabase target, String input, String... options) {
    List<String> command =
        new ArrayList<>(
            List.of(
                program,
                "--no-defaults",
                "--host=" + address.getHost(),
                "--port=" + address.getPort(),
                "--user=root"));
    command.addAll(List.of(options));
    command.add(target.name());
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
