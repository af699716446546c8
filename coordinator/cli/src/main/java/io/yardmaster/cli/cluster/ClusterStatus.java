package io.yardmaster.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of {@code cluster status}. A pid is null while the member is not running. */
public record ClusterStatus(List<CoordinatorStatus> coordinators, List<NodeStatus> nodes) {
  /** {@code role} is master, follower, observer or unavailable. */
  public record CoordinatorStatus(
      String name,
      @Nullable Long pid,
      String role,
      String mysql,
      String http,
      String rpc,
      String dataDirectory,
      String logFile) {}

  public record NodeStatus(
      String name, @Nullable Long pid, String address, String dataDirectory, String logFile) {}

  public static ClusterStatus collect(LocalCluster cluster) {
    List<CoordinatorStatus> coordinators = new ArrayList<>();
    cluster
        .fetchHealth()
        .forEach(
            (member, health) ->
                coordinators.add(
                    new CoordinatorStatus(
                        member.name(),
                        findPid(cluster, member),
                        health.role(),
                        member.client().mysqlAddress(),
                        member.client().httpAddress(),
                        member.address(),
                        member.dataDirectory().toString(),
                        member.logFile().toString())));
    List<NodeStatus> nodes =
        cluster.getNodes().stream()
            .map(
                member ->
                    new NodeStatus(
                        member.name(),
                        findPid(cluster, member),
                        member.address(),
                        member.dataDirectory().toString(),
                        member.logFile().toString()))
            .toList();
    return new ClusterStatus(coordinators, nodes);
  }

  private static @Nullable Long findPid(LocalCluster cluster, Member member) {
    return cluster.getProcess(member).findHandle().map(ProcessHandle::pid).orElse(null);
  }
}
