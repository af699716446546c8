package io.yardmaster.cluster.topology;

import java.time.Duration;
import java.util.List;

/**
 * This coordinator's view of the storage nodes. Health and load are hints: no safety rule depends
 * on them. Thread-safe; reading them takes no lock and allocates nothing.
 */
public interface Topology {
  /** Returns whether the node and this coordinator have a zone, and the same one. */
  boolean isInOwnZone(long nodeId);

  /** Returns false if the master has found the node dead; true if it has not, or not yet. */
  boolean isAlive(long nodeId);

  /** Orders the choice among replicas. A node of the worst health may still be the only choice. */
  NodeHealth getHealth(long nodeId);

  /** Makes a live node {@link NodeHealth#PENALIZED} for at least {@code duration}. */
  void penalizeNode(long nodeId, Duration duration);

  /** Returns the load of the nodes, as the scans of this coordinator have found it. */
  ScanMeter getScanMeter();

  /** Returns the addresses of the nodes that answer the master, but not this coordinator. */
  List<String> getUnreachableAddresses();

  /**
   * Returns whether {@link #getUnreachableAddresses} has most live nodes or leaves a tablet without
   * a majority, while neither holds for another coordinator.
   */
  boolean isIsolated();
}
