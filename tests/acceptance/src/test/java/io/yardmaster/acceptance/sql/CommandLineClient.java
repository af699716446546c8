package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.ClientProcess.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;

/** The command line clients of MariaDB and of Oracle's MySQL. */
enum CommandLineClient {
  MARIADB,
  MYSQL;

  /**
   * Debian's {@code mysql} is MariaDB's client, so the variable MYSQL_CLIENT names Oracle's.
   * Without it, the calling test is skipped.
   */
  String findProgram(Path workingDirectory) throws IOException, InterruptedException {
    if (this == MARIADB) {
      return "mariadb";
    }
    String program = System.getenv().getOrDefault("MYSQL_CLIENT", "");
    assumeTrue(!program.isEmpty(), "MYSQL_CLIENT does not name Oracle's mysql; see bin/test");
    assertThat(runProgram(workingDirectory, program, "--version")).doesNotContain("MariaDB");
    return program;
  }
}
