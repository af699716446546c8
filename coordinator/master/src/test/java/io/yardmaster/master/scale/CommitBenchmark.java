package io.yardmaster.master.scale;

import com.google.common.collect.Iterables;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.history.RocksDbStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Measures the replay time and the stored bytes of a load of random keys, in both layouts.
 *
 * <p>Argument: a scratch directory. See journal/tablet-counters.md.
 */
final class CommitBenchmark {
  private static final int NODE_COUNT = 300;
  private static final int LOAD_COUNT = 20_000;
  private static final int ROWS_PER_LOAD = 60;

  private CommitBenchmark() {}

  static void main(String[] arguments) throws IOException {
    // The first pair warms up the JVM.
    for (int bucketCount : List.of(48, 4, 48, TabletLayout.MAX_BUCKET_COUNT)) {
      for (boolean hasTabletCounters : List.of(false, true)) {
        try (RocksDbStore store =
            new RocksDbStore(Files.createTempDirectory(Path.of(arguments[0]), "history"))) {
          measureLoads(new MetadataStateMachine(store), bucketCount, hasTabletCounters);
        }
      }
    }
  }

  private static void measureLoads(
      MetadataStateMachine stateMachine, int bucketCount, boolean hasTabletCounters)
      throws IOException {
    SyntheticJournal journal = new SyntheticJournal(stateMachine);
    journal.setTabletCounters(hasTabletCounters);
    journal.createNodesAndDatabase(NODE_COUNT);
    journal.createTable(/* partitionCount= */ 1, bucketCount, NODE_COUNT, /* groupSize= */ 8);
    Partition partition = Iterables.getOnlyElement(stateMachine.getImage().partitions().values());
    SplittableRandom random = new SplittableRandom(1);
    List<List<Integer>> bucketLists =
        Stream.generate(
                () ->
                    hasTabletCounters
                        ? random
                            .ints(ROWS_PER_LOAD, 0, bucketCount)
                            .distinct()
                            .sorted()
                            .boxed()
                            .toList()
                        : List.<Integer>of())
            .limit(LOAD_COUNT)
            .toList();
    Cost cost =
        Cost.measureAction(
            () ->
                bucketLists.forEach(
                    buckets -> journal.applyLoad(partition, "label" + random.nextLong(), buckets)));
    System.out.printf(
        "bucketCount=%d hasTabletCounters=%s: %.0f us of CPU per load, %d bytes in the last transaction's record%n",
        bucketCount,
        hasTabletCounters,
        cost.cpuMillis() * 1_000 / LOAD_COUNT,
        stateMachine
            .getTransactionStore(stateMachine.getImage())
            .getTransaction(LOAD_COUNT)
            .getSerializedSize());
  }
}
