package io.yardmaster.simulator.check;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;

/** Checks the factor of each layout, from which the other checks compute majorities (S9). */
record ReplicationFactorChecker(Scheduler scheduler) {
  void checkRecord(MetadataImage before, MetadataImage after, JournalRecord record) {
    Command command = record.getCommand().getCommand();
    for (Partition partition : after.partitions().values()) {
      Partition previous = before.partitions().get(partition.id());
      int target = partition.getTargetReplicationFactor();
      int expected;
      if (previous == null) {
        // A new partition without a factor of its own follows its table.
        expected =
            partition.definition().getReplicationFactor() == 0
                ? after.getTableOf(partition).definition().getReplicationFactor()
                : partition.layout().getReplicationFactor();
      } else {
        scheduler.checkRule(
            target == previous.getTargetReplicationFactor()
                || command.hasSetReplicationFactor()
                || command.hasAlterTable(),
            Rule.S9,
            "%s changed the factor of partitionId=%d",
            record,
            partition.id());
        expected =
            Math.min(
                target,
                Math.max(previous.layout().getReplicationFactor(), countFewestVoters(partition)));
      }
      scheduler.checkRule(
          partition.layout().getReplicationFactor() == expected,
          Rule.S9,
          "partitionId=%d has replicationFactor=%d, expected %d",
          partition.id(),
          partition.layout().getReplicationFactor(),
          expected);
    }
  }

  private static int countFewestVoters(Partition partition) {
    return partition.layout().getTablets().stream()
        .mapToInt(tablet -> tablet.getVoters().size())
        .min()
        .orElseThrow();
  }
}
