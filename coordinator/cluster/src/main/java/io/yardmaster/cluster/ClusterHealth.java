package io.yardmaster.cluster;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Membership;
import java.util.List;

/** The master's last word on who is alive. A hint: no safety rule depends on it. Thread-safe. */
public interface ClusterHealth {
  /** Returns false if the master has found the node dead; true if it has not, or not yet. */
  boolean isNodeAlive(long nodeId);

  /** Returns this coordinator and the others that serve clients, ordered by RPC address. */
  List<CoordinatorStatus> getLiveCoordinators();

  /** Returns the last status from the master; refreshed four times a second. */
  ClusterStatus getStatus();

  /** Returns the epoch in which {@link #getStatus} was requested, or 0 if it is not current. */
  default long getStatusEpoch() {
    return 0;
  }

  /** Returns false if {@link #getStatus} is too old to show to an operator, or still empty. */
  default boolean isStatusCurrent() {
    return false;
  }

  /** Returns the addresses of the nodes that answer the master, but not this coordinator. */
  default List<String> getUnreachableNodes() {
    return List.of();
  }

  /**
   * Returns whether {@link #getUnreachableNodes} has most live nodes or leaves a tablet without a
   * majority, while neither holds for another coordinator.
   */
  default boolean isIsolatedFromNodes() {
    return false;
  }

  /** Returns this coordinator's own part in the journal, such as leader or follower. */
  JournalStatus getJournalStatus();

  Membership getMembership();

  /** Has the master list {@code message} among its alerts, until the next call or a restart. */
  void raiseAlert(String message);

  /** Like {@link #raiseAlert}, for what jobs have found. An empty message clears it. */
  default void setJobAlert(String message) {}
}
