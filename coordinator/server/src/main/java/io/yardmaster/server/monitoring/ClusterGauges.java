package io.yardmaster.server.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.cluster.proto.RepairStatus;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.DoubleSummaryStatistics;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The state of the whole cluster, as this coordinator last heard it from the master. */
record ClusterGauges(ClusterContext cluster) {
  void registerGauges() {
    addGauge(
        "status.current",
        "1 if this coordinator has a recent status from the master; otherwise the gauges that need it are NaN",
        () -> cluster.health().isStatusCurrent() ? 1 : 0);
    addGauge("epoch", "Epoch of the current master", () -> getImage().epoch());
    addGauge("nodes", "Registered storage nodes", () -> getImage().nodes().size());
    addStatusGauge(
        "nodes.alive", "Storage nodes that answer heartbeats", () -> streamLiveNodes().count());
    addStatusGauge(
        "zones.lost",
        "Zones in which most storage nodes are dead",
        () -> getRepair().getLostZoneCount());
    addStatusGauge(
        "highest.rowsets",
        "Highest rowset_count of any replica",
        () -> streamLiveNodes().mapToInt(NodeStatus::getHighestRowsetCount).max().orElse(0));
    addStatusGauge(
        "highest.disk.usage.ratio",
        "Used share of the fullest storage node's disk",
        () ->
            streamLiveNodes()
                .filter(node -> node.getDiskTotalBytes() > 0)
                .mapToDouble(
                    node -> 1 - (double) node.getDiskAvailableBytes() / node.getDiskTotalBytes())
                .max()
                .orElse(0));
    addStatusGauge(
        "highest.node.load",
        "Load of the busiest storage node; 1 saturates its compaction or one core",
        () -> summarizeNodeLoads().getCount() == 0 ? 0 : summarizeNodeLoads().getMax());
    addStatusGauge(
        "mean.node.load",
        "Mean load of the live storage nodes",
        () -> summarizeNodeLoads().getAverage());
    addStatusGauge(
        "owned.cores",
        "Measured work of the tables and cached queries that this coordinator owns",
        () -> cluster.health().getStatus().getOwnedCores());
    addStatusGauge(
        "lowest.owner.weight",
        "Part of an equal share of the owners' work that the slowest coordinator gets",
        () ->
            cluster.health().getStatus().getOwnerWeightsMap().values().stream()
                .filter(weight -> weight > 0) // That of a master without tables is 0.
                .reduce(1.0, Math::min));
    addStatusGauge(
        "owner.assignments",
        "Tables and groups of queries whose owners the master has assigned",
        () -> cluster.health().getStatus().getOwnerPlan().getAssignmentsCount());
    addStatusGauge(
        "oldest.unpublished.seconds",
        "Age of the oldest committed transaction that is not visible",
        this::computeOldestUnpublishedSeconds);
    addGauge(
        "journaled.precommit.bytes",
        "Rows of pre-committed loads that the journal holds",
        () -> getImage().cluster().getJournaledPrecommitBytes());
    addStatusGauge(
        "repair.pending.tablets",
        "Tablets that wait for a check or are being repaired",
        () -> getRepair().getPendingTabletCount());
    addStatusGauge(
        "repair.running.clones", "Clones in progress", () -> getRepair().getRunningCloneCount());
    addStatusGauge(
        "alerts", "Conditions that need an operator", () -> getRepair().getAlertsCount());
  }

  private double computeOldestUnpublishedSeconds() {
    long nowMillis = System.currentTimeMillis();
    return getImage().unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(status -> status.getState() == TransactionState.COMMITTED)
        .mapToDouble(status -> (nowMillis - status.getTimeMillis()) / 1000.0)
        .reduce(0, Math::max);
  }

  private DoubleSummaryStatistics summarizeNodeLoads() {
    return cluster.health().getStatus().getHeat().getNodeLoadsList().stream()
        .mapToDouble(Float::doubleValue)
        .summaryStatistics();
  }

  private MetadataImage getImage() {
    return cluster.metadata().getImage();
  }

  private RepairStatus getRepair() {
    return cluster.health().getStatus().getRepair();
  }

  private Stream<NodeStatus> streamLiveNodes() {
    return cluster.health().getStatus().getNodesList().stream().filter(NodeStatus::getAlive);
  }

  /** Adds a gauge that is NaN without the master, so that unknown never reads as healthy. */
  private void addStatusGauge(String name, String description, Supplier<Number> value) {
    addGauge(
        name,
        description,
        () -> cluster.health().isStatusCurrent() ? value.get().doubleValue() : Double.NaN);
  }

  private void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder("yardmaster.cluster." + name, value)
        .description(description)
        .register(cluster.meterRegistry());
  }
}
