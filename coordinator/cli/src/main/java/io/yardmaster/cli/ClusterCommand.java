package io.yardmaster.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.yardmaster.cli.cluster.ClusterDirectory;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.ClusterSpec;
import io.yardmaster.cli.cluster.ClusterStatus;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.LocalCluster.Lifetime;
import io.yardmaster.cli.cluster.PortPlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Manages a cluster of background processes on this machine. */
@Command(
    name = "cluster",
    description = "Manages a cluster of background processes on this machine.")
final class ClusterCommand {
  @CommandLine.Spec CommandLine.Model.CommandSpec command = CommandLine.Model.CommandSpec.create();

  static final class DirectoryOption {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "Holds the configuration, data and logs of all members.")
    Path path = Path.of("");

    LocalCluster openCluster() {
      return new LocalCluster(ClusterDirectory.open(path), Lifetime.DETACHED);
    }
  }

  @Command(
      name = "start",
      description =
          "Creates a cluster, or starts the stopped members of an existing one with their stored settings. Returns when loads and queries work.")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--nodes",
              paramLabel = "N",
              defaultValue = "5",
              description = "Storage nodes (default: ${DEFAULT-VALUE}).")
          int nodeCount,
      @Mixin MemberOptions options) {
    ClusterSpec spec =
        options.createSpec(nodeCount, Map.of(), options.findPortPlan().orElse(PortPlan.DEFAULT));
    LocalCluster cluster;
    if (ClusterDirectory.containsCluster(directory.path)) {
      cluster = directory.openCluster();
      printProgress(
          "Starting the stopped members with the stored settings in "
              + directory.path.resolve("conf"));
      cluster.start();
    } else {
      printProgress(
          "Starting %d coordinators and %d storage nodes"
              .formatted(spec.coordinators().count() + spec.observerCount(), nodeCount));
      cluster = createCluster(directory.path, spec);
    }
    command.commandLine().getOut().println(formatTable(ClusterStatus.collect(cluster)));
  }

  @Command(name = "status", description = "Lists the members.")
  void printStatus(
      @Mixin DirectoryOption directory,
      @Option(names = "--json", description = "Prints JSON instead of a table.") boolean json)
      throws JsonProcessingException {
    ClusterStatus status = ClusterStatus.collect(directory.openCluster());
    command
        .commandLine()
        .getOut()
        .println(
            json
                ? new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .writeValueAsString(status)
                : formatTable(status));
  }

  @Command(name = "stop", description = "Stops the members, paused ones too, and keeps their data.")
  void stopCluster(@Mixin DirectoryOption directory) {
    directory.openCluster().stop();
  }

  /**
   * A cluster that cannot hold data yet is removed on failure, apart from its logs. Otherwise the
   * corrected command would find it, and start it again with the setting or the port that was at
   * fault.
   */
  private static LocalCluster createCluster(Path path, ClusterSpec spec) {
    LocalCluster cluster = new LocalCluster(ClusterDirectory.create(path, spec), Lifetime.DETACHED);
    try {
      cluster.start();
      return cluster;
    } catch (ClusterException e) {
      cluster.kill();
      if (!cluster.hasAddedNodes()) {
        cluster.getDirectory().deleteAllButLogs();
      }
      throw e;
    }
  }

  private void printProgress(String message) {
    command.commandLine().getErr().println(message);
  }

  private static String formatTable(ClusterStatus status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NAME", "PID", "STATE", "ADDRESS", "MYSQL", "HTTP"));
    for (ClusterStatus.CoordinatorStatus member : status.coordinators()) {
      rows.add(
          List.of(
              member.name(),
              Objects.toString(member.pid(), "-"),
              member.role(),
              member.rpc(),
              member.mysql(),
              member.http()));
    }
    for (ClusterStatus.NodeStatus member : status.nodes()) {
      rows.add(
          List.of(
              member.name(),
              Objects.toString(member.pid(), "-"),
              member.pid() == null ? "stopped" : "running",
              member.address(),
              "",
              ""));
    }
    return TextTable.formatRows(rows);
  }
}
