package io.yardmaster.benchmark;

import io.yardmaster.cli.MemberOptions;
import io.yardmaster.cli.cluster.ClusterDirectory;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.PortPlan;
import io.yardmaster.cli.cluster.PortReservation;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.fault.FaultyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cluster to measure: one that the driver starts, or one at given addresses. */
final class DeploymentOptions {
  @Option(
      names = "--mysql",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The coordinators of a running cluster, instead of a new one.")
  List<String> mysqlAddresses = List.of();

  @Option(
      names = "--http",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Their HTTP addresses, in the same order.")
  List<String> httpAddresses = List.of();

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description =
          "The account on a running cluster (default: root). MYSQL_PWD holds its password.")
  String user = "root";

  @Option(
      names = "--storage-token-file",
      paramLabel = "FILE",
      description = "The token of a running cluster's nodes, to read their counters.")
  Optional<Path> storageTokenFile = Optional.empty();

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description =
          "Keeps the new cluster's data and logs here, instead of in a temporary directory.")
  Optional<Path> directory = Optional.empty();

  @Mixin MemberOptions members = new MemberOptions();

  Deployment openDeployment(WorkloadOptions workload) throws IOException {
    WorkloadOptions.require(
        mysqlAddresses.size() == httpAddresses.size(),
        "--mysql and --http must list the same coordinators");
    if (mysqlAddresses.isEmpty()) {
      return startCluster(workload);
    }
    List<Scenario> unsupported =
        workload.scenarios.stream().filter(Scenario::needsOwnCluster).toList();
    WorkloadOptions.require(
        unsupported.isEmpty(),
        "The scenarios " + unsupported + " cannot run against given addresses");
    return connectToCluster();
  }

  private Deployment connectToCluster() throws IOException {
    String password = System.getenv().getOrDefault("MYSQL_PWD", "");
    String token =
        storageTokenFile.isPresent() ? Files.readString(storageTokenFile.get()).strip() : "";
    List<CoordinatorClient> coordinators =
        IntStream.range(0, mysqlAddresses.size())
            .mapToObj(
                index ->
                    new CoordinatorClient(
                        mysqlAddresses.get(index), httpAddresses.get(index), user, password))
            .toList();
    return new Deployment.Remote(
        coordinators,
        coordinators.getFirst().executeSql("SHOW BACKENDS").stream()
            .map(row -> new NodeProbe(row.get("Host") + ":" + row.get("HeartbeatPort"), token))
            .toList());
  }

  private Deployment startCluster(WorkloadOptions workload) {
    Scenario scenario = workload.scenarios.getFirst();
    int portCount = PortPlan.countPorts(workload.getNodeCount());
    int proxyOffset = scenario == Scenario.RANDOM_FAULTS ? portCount : 0;
    PortReservation reservation =
        PortReservation.reservePorts(
            members.findPortPlan().isPresent() ? 0 : portCount + proxyOffset);
    PortPlan ports =
        members
            .findPortPlan()
            .orElse(PortPlan.fromBasePort(reservation.getBasePort()))
            .withProxyOffset(proxyOffset);
    Path path =
        directory.orElseGet(() -> Directories.createTemporaryDirectory("yardmaster-benchmark-"));
    Progress.print(
        "Starting %d storage nodes and the coordinators in %s"
            .formatted(workload.getNodeCount(), path));
    LocalCluster cluster =
        new LocalCluster(
            ClusterDirectory.create(
                path,
                members.createSpec(workload.getNodeCount(), scenario.getNodeSettings(), ports)),
            LocalCluster.Lifetime.ATTACHED);
    Optional<FaultyNetwork> network =
        proxyOffset == 0 ? Optional.empty() : Optional.of(new FaultyNetwork(cluster));
    cluster.start();
    return new Deployment.Local(cluster, network, reservation);
  }
}
