package io.yardmaster.simulator.check;

import static java.util.Objects.requireNonNull;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.ResolvedName;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;

/**
 * Checks the preconditions and job updates of each commit, without replay's own code (S4, S14,
 * S15).
 */
record PreconditionChecker(Scheduler scheduler) {
  void checkFeatureLevel(MetadataImage before, Commit commit) {
    scheduler.checkRule(
        before.featureLevel() >= 4
            || (commit.getOtherTableIdsCount() == 0
                && commit.getResolvedNamesCount() == 0
                && commit.getPredecessorTxnId() == 0
                && commit.getMaintainedCompanionIdsCount() == 0
                && commit.getJobUpdatesCount() == 0),
        Rule.S14,
        "%s was journaled at feature level %d",
        commit,
        before.featureLevel());
  }

  /** Call it for a record that has refused a commit, or repeated an earlier outcome. */
  void checkNoEffect(MetadataImage before, MetadataImage after, Commit commit) {
    scheduler.checkRule(
        before.jobs().equals(after.jobs()),
        Rule.S15,
        "txnId=%d changed a job without committing",
        commit.getTxnId());
  }

  void checkAcceptedCommit(
      MetadataImage before, MetadataImage after, Commit commit, TransactionState predecessorState) {
    long txnId = commit.getTxnId();
    if (commit.getOtherTableIdsCount() > 0) {
      scheduler.incrementCounter("transaction of several tables");
    }
    if (commit.getPredecessorTxnId() != 0) {
      scheduler.incrementCounter("transaction with a predecessor");
      scheduler.checkRule(
          predecessorState == TransactionState.COMMITTED,
          Rule.S4,
          "txnId=%d committed while its predecessor had state=%s",
          txnId,
          predecessorState);
    }
    for (ResolvedName name : commit.getResolvedNamesList()) {
      scheduler.checkRule(
          before.catalog().findTable(name.getDatabaseName(), name.getTableName()).stream()
              .allMatch(table -> table.id() == name.getTableId()),
          Rule.S4,
          "txnId=%d committed after another table took the name %s",
          txnId,
          name.getTableName());
    }
    for (JobUpdate update : commit.getJobUpdatesList()) {
      Job job = requireNonNull(before.jobs().get(update.getJobId()));
      scheduler.checkRule(
          job.getState() == Job.State.RUNNING && job.getStep() == update.getExpectedStep(),
          Rule.S15,
          "txnId=%d expected step=%d, and committed with state=%s and step=%d",
          txnId,
          update.getExpectedStep(),
          job.getState(),
          job.getStep());
      Job updated = requireNonNull(after.jobs().get(job.getId()));
      for (JobUpdate.OffsetUpdate offset : update.getOffsetsList()) {
        scheduler.checkRule(
            job.getSourceOffsetsOrDefault(offset.getSource(), -1) == offset.getExpectedOffset()
                && updated.getSourceOffsetsOrDefault(offset.getSource(), -1) == offset.getOffset(),
            Rule.S15,
            "txnId=%d with %s changed offsets=%s to %s",
            txnId,
            offset,
            job.getSourceOffsetsMap(),
            updated.getSourceOffsetsMap());
      }
    }
  }
}
