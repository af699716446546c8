package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.yardmaster.cli.Main;
import io.yardmaster.cli.cluster.ClusterDirectory;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.PortReservation;
import io.yardmaster.testing.fault.FaultInjector;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract of {@code yardmaster cluster}, on which scripts depend. */
class ClusterCommandTest {
  private final PortReservation ports = PortReservation.reservePorts(100);

  @TempDir Path directory;

  private record Result(int exitCode, String output, String errors) {}

  @AfterEach
  void stopCluster() {
    runCommand("stop");
    ports.close();
  }

  @Test
  void restartsEmptiedMembersAndStopsPausedOnes() throws IOException {
    assertThat(startCluster("--nodes=3").exitCode()).isZero();
    LocalCluster cluster =
        new LocalCluster(ClusterDirectory.open(directory), LocalCluster.Lifetime.ATTACHED);
    FaultInjector faults = new FaultInjector(cluster);
    Member coordinator = cluster.getCoordinators().getFirst();
    coordinator.client().executeSql("CREATE DATABASE kept");
    assertThat(readStatus().findValuesAsText("role"))
        .containsExactlyInAnyOrder("master", "follower", "follower");

    faults.wipeDisk(coordinator);
    faults.wipeDisk(cluster.getNodes().getFirst());
    assertThat(runCommand("start").exitCode()).isZero();
    assertThat(coordinator.client().executeSql("SHOW DATABASES").toString()).contains("kept");

    faults.pauseMember(coordinator);
    JsonNode status = readStatus();
    assertThat(status.at("/coordinators/0/role").asText()).isEqualTo("unavailable");
    assertThat(status.at("/coordinators/0").fieldNames())
        .toIterable()
        .contains("name", "pid", "mysql", "http", "data_directory");
    assertThat(status.at("/nodes/2").fieldNames())
        .toIterable()
        .contains("name", "pid", "address", "data_directory");

    assertThat(runCommand("stop").exitCode()).isZero();
    assertThat(readStatus().findValues("pid")).hasSize(6).allMatch(JsonNode::isNull);
    assertThat(coordinator.dataDirectory()).isNotEmptyDirectory();
  }

  @Test
  void namesUnknownSettingAndLeavesNoCluster() {
    Result result =
        startCluster("--coordinators=1", "--nodes=1", "--coordinator-setting=no_such_setting=1");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors().lines().toList().getLast())
        .startsWith("yardmaster: coordinator-1")
        .contains("no_such_setting");
    assertThat(runCommand("status").errors()).contains("contains no cluster");
  }

  @Test
  void namesOccupiedPort() throws IOException {
    try (ServerSocket boundSocket =
        new ServerSocket(ports.getBasePort(), 1, InetAddress.getLoopbackAddress())) {
      assertThat(startCluster().errors())
          .contains("port %d is in use".formatted(boundSocket.getLocalPort()));
    }
  }

  private Result startCluster(String... options) {
    return runCommand(
        "start",
        Stream.concat(
                Stream.of(
                    "--base-port=" + ports.getBasePort(),
                    "--coordinator-jvm-option=-XX:TieredStopAtLevel=1"),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private JsonNode readStatus() throws IOException {
    return new ObjectMapper().readTree(runCommand("status", "--json").output());
  }

  private Result runCommand(String subcommand, String... options) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(
                Stream.concat(
                        Stream.of("cluster", subcommand, "--directory=" + directory),
                        Stream.of(options))
                    .toArray(String[]::new));
    return new Result(exitCode, output.toString(), errors.toString());
  }
}
