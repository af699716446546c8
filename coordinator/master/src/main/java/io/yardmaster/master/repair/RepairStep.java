package io.yardmaster.master.repair;

import io.yardmaster.metadata.Replica;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.TransactionVersions;
import java.util.List;

/** The next thing to do for one tablet. */
sealed interface RepairStep {
  /** Nothing can be improved now. */
  record Finish() implements RepairStep {}

  /** A live node has not answered, or has refused a command. */
  record RetryLater() implements RepairStep {}

  /** Frees the tablet's place on a node, which still holds an earlier replica of it (R1). */
  record DropRetired(long nodeId, ReplicaInfo retiredReplica) implements RepairStep {}

  record Create(Replica replica) implements RepairStep {}

  /** Replaces a rowset of {@code txnId} that is lost, and that an operator has discarded. */
  record StageEmptyRowset(Replica replica, long txnId) implements RepairStep {}

  /** Stages the rowsets of {@code txnIds} again, from their backups. */
  record Restage(Replica replica, List<Long> txnIds) implements RepairStep {}

  record Publish(Replica replica, List<TransactionVersions> transactions) implements RepairStep {}

  record Clone(Replica destination, Replica source, long version) implements RepairStep {}

  record Add(long nodeId) implements RepairStep {}

  /** {@code replacedReplicaId} is 0 if the tablet lacks a voter. */
  record Promote(Replica replica, long replacedReplicaId) implements RepairStep {}

  record Demote(Replica replica) implements RepairStep {}

  record Quarantine(Replica replica, String reason) implements RepairStep {}

  record Remove(Replica replica) implements RepairStep {}
}
