package io.yardmaster.benchmark;

import io.yardmaster.cli.Subcommand;
import io.yardmaster.cli.cluster.ClusterException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the main job and checks every answer. */
@Command(
    name = "benchmark",
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = ProductionCommand.class,
    description =
        "Sends labeled loads and dashboard queries, optionally under faults, and checks every answer. Prints one JSON line per run.")
public final class BenchmarkCommand implements Subcommand {
  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Appends each run's JSON line, with a timeline by second, to this file.")
  Optional<Path> outputFile = Optional.empty();

  @Mixin DeploymentOptions target = new DeploymentOptions();

  @Override
  public Integer call() throws IOException {
    workload.validate();
    try (Deployment deployment = target.openDeployment(workload);
        Benchmark benchmark = new Benchmark(workload, deployment, outputFile)) {
      int violationCount = benchmark.runAll();
      if (violationCount > 0) {
        throw new ClusterException("Found %d violations".formatted(violationCount));
      }
      // After a failure the directory stays, for its logs.
      if (deployment instanceof Deployment.Local local && target.directory.isEmpty()) {
        local.cluster().destroy();
      }
    }
    return CommandLine.ExitCode.OK;
  }
}
