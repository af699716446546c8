package io.yardmaster.server.console;

import com.google.common.collect.Maps;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.cluster.proto.RepairStatus;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.server.load.ConnectorRoutes;
import io.yardmaster.statement.diagnostics.TrafficCounters;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one refresh of the console shows.
 *
 * @param statusTimeMillis when the master last heard from a node; 0 if unknown
 * @param confirmed whether the current master has confirmed the epoch and sent the state of the
 *     nodes
 */
record Overview(
    long timeMillis,
    long statusTimeMillis,
    String ownName,
    JournalStatus journal,
    boolean confirmed,
    long epoch,
    List<CoordinatorRow> coordinators,
    List<NodeRow> nodes,
    List<TableRow> tables,
    Repair repair,
    List<FailedLoad> failedLoads,
    List<RoutineLoadRow> routineLoads) {
  /** {@code activity} is null if the coordinator did not answer. */
  record CoordinatorRow(
      String name,
      String address,
      String httpAddress,
      String role,
      String zone,
      @Nullable Activity activity,
      TrafficCounters.@Nullable Totals traffic) {}

  record NodeRow(
      long id,
      String address,
      String zone,
      boolean alive,
      String error,
      int replicaCount,
      int highestRowsetCount,
      long diskTotalBytes,
      long diskAvailableBytes) {}

  /** The version counts are sums over the table's partitions. */
  record TableRow(
      long id, String name, long visibleVersions, long unpublishedVersions, TableDamage damage) {}

  record Repair(int pendingTablets, int runningClones, long finishedClones, List<String> alerts) {}

  static Overview collect(
      ClusterContext cluster,
      TableSummaries tables,
      boolean hasPassedBarrier,
      Map<String, Activity> activitiesByAddress,
      Map<String, TrafficCounters.Totals> trafficByAddress,
      List<FailedLoad> failedLoads,
      List<RoutineLoadRow> routineLoads) {
    MetadataImage image = cluster.metadata().getImage();
    long statusEpoch = cluster.health().getStatusEpoch();
    ClusterStatus status = cluster.health().getStatus();
    RepairStatus repair = status.getRepair();
    return new Overview(
        System.currentTimeMillis(),
        status.getNodesList().stream()
            .mapToLong(NodeStatus::getLastHeartbeatMillis)
            .max()
            .orElse(0),
        cluster.settings().get(CoordinatorSettings.NAME),
        cluster.health().getJournalStatus(),
        hasPassedBarrier && statusEpoch == image.epoch(),
        image.epoch(),
        status.getCoordinatorsList().stream()
            .map(
                member ->
                    new CoordinatorRow(
                        member.getName(),
                        member.getRpcAddress(),
                        ConnectorRoutes.getReachableAddress(
                                member.getHttpAddress(), member.getRpcAddress())
                            .toString(),
                        getRole(cluster, image, member),
                        member.getZone(),
                        activitiesByAddress.get(member.getRpcAddress()),
                        trafficByAddress.get(member.getRpcAddress())))
            .toList(),
        listNodes(image, status),
        tables.listTables(image, cluster.topology()),
        new Repair(
            repair.getPendingTabletCount(),
            repair.getRunningCloneCount(),
            repair.getFinishedCloneCount(),
            List.copyOf(repair.getAlertsList())),
        failedLoads,
        routineLoads);
  }

  private static String getRole(
      ClusterContext cluster, MetadataImage image, CoordinatorStatus member) {
    if (member.getRpcAddress().equals(image.cluster().getMasterAddress())) {
      return "master";
    }
    return cluster.health().getMembership().observers().contains(member.getRpcAddress())
        ? "observer"
        : "follower";
  }

  private static List<NodeRow> listNodes(MetadataImage image, ClusterStatus status) {
    Map<Long, NodeStatus> statuses = Maps.uniqueIndex(status.getNodesList(), NodeStatus::getNodeId);
    List<NodeRow> rows = new ArrayList<>();
    image
        .nodes()
        .forEach(
            (nodeId, node) -> {
              NodeStatus health = statuses.getOrDefault(nodeId, NodeStatus.getDefaultInstance());
              rows.add(
                  new NodeRow(
                      nodeId,
                      node.getAddress(),
                      node.getZone(),
                      health.getAlive(),
                      health.getError(),
                      health.getReplicaCount(),
                      health.getHighestRowsetCount(),
                      health.getDiskTotalBytes(),
                      health.getDiskAvailableBytes()));
            });
    return rows;
  }
}
