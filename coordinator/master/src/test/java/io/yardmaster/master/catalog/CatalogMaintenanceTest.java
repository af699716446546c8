package io.yardmaster.master.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.Staging;
import io.yardmaster.metadata.proto.TableDefinition;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class CatalogMaintenanceTest {
  @Test
  void dropsOnlyExpiredTemporaryPartitions() {
    PartitionIndex partitions =
        PartitionIndex.EMPTY
            .plus(createEntry(1, 0))
            .plus(createEntry(2, 999))
            .plus(createEntry(3, 1_001));
    Table table = new Table(9, 8, "daily", TableDefinition.getDefaultInstance(), partitions);

    Command command =
        CatalogMaintenance.planExpiry(table, Instant.ofEpochMilli(1_000), _ -> Duration.ZERO)
            .orElseThrow();

    assertThat(command.getDropTemporaryPartitions().getPartitionIdsList()).containsExactly(2L);
  }

  private static PartitionIndex.Entry createEntry(long id, long expiryMillis) {
    return new PartitionIndex.Entry(
        id,
        PartitionDefinition.newBuilder()
            .setName("p" + id)
            .setStaging(Staging.newBuilder().setArea("area" + id).setExpiryTimeMillis(expiryMillis))
            .build());
  }
}
