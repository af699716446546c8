package io.yardmaster.cli;

import io.yardmaster.cli.cluster.ClusterDirectory;
import io.yardmaster.cli.cluster.ClusterSpec;
import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.MemberGroup;
import io.yardmaster.cli.cluster.PortPlan;
import io.yardmaster.cli.cluster.PortReservation;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs {@link Demo} on a temporary cluster. */
@Command(
    name = "demo",
    description =
        "Starts a temporary cluster, loads and queries it, kills the master, and shows that nothing was lost.")
final class DemoCommand implements Runnable {
  private static final int COORDINATOR_COUNT = 3;
  private static final int NODE_COUNT = 5;

  @CommandLine.Spec CommandLine.Model.CommandSpec command = CommandLine.Model.CommandSpec.create();

  @Option(names = "--keep", description = "Leaves the cluster running.")
  boolean keep;

  @Override
  public void run() {
    PrintWriter output = command.commandLine().getOut();
    try (PortReservation ports = PortReservation.reservePorts(PortPlan.countPorts(NODE_COUNT))) {
      Path directory = Directories.createTemporaryDirectory("yardmaster-demo-");
      ClusterSpec spec =
          new ClusterSpec(
              new MemberGroup(COORDINATOR_COUNT),
              0,
              new MemberGroup(NODE_COUNT),
              PortPlan.fromBasePort(ports.getBasePort()));
      LocalCluster cluster =
          new LocalCluster(
              ClusterDirectory.create(directory, spec),
              keep ? LocalCluster.Lifetime.DETACHED : LocalCluster.Lifetime.ATTACHED);
      command
          .commandLine()
          .getErr()
          .printf(
              "Starting %d coordinators and %d storage nodes in %s%n",
              COORDINATOR_COUNT, NODE_COUNT, directory);
      try {
        cluster.start();
        new Demo(cluster, output).run();
      } catch (RuntimeException e) {
        cluster.kill();
        throw e;
      }
      if (keep) {
        cluster.start();
        output.printf(
            "%nThe cluster is running, with the old master as a member again. Stop it with:%n");
        output.printf("  bin/yardmaster cluster stop --directory %s%n", directory);
      } else {
        cluster.destroy();
        output.printf(
            "%nThe cluster was removed. `bin/yardmaster demo --keep` leaves it running.%n");
      }
    }
  }
}
