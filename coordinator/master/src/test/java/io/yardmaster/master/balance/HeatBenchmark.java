package io.yardmaster.master.balance;

import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.master.balance.HeatModel.LoadRate;
import io.yardmaster.master.heat.RowSizes;
import io.yardmaster.master.repair.Move;
import io.yardmaster.master.scale.SyntheticJournal;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.MemoryStore;
import java.util.Comparator;
import java.util.List;

/**
 * Prints how 1,000 nodes converge under Zipf traffic of 1 GB/s, and what planning costs.
 *
 * <p>Arguments: the number of tables with traffic, the partitions of each table, and the factor of
 * the version rates.
 */
final class HeatBenchmark {
  private static final int NODE_COUNT = 1_000;
  private static final double BYTES_PER_SECOND = 1e9;
  private static final double LOADS_PER_SECOND = 333;

  /** Grouping keeps the versions of a partition below this rate. */
  private static final double MAX_VERSIONS_PER_SECOND = 12;

  private static final int COLUMN_COUNT = 20;

  private HeatBenchmark() {}

  static void main(String[] arguments) {
    int tableCount = Integer.parseInt(arguments[0]);
    MetadataStateMachine stateMachine = new MetadataStateMachine(new MemoryStore());
    SyntheticJournal journal = new SyntheticJournal(stateMachine);
    journal.createNodesAndDatabase(NODE_COUNT);
    journal.setColumnCount(COLUMN_COUNT);
    double totalWeight = 0;
    for (int rank = 1; rank <= tableCount; rank++) {
      int bucketCount = rank <= tableCount / 30 ? 48 : rank <= tableCount / 6 ? 16 : 4;
      journal.createTable(Integer.parseInt(arguments[1]), bucketCount, NODE_COUNT, 8);
      totalWeight += 1.0 / rank;
    }
    HeatModel model = new HeatModel(stateMachine.getImage());
    model.maxMoveCount = 64;
    List<Table> tables =
        model.image.catalog().listTables(model.image.catalog().listDatabases().getFirst()).stream()
            .sorted(Comparator.comparingLong(Table::id))
            .toList();
    for (int rank = 1; rank <= tableCount; rank++) {
      double share = 1.0 / rank / totalWeight;
      double versionRate =
          Math.min(
              MAX_VERSIONS_PER_SECOND, Double.parseDouble(arguments[2]) * share * LOADS_PER_SECOND);
      PartitionIndex.Entry newest = tables.get(rank - 1).partitions().getEntries().getLast();
      model.ratesByPartitionId.put(
          newest.id(),
          new LoadRate(
              versionRate, (long) (share * BYTES_PER_SECOND / versionRate / COLUMN_COUNT / 10)));
    }
    System.out.printf(
        "tablets=%d%n",
        model.image.partitions().values().stream()
            .mapToLong(partition -> partition.layout().getBucketCount())
            .sum());
    printConvergence(model);
  }

  private static void printConvergence(HeatModel model) {
    int moveCount = 0;
    double copiedBytes = 0;
    long planningNanos = 0;
    int previousSecond = 0;
    for (int second = 1; second <= 600; second++) {
      for (Move move : model.runSeconds(1)) {
        moveCount++;
        copiedBytes +=
            RowSizes.estimateReplicaBytes(
                model.image, model.image.getPartition(move.tablet().partitionId()));
      }
      planningNanos += model.planningNanos;
      if (List.of(3, 5, 10, 20, 30, 60, 120, 300, 600).contains(second)) {
        System.out.printf(
            "second=%d highestLoad=%.2f meanLoad=%.2f moves=%d copiedGb=%.1f roundMillis=%.1f%n",
            second,
            model.getHighestLoad(),
            model.getLoads().getMeanLoad(),
            moveCount,
            copiedBytes / 1e9,
            planningNanos / 1e6 / (second - previousSecond));
        planningNanos = 0;
        previousSecond = second;
      }
    }
  }
}
