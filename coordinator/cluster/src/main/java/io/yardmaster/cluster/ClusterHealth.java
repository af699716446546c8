package io.yardmaster.cluster;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Membership;
import java.util.List;

/**
 * The live coordinators, the master's last status and this coordinator's role. A hint: no safety
 * rule depends on it. Decisions about nodes ask {@link ClusterContext#topology}. Thread-safe.
 */
public interface ClusterHealth {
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

  /** Returns this coordinator's own part in the journal, such as leader or follower. */
  JournalStatus getJournalStatus();

  Membership getMembership();

  /** Has the master list {@code message} among its alerts, until the next call or a restart. */
  void raiseAlert(String message);

  /** Like {@link #raiseAlert}, for what jobs have found. An empty message clears it. */
  default void setJobAlert(String message) {}

  /** Tells the master that a peer which was healthy has failed a probe. */
  default void reportFailedProbe(String address) {}
}
