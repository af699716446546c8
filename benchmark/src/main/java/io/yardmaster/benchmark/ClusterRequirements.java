package io.yardmaster.benchmark;

import io.yardmaster.cli.cluster.MemberGroup;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The cluster that a workload needs. Settings and JVM options on the command line override these.
 *
 * @param extraPortCount the ports to reserve after those of the members
 */
record ClusterRequirements(
    MemberDefaults coordinators,
    MemberDefaults nodes,
    int nodeCount,
    int zoneCount,
    boolean hasFaultyNetwork,
    int extraPortCount) {
  record MemberDefaults(Map<String, String> settings, List<String> jvmOptions) {
    MemberGroup overrideWith(MemberGroup requested) {
      Map<String, String> mergedSettings = new TreeMap<>(settings);
      mergedSettings.putAll(requested.settings());
      return new MemberGroup(
          requested.count(),
          mergedSettings,
          Stream.concat(jvmOptions.stream(), requested.jvmOptions().stream()).toList());
    }
  }
}
