package io.yardmaster.master.scale;

import static com.google.common.base.Preconditions.checkState;

import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Visible;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Measures the bytes that a load leaves on each coordinator's disk for ever: its label, which is a
 * random UUID, and its share of a transaction that writes a quarter of 16 buckets on average.
 *
 * <p>Arguments: a scratch directory, the label count and the labels in a transaction. See
 * journal/label-index.md.
 */
final class LabelSizeBenchmark {
  private static final int TABLE_COUNT = 3_000;
  private static final int BUCKET_COUNT = 16;
  private static final int LOOKUP_COUNT = 100_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MetadataStateMachine stateMachine;
  private final SyntheticJournal journal;

  private LabelSizeBenchmark(RocksDbStore store) {
    stateMachine = new MetadataStateMachine(store);
    journal = new SyntheticJournal(stateMachine);
    journal.setTabletCounters(true);
    journal.createNodesAndDatabase(/* nodeCount= */ 3);
    for (int index = 0; index < TABLE_COUNT; index++) {
      journal.createTable(1, BUCKET_COUNT, /* nodeCount= */ 3, /* groupSize= */ 4);
    }
  }

  static void main(String[] arguments) throws IOException {
    Path checkpoint = Path.of(arguments[0], "checkpoint");
    int labelCount = Integer.parseInt(arguments[1]);
    try (RocksDbStore store = new RocksDbStore(Path.of(arguments[0], "history"))) {
      LabelSizeBenchmark benchmark = new LabelSizeBenchmark(store);
      Cost replay =
          Cost.measureAction(
              () -> benchmark.applyLoads(labelCount, Integer.parseInt(arguments[2])));
      store.saveCheckpoint(checkpoint);
      store.restoreCheckpoint(checkpoint);
      Cost lookups = Cost.measureAction(() -> benchmark.findLabels(labelCount));
      try (Stream<Path> files = Files.list(checkpoint)) {
        System.out.printf(
            "For each label: %.1f bytes, %.1f µs of replay, and %.1f µs to find it%n",
            files.mapToDouble(file -> file.toFile().length()).sum() / labelCount,
            1e3 * replay.cpuMillis() / labelCount,
            1e3 * lookups.cpuMillis() / LOOKUP_COUNT);
      }
    }
  }

  private void applyLoads(int labelCount, int labelsPerTransaction) {
    List<Partition> partitions = List.copyOf(stateMachine.getImage().partitions().values());
    for (int number = 0; number < labelCount; number += labelsPerTransaction) {
      Partition partition = partitions.get(random.nextInt(partitions.size()));
      List<Integer> buckets =
          random.ints(random.nextInt(1, 9), 0, BUCKET_COUNT).distinct().sorted().boxed().toList();
      Commit.Builder commit =
          journal.createCommit(partition, "", buckets).toBuilder().clearLabels();
      commit.getPartitionsBuilder(0).setRowCount(random.nextInt(10_000));
      for (int index = 0; index < labelsPerTransaction; index++) {
        commit
            .addLabelsBuilder()
            .setLabel(createLabel(number + index))
            .setAttemptId(random.nextLong());
      }
      journal.applyRecord(JournalRecord.newBuilder().setCommit(commit));
      Visible.Builder visible =
          Visible.newBuilder()
              .setTxnId(commit.getTxnId())
              .setObservedJournalIndex(stateMachine.getImage().journalIndex());
      journal.applyRecord(JournalRecord.newBuilder().setVisible(visible));
    }
  }

  private void findLabels(int labelCount) {
    long databaseId = stateMachine.getImage().catalog().listDatabases().getFirst().id();
    TransactionStore store = stateMachine.getTransactionStore(stateMachine.getImage());
    for (int count = 0; count < LOOKUP_COUNT; count++) {
      String label = createLabel(random.nextInt(labelCount));
      checkState(store.findLabel(databaseId, label).isPresent(), "Missing label=%s", label);
    }
  }

  private static String createLabel(int number) {
    SplittableRandom labelRandom = new SplittableRandom(number);
    return new UUID(labelRandom.nextLong(), labelRandom.nextLong()).toString();
  }
}
