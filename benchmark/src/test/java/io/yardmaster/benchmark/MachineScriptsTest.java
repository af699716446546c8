package io.yardmaster.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.PortReservation;
import io.yardmaster.testing.ProgramResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts of benchmark/machines with all roles on one loopback address. */
@EnabledOnOs(OS.LINUX)
class MachineScriptsTest {
  private static final Path SCRIPTS = Path.of(System.getProperty("yardmaster.root"), "benchmark");

  @TempDir Path directory;

  @Test
  void startsDrivesAndSummarizesCluster() throws IOException {
    try (PortReservation ports = PortReservation.reservePorts(10)) {
      writeLauncher();
      Files.writeString(
          directory.resolve("layout.json"),
          """
          {"secret": "a secret of at least 32 characters", "voter_count": 1, "nodes_per_machine": 3,
           "coordinators": ["127.0.0.1"], "racks": {"a": ["127.0.0.1"]}, "drivers": ["127.0.0.1"],
           "zones": {"east": ["a", "127.0.0.1"]},
           "rpc_port": %d, "mysql_port": %d, "http_port": %d, "first_node_port": %d,
           "coordinator_java_options": "-Xmx1g", "node_java_options": "-Xmx256m", "driver_java_options": "-Xmx1g"}
          """
              .formatted(
                  ports.getBasePort(),
                  ports.getBasePort() + 1,
                  ports.getBasePort() + 2,
                  ports.getBasePort() + 3));
      Instant startTime = Instant.now();
      try {
        runMachine("start").requireSuccess();
        runMachine("register").requireSuccess();
        verifyZoneStatements(ports.getBasePort() + 3);
        runMachine(
                ("drive -- --scenario single-table --buckets 3 --preload-rows 100 --rows-per-load 100"
                        + " --rows-per-second 300 --queries-per-second 5 --warm-up-seconds 1 --seconds 4 --max-lag-ms 60000")
                    .split(" "))
            .requireSuccess();

        assertThat(runScript("merge-runs", directory + "/output/driver.jsonl").requireSuccess())
            .contains(
                "\"nodes\": 3",
                "\"violations\": 0",
                "\"intervals\": [{\"second\": 0, \"load_p99_ms\": ");
        assertThat(
                runScript(
                        "machines/summarize-samples",
                        "--start-time=" + startTime.truncatedTo(ChronoUnit.SECONDS),
                        "--seconds=3600",
                        directory + "/output/samples.jsonl")
                    .requireSuccess())
            .contains("| 1 storage machines, median |", "\n| 3 | ", "| Thread pool");
        assertThat(runMachine("signal", "STOP", "--master").requireSuccess())
            .endsWith(" STOP 127.0.0.1 coordinator\n")
            .hasLineCount(1);
      } finally {
        runMachine("delete").requireSuccess();
      }
      assertThat(directory.resolve("data")).doesNotExist();
    }
  }

  @Test
  void namesMistypedKeyOfLayout() throws IOException {
    Files.writeString(
        directory.resolve("layout.json"),
        "{\"secret\": \"a\", \"coordinators\": [], \"racks\": {}, \"driver\": []}");

    ProgramResult result = runMachine("start");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output()).contains("missing keys=['drivers'], unknown keys=['driver']");
  }

  private void verifyZoneStatements(int nodePort) {
    assertThat(runMachine("sql", "SHOW FRONTENDS").requireSuccess()).containsOnlyOnce("\"east\"");
    String modification = "ALTER SYSTEM MODIFY BACKEND '127.0.0.1:%d' SET ('tag.zone' = '%s')";
    runMachine("sql", modification.formatted(nodePort, "west")).requireSuccess();
    assertThat(runMachine("sql", "SHOW BACKENDS").requireSuccess())
        .containsOnlyOnce("\"west\"")
        .contains("\"east\"");
    assertThat(runMachine("sql", modification.formatted(nodePort, "a b")).output())
        .contains("Invalid tag.zone=");
    assertThat(runMachine("sql", "ALTER SYSTEM DECOMMISSION ZONE 'north'").output())
        .contains("No backend has tag.zone=");
    runMachine("sql", "CANCEL DECOMMISSION ZONE 'west'").requireSuccess();
  }

  /** The tests run before the jars of bin/yardmaster exist. */
  private void writeLauncher() throws IOException {
    Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("yardmaster");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        main_class=io.yardmaster.cli.Main
        if [ "$1" = storage-node ]; then shift; main_class=io.yardmaster.storagenode.StorageNodeMain; fi
        exec '%s/bin/java' -XX:+UseSerialGC -XX:TieredStopAtLevel=1 $YARDMASTER_JAVA_OPTIONS -cp '%s' $main_class "$@"
        """
            .formatted(System.getProperty("java.home"), System.getProperty("java.class.path")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }

  private ProgramResult runMachine(String... command) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--layout=" + directory.resolve("layout.json"),
                "--host=127.0.0.1",
                "--data=" + directory.resolve("data"),
                "--output=" + directory.resolve("output"),
                "--build=" + directory));
    arguments.addAll(List.of(command));
    return runScript("machines/run-machine", arguments.toArray(String[]::new));
  }

  private static ProgramResult runScript(String name, String... arguments) {
    List<String> command = new ArrayList<>(List.of(SCRIPTS.resolve(name).toString()));
    command.addAll(List.of(arguments));
    return ProgramResult.runProgram("", command);
  }
}
