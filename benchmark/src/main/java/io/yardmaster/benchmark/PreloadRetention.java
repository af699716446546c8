package io.yardmaster.benchmark;

import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberGroup;
import io.yardmaster.cli.cluster.MemberProcess;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Lets the nodes delete stale rowsets at once, during the preload only. Compaction rewrites each
 * preloaded row about three times within seconds, so any usual retention triples the disk usage.
 *
 * @param nodes the configuration of the measured runs
 */
record PreloadRetention(MemberGroup nodes) {
  private static final String SETTING_NAME = "stale_rowset_retention";

  MemberGroup createPreloadGroup() {
    Map<String, String> settings = new TreeMap<>(nodes.settings());
    settings.put(SETTING_NAME, "1s");
    return new MemberGroup(nodes.count(), settings, nodes.jvmOptions());
  }

  /** Restarts all nodes with the retention of the measured runs. */
  void restoreRetention(LocalCluster cluster) throws IOException {
    Progress.print("Restarting the nodes with their usual " + SETTING_NAME);
    MemberProcess.terminateAll(cluster.getNodes().stream().map(cluster::getProcess).toList());
    for (Member node : cluster.getNodes()) {
      NodeSettings.replaceSetting(
          node, SETTING_NAME, Optional.ofNullable(nodes.settings().get(SETTING_NAME)));
    }
    cluster.start();
  }
}
