package io.yardmaster.cli;

import io.yardmaster.cli.cluster.ClusterSpec;
import io.yardmaster.cli.cluster.MemberGroup;
import io.yardmaster.cli.cluster.PortPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that configure the members of a new local cluster. */
public final class MemberOptions {
  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "Voting coordinators (default: ${DEFAULT-VALUE}).")
  int coordinatorCount = 3;

  @Option(
      names = "--observers",
      paramLabel = "N",
      description = "Coordinators that do not vote (default: 0).")
  int observerCount;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Assigns the nodes and the coordinators in turn to N zones (default: none).")
  int zoneCount;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "Uses ports from N upward: 60, and one for each node.")
  Optional<Integer> basePort = Optional.empty();

  @Option(
      names = "--coordinator-setting",
      paramLabel = "NAME=VALUE",
      description = "A setting of every coordinator.")
  Map<String, String> coordinatorSettings = new LinkedHashMap<>();

  @Option(
      names = "--node-setting",
      paramLabel = "NAME=VALUE",
      description = "A setting of every storage node.")
  Map<String, String> nodeSettings = new LinkedHashMap<>();

  @Option(
      names = "--coordinator-jvm-option",
      paramLabel = "OPTION",
      description = "A JVM option of every coordinator.")
  List<String> coordinatorJvmOptions = new ArrayList<>();

  @Option(
      names = "--node-jvm-option",
      paramLabel = "OPTION",
      description = "A JVM option of every storage node.")
  List<String> nodeJvmOptions = new ArrayList<>();

  public Optional<PortPlan> findPortPlan() {
    return basePort.map(PortPlan::fromBasePort);
  }

  /** Returns the specification; {@code --node-setting} overrides {@code defaultNodeSettings}. */
  public ClusterSpec createSpec(
      int nodeCount, Map<String, String> defaultNodeSettings, PortPlan ports) {
    Map<String, String> mergedNodeSettings = new LinkedHashMap<>(defaultNodeSettings);
    mergedNodeSettings.putAll(nodeSettings);
    return new ClusterSpec(
        new MemberGroup(coordinatorCount, coordinatorSettings, coordinatorJvmOptions),
        observerCount,
        new MemberGroup(nodeCount, mergedNodeSettings, nodeJvmOptions),
        ports,
        zoneCount);
  }
}
