package io.yardmaster.benchmark;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures loads of real size beside dashboards, and checks every answer. */
@Command(
    name = "production",
    sortOptions = false,
    abbreviateSynopsis = true,
    description =
        "Sends loads of real size and dashboard queries, scaled to this machine, and checks every answer. Prints one JSON line.")
final class ProductionCommand implements Callable<Integer> {
  @Mixin ProductionOptions options = new ProductionOptions();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Appends the JSON line, with timelines and latency histograms, to this file.")
  Optional<Path> outputFile = Optional.empty();

  @Mixin DeploymentOptions target = new DeploymentOptions();

  @Override
  public Integer call() throws IOException {
    options.validate();
    WorkloadOptions.require(
        !target.savesDiskSpace, "--low-disk-preload cannot be used with production traffic");
    WorkloadOptions.require(
        target.isRemote() ? options.nodeDelayMillis == 0 : options.driverCount == 1,
        "--node-delay-ms needs a new cluster, and --drivers needs given addresses");
    WorkloadOptions.require(
        options.fault.filter(ProductionFault::needsOwnCluster).isEmpty()
            || (!target.isRemote() && target.coordinatorCoreCount.isEmpty()),
        "--fault=%s cannot be used with given addresses or --coordinator-cores"
            .formatted(options.fault.orElse(null)));
    MachineSize machine =
        MachineSize.measureMachine(
            target.directory.orElse(Path.of(System.getProperty("java.io.tmpdir"))));
    ProductionPresets presets =
        new ProductionPresets(options, target.isRemote() ? Optional.empty() : Optional.of(machine));
    Progress.print("Scenario %s at scale %.2f".formatted(options.scenario, presets.getScale()));
    try (Deployment deployment = target.openDeployment(presets.createRequirements(machine))) {
      Optional<LocalCluster> temporaryCluster =
          deployment instanceof Deployment.Local local && target.directory.isEmpty()
              ? Optional.of(local.cluster())
              : Optional.empty();
      // The data takes many GB, so only the logs outlast a failure or an interruption.
      temporaryCluster.ifPresent(
          cluster -> Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteData(cluster))));
      List<String> failures = runBenchmark(presets, deployment);
      if (!failures.isEmpty()) {
        temporaryCluster.ifPresent(LocalCluster::kill);
        throw new ClusterException("The run failed: " + String.join("; ", failures));
      }
      temporaryCluster.ifPresent(LocalCluster::destroy);
    }
    return CommandLine.ExitCode.OK;
  }

  private List<String> runBenchmark(ProductionPresets presets, Deployment deployment)
      throws IOException {
    try (ProductionBenchmark benchmark = new ProductionBenchmark(options, presets, deployment)) {
      if (options.nodeDelayMillis > 0 && deployment instanceof Deployment.Local local) {
        try (SlowNodes slowNodes = new SlowNodes(local.cluster(), options.delayedNodeCount)) {
          benchmark.prepareTables();
          slowNodes.setDelay(Duration.ofMillis(options.nodeDelayMillis));
          return benchmark.measureTraffic(outputFile);
        }
      }
      benchmark.prepareTables();
      return benchmark.measureTraffic(outputFile);
    }
  }

  private static void deleteData(LocalCluster cluster) {
    if (Files.exists(cluster.getDirectory().path())) {
      cluster.kill();
      cluster.getDirectory().deleteAllButLogs();
    }
  }
}
