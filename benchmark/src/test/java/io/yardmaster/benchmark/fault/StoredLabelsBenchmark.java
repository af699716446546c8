package io.yardmaster.benchmark.fault;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.consensus.storage.SnapshotDirectory;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.history.VersionedStore;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.snapshot.SnapshotFiles;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Measures failover, restart and memory on real processes, without and with stored labels (G9).
 *
 * <p>The argument is the label count. The labels are written into the snapshots of the stopped
 * coordinators, because loading them would take hours. See journal/metadata-scale.md.
 */
record StoredLabelsBenchmark(LocalCluster cluster, long labelCount) {
  private static final String DATABASE = "freight";
  private static final int ROUND_COUNT = 5;
  private static final int SNAPSHOT_ENTRY_COUNT = 200;
  private static final int LABELS_PER_WRITE = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  static void main(String[] arguments) throws IOException {
    try (TestCluster testCluster =
        TestCluster.builder()
            .setNodeCount(3)
            .useProductionJvmOptions()
            .putCoordinatorSetting("snapshot_entry_count", String.valueOf(SNAPSHOT_ENTRY_COUNT))
            .start()) {
      testCluster.getClient(0).executeSql("CREATE DATABASE " + DATABASE);
      testCluster
          .getClient(0)
          .executeSql(
              "CREATE TABLE %s.scans (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1"
                  .formatted(DATABASE));
      new StoredLabelsBenchmark(testCluster.getCluster(), Long.parseLong(arguments[0])).runPhases();
    }
  }

  private void runPhases() throws IOException {
    long txnId = sendNewLabel(cluster.waitForMaster());
    for (int round = 0; round < ROUND_COUNT; round++) {
      measureRound("no labels", /* verifiesAllAtStart= */ false);
    }
    cluster.stop();
    storeLabels(txnId);
    cluster.start();
    for (Member coordinator : cluster.getCoordinators()) {
      JsonNode reply = sendLoad(coordinator, createLabel(labelCount / 2));
      checkState(reply.path("ExistingJobStatus").asText().equals("FINISHED"), "reply=%s", reply);
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      measureRound("labels verified after the start", /* verifiesAllAtStart= */ false);
      measureRound("labels verified before the start", /* verifiesAllAtStart= */ true);
    }
  }

  private void measureRound(String name, boolean verifiesAllAtStart) throws IOException {
    for (int index = 0; index < SNAPSHOT_ENTRY_COUNT / 4; index++) {
      cluster.getCoordinators().forEach(StoredLabelsBenchmark::sendNewLabel);
    }
    Member master = cluster.waitForMaster();
    Member survivor = cluster.getCoordinators().get(master.index() == 0 ? 1 : 0);

    Stopwatch failover = Stopwatch.createStarted();
    cluster.getProcess(master).kill();
    sendNewLabel(survivor);
    failover.stop();

    if (verifiesAllAtStart) {
      Files.createFile(
          JournalDirectory.inDataDirectory(master.dataDirectory()).failureMarkerFile());
    }
    Stopwatch restart = Stopwatch.createStarted();
    cluster.start();
    sendNewLabel(master);
    restart.stop();

    MetricsPage metrics = MetricsPage.fetch(master.client(), TIMEOUT).orElseThrow();
    System.out.printf(
        "%s: failover %s, restart %s, heap %.0f MB, resident %.0f MB, snapshot %.0f MB%n",
        name,
        failover,
        restart,
        metrics.sumValues("jvm_memory_used_after_last_gc_bytes") / 1e6,
        metrics.sumValues("process_resident_memory_bytes") / 1e6,
        metrics.sumValues("yardmaster_journal_snapshot_bytes") / 1e6);
  }

  /** A label index may be ahead of its image, so that of the newest snapshot suits all of them. */
  private void storeLabels(long txnId) throws IOException {
    try (RocksDbStore store = new RocksDbStore(cluster.getDirectory().path().resolve("labels"))) {
      Map<SnapshotDirectory, MetadataImage> images = new HashMap<>();
      for (Member member : cluster.getCoordinators()) {
        SnapshotDirectory snapshot =
            JournalDirectory.inDataDirectory(member.dataDirectory())
                .findLatestSnapshot()
                .orElseThrow();
        images.put(snapshot, SnapshotFiles.readSnapshot(snapshot.createStateDirectory(), store));
      }
      SnapshotDirectory newest =
          Collections.max(
                  images.entrySet(),
                  Comparator.comparingLong(entry -> entry.getValue().journalIndex()))
              .getKey();
      MetadataImage image = SnapshotFiles.readSnapshot(newest.createStateDirectory(), store);
      putLabels(
          new TransactionStore(new VersionedStore(store, image.journalIndex()), image), txnId);
      for (Map.Entry<SnapshotDirectory, MetadataImage> entry : images.entrySet()) {
        rewriteSnapshot(entry.getKey(), entry.getValue(), store);
      }
    }
  }

  private void putLabels(TransactionStore history, long txnId) {
    TransactionStatus transaction = history.getTransaction(txnId);
    SplittableRandom random = new SplittableRandom(1);
    for (long number = 1; number <= labelCount; number++) {
      LoadLabel label =
          LoadLabel.newBuilder()
              .setLabel(createLabel(number))
              .setAttemptId(random.nextLong())
              .build();
      history.putLabel(label, transaction);
      if (number % LABELS_PER_WRITE == 0 || number == labelCount) {
        history.store().flush(/* writeIndex= */ 1);
      }
    }
  }

  /** The labels are UUIDs, evenly spread but in ascending order, which spares the compactions. */
  private String createLabel(long number) {
    long highBits = Long.divideUnsigned(-1, labelCount) * number;
    return new UUID(highBits, new SplittableRandom(number).nextLong()).toString();
  }

  private static void rewriteSnapshot(
      SnapshotDirectory snapshot, MetadataImage image, RocksDbStore store) throws IOException {
    SnapshotMeta meta = snapshot.verifyFiles();
    var identity = snapshot.readIdentity();
    Path directory = snapshot.directory();
    Directories.deleteTree(directory);
    SnapshotFiles.writeSnapshot(snapshot.createStateDirectory(), image, store);
    LocalSnapshotMetaTable fileTable = new LocalSnapshotMetaTable(new RaftOptions());
    fileTable.setMeta(meta);
    snapshot.sealVerifiedFiles(meta, identity, snapshot, _ -> {}).forEach(fileTable::addFile);
    checkState(
        fileTable.saveToFile(directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE).toString()));
  }

  @CanIgnoreReturnValue
  private static long sendNewLabel(Member coordinator) {
    JsonNode reply = sendLoad(coordinator, UUID.randomUUID().toString());
    checkState(reply.path("Status").asText().equals("Success"), "reply=%s", reply);
    return reply.path("TxnId").asLong();
  }

  private static JsonNode sendLoad(Member coordinator, String label) {
    return coordinator.client().sendStreamLoad(DATABASE, "scans", Map.of("label", label), "1\n");
  }
}
