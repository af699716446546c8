package io.yardmaster.benchmark;

import io.yardmaster.cli.cluster.ClusterDirectory;
import io.yardmaster.cli.cluster.ClusterSpec;
import io.yardmaster.cli.cluster.MemberGroup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A built checkout or an unpacked release other than the one that runs the driver. */
record ExternalBuild(Path root) {
  /** Starts a cluster through the build's own launcher, with its configuration and JVM options. */
  ClusterDirectory startCluster(Path directory, ClusterSpec spec) {
    Path library =
        root.resolve(Files.exists(root.resolve("pom.xml")) ? "distribution/target/lib" : "lib");
    WorkloadOptions.require(
        Files.isDirectory(library),
        "Invalid --build=%s: the directory %s is missing".formatted(root, library));
    WorkloadOptions.require(
        !ClusterDirectory.containsCluster(directory),
        "--directory=%s already contains a cluster".formatted(directory));
    ProcessBuilder builder =
        new ProcessBuilder(
            root.resolve("bin/yardmaster").toString(),
            "cluster",
            "start",
            "--directory=" + directory,
            "--base-port=" + spec.ports().httpPort(),
            "--observers=" + spec.observerCount());
    if (spec.zoneCount() > 0) {
      builder.command().add("--zones=" + spec.zoneCount());
    }
    addGroupOptions(builder.command(), "coordinator", spec.coordinators());
    addGroupOptions(builder.command(), "node", spec.nodes());
    builder.environment().put("YARDMASTER_SKIP_BUILD", "1");
    builder.environment().remove("YARDMASTER_JAVA_OPTIONS");
    Commands.runCommand(builder);
    // Members that a fault restarts take their jars from this directory.
    System.setProperty("yardmaster.lib", library.toString());
    return ClusterDirectory.open(directory);
  }

  private static void addGroupOptions(List<String> command, String kind, MemberGroup group) {
    command.add("--%ss=%d".formatted(kind, group.count()));
    group
        .settings()
        .forEach((name, value) -> command.add("--%s-setting=%s=%s".formatted(kind, name, value)));
    group.jvmOptions().forEach(option -> command.add("--%s-jvm-option=%s".formatted(kind, option)));
  }
}
