package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.protocol.KeyModel;
import java.time.Duration;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LargeTableCreationTest extends ScriptedFixture {
  private static final int PARTITION_COUNT = 15;

  @Test
  void createsReplicasInRoundsThatAPausedNodeHardlyDelays() {
    Command.CreateTable.Builder table = Tables.defineTable("large", KeyModel.DUPLICATE, 1_024);
    LongStream.range(2, PARTITION_COUNT)
        .mapToObj(Tables::definePartition)
        .forEach(table::addPartitions);
    voters.getFirst().getProcess().pause();

    var _ =
        getServices()
            .context()
            .master()
            .execute(Command.newBuilder().setCreateTable(table).build());

    SequencedSet<Long> createdCounts = new TreeSet<>();
    for (int step = 0; step < 75; step++) {
      scheduler.runFor(Duration.ofMillis(20));
      // The fixture has one partition of its own.
      createdCounts.add(
          cluster.getCommittedImage().partitions().values().stream()
                  .filter(Partition::created)
                  .count()
              - 1);
    }
    assertThat(createdCounts).containsExactly(0L, 3L, 6L, 9L, 12L, 15L);
  }
}
