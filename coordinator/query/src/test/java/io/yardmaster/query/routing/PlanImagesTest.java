package io.yardmaster.query.routing;

import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanImagesTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createDailyTable("events");
  private final Table other = warehouse.createDailyTable("other");
  private final MetadataImage planned = warehouse.getImage();
  private final Catalog catalog = planned.catalog();

  @Test
  void staysValidAfterNewLogsAndChangesOfOtherTables() {
    assertThat(isValidAt(events.withCompanions(List.of(Companion.getDefaultInstance())))).isTrue();
    assertThat(isValidAt(other.withPartitions(PartitionIndex.EMPTY))).isTrue();
  }

  @Test
  void isInvalidAfterAChangeOfItsTable() {
    assertThat(isValidAt(events.withPartitions(PartitionIndex.EMPTY))).isFalse();
    assertThat(
            isValidAt(
                events.withDefinition(events.definition().toBuilder().clearColumns().build())))
        .isFalse();
  }

  @Test
  void isInvalidAfterAChangeOfAnyViewOrAccount() {
    ViewDefinition view = ViewDefinition.newBuilder().setName("v").build();

    assertThat(
            isValidAt(
                catalog.withDatabase(new Database(1, "views").withView(view)), planned.accounts()))
        .isFalse();
    assertThat(isValidAt(catalog, planned.accounts().withAccount(Account.getDefaultInstance())))
        .isFalse();
  }

  private boolean isValidAt(Table changedTable) {
    return isValidAt(catalog.withTable(changedTable), planned.accounts());
  }

  private boolean isValidAt(Catalog laterCatalog, Accounts laterAccounts) {
    MetadataImage later =
        new MetadataImage(
            planned.journalIndex() + 1,
            planned.cluster(),
            planned.nodes(),
            laterCatalog,
            laterAccounts,
            planned.partitions(),
            planned.unfinishedTransactions(),
            planned.idBlocks());
    return PlanImages.isValidAt(sumWeights(scanTable(events), HUB), planned, later);
  }
}
