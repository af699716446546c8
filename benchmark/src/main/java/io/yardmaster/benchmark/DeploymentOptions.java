package io.yardmaster.benchmark;

import io.yardmaster.benchmark.ClusterRequirements.MemberDefaults;
import io.yardmaster.cli.MemberOptions;
import io.yardmaster.cli.cluster.ClusterDirectory;
import io.yardmaster.cli.cluster.ClusterSpec;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.MemberGroup;
import io.yardmaster.cli.cluster.PortPlan;
import io.yardmaster.cli.cluster.PortReservation;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.fault.FaultyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  @Option(
      names = "--build",
      paramLabel = "DIR",
      description =
          "Starts the cluster with the launcher and the jars of another built checkout or unpacked release.")
  Optional<Path> build = Optional.empty();

  @Option(
      names = "--coordinator-cores",
      paramLabel = "N",
      description =
          "Pins each coordinator to N cores of its own, and the nodes and the driver to the others. Needs taskset.")
  Optional<Integer> coordinatorCoreCount = Optional.empty();

  @Option(
      names = "--low-disk-preload",
      description =
          "Preloads without retaining stale rowsets, and then restarts the nodes with their usual settings.")
  boolean savesDiskSpace;

  @Mixin MemberOptions members = new MemberOptions();

  boolean isRemote() {
    return !mysqlAddresses.isEmpty();
  }

  Deployment openDeployment(WorkloadOptions workload) throws IOException {
    List<Scenario> unsupported =
        workload.scenarios.stream().filter(Scenario::needsOwnCluster).toList();
    WorkloadOptions.require(
        !isRemote() || unsupported.isEmpty(),
        "The scenarios " + unsupported + " cannot run against given addresses");
    WorkloadOptions.require(
        !isRemote() || !workload.drawsShape, "--drawn-shape cannot be used with given addresses");
    Scenario scenario = workload.scenarios.getFirst();
    WorkloadOptions.require(
        build.isEmpty() || scenario != Scenario.RANDOM_FAULTS,
        "random-faults needs proxies between the members, so it cannot be used with --build");
    WorkloadOptions.require(
        coordinatorCoreCount.isEmpty()
            || workload.scenarios.stream().noneMatch(Scenario::restartsCoordinators),
        "--coordinator-cores cannot be used with a scenario that restarts coordinators");
    return openDeployment(
        new ClusterRequirements(
            new MemberDefaults(workload.getCoordinatorSettings(), List.of()),
            new MemberDefaults(scenario.getNodeSettings(), List.of()),
            workload.getNodeCount(),
            /* zoneCount= */ 0,
            scenario == Scenario.RANDOM_FAULTS,
            0));
  }

  Deployment openDeployment(ClusterRequirements requirements) throws IOException {
    WorkloadOptions.require(
        mysqlAddresses.size() == httpAddresses.size(),
        "--mysql and --http must list the same coordinators");
    if (!isRemote()) {
      return startCluster(requirements);
    }
    WorkloadOptions.require(
        build.isEmpty() && coordinatorCoreCount.isEmpty() && !savesDiskSpace,
        "--build, --coordinator-cores and --low-disk-preload cannot be used with given addresses");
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

  private Deployment startCluster(ClusterRequirements requirements) {
    int portCount = PortPlan.countPorts(requirements.nodeCount());
    int proxyOffset = requirements.hasFaultyNetwork() ? portCount : 0;
    PortReservation reservation =
        PortReservation.reservePorts(
            members.findPortPlan().isPresent()
                ? 0
                : portCount + proxyOffset + requirements.extraPortCount());
    PortPlan ports =
        members
            .findPortPlan()
            .orElse(PortPlan.fromBasePort(reservation.getBasePort()))
            .withProxyOffset(proxyOffset);
    ClusterSpec requestedSpec = members.createSpec(requirements.nodeCount(), Map.of(), ports);
    MemberGroup nodes = requirements.nodes().overrideWith(requestedSpec.nodes());
    Optional<PreloadRetention> retention =
        savesDiskSpace ? Optional.of(new PreloadRetention(nodes)) : Optional.empty();
    ClusterSpec spec =
        new ClusterSpec(
            limitProcessors(requirements.coordinators().overrideWith(requestedSpec.coordinators())),
            requestedSpec.observerCount(),
            retention.map(PreloadRetention::createPreloadGroup).orElse(nodes),
            ports,
            Math.max(requirements.zoneCount(), requestedSpec.zoneCount()));
    Optional<CpuAffinity> affinity =
        coordinatorCoreCount.map(
            coreCount ->
                new CpuAffinity(
                    spec.coordinators().count() + spec.observerCount(),
                    coreCount,
                    Runtime.getRuntime().availableProcessors()));
    Path path =
        directory.orElseGet(() -> Directories.createTemporaryDirectory("yardmaster-benchmark-"));
    Progress.print(
        "Starting %d storage nodes and the coordinators in %s"
            .formatted(requirements.nodeCount(), path));
    LocalCluster cluster =
        new LocalCluster(
            build.isPresent()
                ? new ExternalBuild(build.get()).startCluster(path, spec)
                : ClusterDirectory.create(path, spec),
            LocalCluster.Lifetime.ATTACHED);
    Optional<FaultyNetwork> network =
        proxyOffset == 0 ? Optional.empty() : Optional.of(new FaultyNetwork(cluster));
    cluster.start();
    Deployment.Local deployment = new Deployment.Local(cluster, network, reservation, retention);
    affinity.ifPresent(cores -> cores.pinProcesses(deployment));
    return deployment;
  }

  private MemberGroup limitProcessors(MemberGroup requested) {
    List<String> jvmOptions = new ArrayList<>();
    coordinatorCoreCount.ifPresent(
        coreCount -> jvmOptions.add("-XX:ActiveProcessorCount=" + coreCount));
    jvmOptions.addAll(requested.jvmOptions());
    return new MemberGroup(requested.count(), requested.settings(), jvmOptions);
  }
}
