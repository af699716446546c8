package io.yardmaster.testing;

import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.cli.cluster.PortReservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A temporary MariaDB server on the loopback interface, as a reference for differential tests. All
 * tests of a JVM share it, and it ends with the JVM. {@code bin/install-test-clients} installs the
 * program; the environment variable {@code MARIADB_SERVER} selects another.
 */
public final class MariaDbServer {
  private final PortReservation ports = PortReservation.reservePorts(1);
  private final Path directory = Directories.createTemporaryDirectory("yardmaster-mariadb-");
  private final String password = UUID.randomUUID().toString();
  private final Process process;

  private static final class SharedHolder {
    static final MariaDbServer INSTANCE = new MariaDbServer();

    static {
      Runtime.getRuntime().addShutdownHook(new Thread(INSTANCE::stopServer));
      INSTANCE.waitUntilReady();
    }
  }

  private MariaDbServer() {
    ProgramResult.runProgram("", createCommand("mariadb-install-db", "--skip-test-db"))
        .requireSuccess();
    try {
      Path initFile =
          Files.writeString(
              directory.resolve("init.sql"),
              "GRANT ALL ON *.* TO tester@'127.0.0.1' IDENTIFIED BY '%s';".formatted(password));
      process =
          new ProcessBuilder(
                  createCommand(
                      System.getenv().getOrDefault("MARIADB_SERVER", "/usr/sbin/mariadbd"),
                      "--bind-address=127.0.0.1",
                      "--port=" + ports.getBasePort(),
                      "--socket=" + directory.resolve("socket"),
                      "--init-file=" + initFile,
                      "--default-time-zone=+00:00",
                      "--innodb-flush-log-at-trx-commit=0"))
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("log").toFile())
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static MariaDbServer getShared() {
    return SharedHolder.INSTANCE;
  }

  /** Connects to a new database. Strings compare by byte, and the time zone is UTC. */
  public Connection openNewDatabase() throws SQLException {
    String name = "test_" + UUID.randomUUID().toString().replace("-", "");
    Connection connection = openConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET NAMES utf8mb4 COLLATE utf8mb4_nopad_bin");
      statement.execute("CREATE DATABASE %s COLLATE utf8mb4_nopad_bin".formatted(name));
    }
    connection.setCatalog(name);
    return connection;
  }

  private Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mariadb://127.0.0.1:" + ports.getBasePort(), "tester", password);
  }

  private List<String> createCommand(String program, String... options) {
    Stream<String> prefix =
        Stream.of(
            program,
            "--no-defaults",
            "--datadir=" + directory.resolve("data"),
            "--user=" + System.getProperty("user.name"),
            "--skip-name-resolve",
            "--innodb-log-file-size=8M");
    return Stream.concat(prefix, Stream.of(options)).toList();
  }

  private void waitUntilReady() {
    if (!Polling.waitUntil(
            Duration.ofMinutes(1),
            () -> !process.isAlive() || readLog().contains("ready for connections"))
        || !process.isAlive()) {
      throw new IllegalStateException("MariaDB did not start: " + readLog());
    }
  }

  private String readLog() {
    try {
      return Files.readString(directory.resolve("log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void stopServer() {
    try (ports) {
      process.destroyForcibly().onExit().join();
      Directories.deleteTree(directory);
    }
  }
}
