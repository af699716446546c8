package io.yardmaster.query.lookup;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The memory of the entries that a query reads. */
class IndexPlannerTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table table = createLoadedTable("events");
  private final LogicalPlan scan = scanTable(table, compareColumn(HUB, "equal", 1));
  private final Budget budget =
      new ExecutorFixture(warehouse, Settings.DEFAULTS).admission.getMemory(MemoryShare.QUERIES);

  @Test
  void reservesTheEntriesThatItsPlanKeeps() {
    assertThat(rewriteScan(/* entryCount= */ 100)).isNotSameAs(scan);
    assertThat(budget.getUsedAmount()).isGreaterThan(100 * 3 * Long.BYTES);
  }

  @Test
  void keepsNoMemoryForAFrequentValue() {
    assertThat(rewriteScan(/* entryCount= */ 5_000)).isSameAs(scan);
    assertThat(budget.getUsedAmount()).isZero();
  }

  @Test
  void scansIfTheEntriesDoNotFit() {
    new Reservation(budget).growTo(budget.getFreeAmount());

    assertThat(rewriteScan(/* entryCount= */ 100)).isSameAs(scan);
  }

  private LogicalPlan rewriteScan(int entryCount) {
    // Any partition with rows can stand for the segment, since the entries are stubbed.
    Companion.Builder index = Companion.newBuilder().setId(1).setIndexedColumnId(HUB);
    index
        .addSegmentsBuilder()
        .setPartitionId(getPartitionId(createLoadedTable("segment")))
        .addBasePartitionIds(getPartitionId(table));
    MetadataImage base = warehouse.getImage();
    MetadataImage image =
        new MetadataImage(
            base.journalIndex(),
            base.cluster(),
            base.nodes(),
            base.catalog().withTable(table.withCompanions(List.of(index.build()))),
            base.accounts(),
            base.partitions(),
            base.unfinishedTransactions(),
            base.idBlocks());
    Vector value = Vector.of(Types.BIGINT, getPartitionId(table));
    IndexPlanner.EntryReader reader =
        (request, consumer) -> {
          Vector[] columns =
              Collections.nCopies(request.columns().size(), value).toArray(Vector[]::new);
          return Collections.nCopies(entryCount, Batch.of(1, columns)).stream().allMatch(consumer);
        };
    return new IndexPlanner(
            image,
            new ScanPruner(),
            new LookUpHistory(),
            /* hasResultCache= */ false,
            reader,
            new Reservation(budget))
        .rewritePlan(scan);
  }

  private Table createLoadedTable(String name) {
    Table created = warehouse.createUnpartitionedTable(name, 1);
    warehouse.loadRow(created, 0L, 1L, 1L, 1L);
    return created;
  }

  private static long getPartitionId(Table owner) {
    return owner.partitions().getEntries().getFirst().id();
  }
}
