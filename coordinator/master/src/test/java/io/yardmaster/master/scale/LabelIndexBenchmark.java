package io.yardmaster.master.scale;

import com.google.common.base.CharMatcher;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.master.scale.SyntheticJournal.ClusterSize;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Measures how restart, replay and memory depend on the number of stored labels (G9).
 *
 * <p>With a directory and a label count as arguments, it writes a snapshot. With the directory
 * alone, it measures that snapshot, in a process whose memory the writing has not touched. See
 * journal/metadata-scale.md.
 */
final class LabelIndexBenchmark {
  private static final int LABELS_PER_WRITE = 100;
  private static final int ROUND_COUNT = 5;
  private static final int LOADS_PER_ROUND = 20_000;

  private final MetadataStateMachine stateMachine;
  private final Path snapshot;

  private LabelIndexBenchmark(MetadataStateMachine stateMachine, Path snapshot) {
    this.stateMachine = stateMachine;
    this.snapshot = snapshot;
  }

  static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    try (RocksDbStore store = new RocksDbStore(directory.resolve("history"))) {
      Path snapshot = directory.resolve("snapshot");
      var benchmark = new LabelIndexBenchmark(new MetadataStateMachine(store), snapshot);
      if (arguments.length > 1) {
        benchmark.writeSnapshot(Long.parseLong(arguments[1]));
      } else {
        benchmark.measureRestore(store);
        benchmark.measureReplay();
      }
    }
  }

  /** The labels are UUIDs, evenly spread but in ascending order, which spares the compactions. */
  private void writeSnapshot(long labelCount) throws IOException {
    new SyntheticJournal(stateMachine).createCluster(ClusterSize.CUSTOMER, /* groupSize= */ 1);
    MetadataImage image = stateMachine.getImage();
    long databaseId = image.catalog().listDatabases().getFirst().id();
    TransactionStore transactionStore = stateMachine.getTransactionStore(image);
    SplittableRandom random = new SplittableRandom(1);
    for (long number = 1; number <= labelCount; number++) {
      UUID label = new UUID(Long.divideUnsigned(-1, labelCount) * number, random.nextLong());
      transactionStore.putLabel(
          LoadLabel.newBuilder().setLabel(label.toString()).setAttemptId(random.nextLong()).build(),
          TransactionStatus.newBuilder().setDatabaseId(databaseId).setTxnId(number).build());
      if (number % LABELS_PER_WRITE == 0 || number == labelCount) {
        transactionStore.store().flush(image.journalIndex());
      }
    }
    stateMachine.captureSnapshot().writeTo(Files.createDirectory(snapshot));
  }

  private void measureRestore(RocksDbStore store) throws IOException {
    double residentMegabytes = readResidentMegabytes();
    System.out.printf(
        "restore %s, resident memory %+.0f MB%n",
        Cost.measureAction(() -> store.restoreCheckpoint(snapshot.resolve("history"))),
        readResidentMegabytes() - residentMegabytes);
  }

  private void measureReplay() throws IOException {
    stateMachine.loadSnapshot(snapshot);
    SyntheticJournal journal = new SyntheticJournal(stateMachine);
    List<Partition> partitions = List.copyOf(stateMachine.getImage().partitions().values());
    SplittableRandom random = new SplittableRandom(2);
    for (int round = 0; round < ROUND_COUNT; round++) {
      Cost cost =
          Cost.measureAction(
              () -> {
                for (int index = 0; index < LOADS_PER_ROUND; index++) {
                  journal.applyLoad(
                      partitions.get(random.nextInt(partitions.size())),
                      new UUID(random.nextLong(), random.nextLong()).toString());
                }
              });
      System.out.printf(
          "%.0f us of CPU per load, heap %.1f MB%n",
          cost.cpuMillis() * 1_000 / LOADS_PER_ROUND, Cost.measureHeapMegabytes());
    }
  }

  /** RocksDB allocates outside the heap, where only the operating system sees it. */
  private static double readResidentMegabytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("RssAnon:"))
            .mapToDouble(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)))
            .sum()
        * 1_024
        / 1e6;
  }
}
