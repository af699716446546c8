package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import io.yardmaster.metadata.snapshot.ImageHasher;
import io.yardmaster.metadata.snapshot.SnapshotFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays records that were built from outdated images, as racing clients produce them. */
class RandomJournalTest extends ReplayTestBase {
  private final List<MetadataImage> images = new ArrayList<>();
  private final List<Long> txnIds = new ArrayList<>(List.of(1L));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void reachesSameStateFromSnapshotWithLaterLabelIndex(long seed) throws IOException {
    Random random = new Random(seed);
    List<Outcome> outcomes = new ArrayList<>();
    int setUpEntryCount = entries.size();
    for (int step = 0; step < 2_000; step++) {
      images.add(image);
      outcomes.add(applyRandomRecord(random));
    }
    assertThat(outcomes).extracting(Outcome::getErrorCode).doesNotContain("INTERNAL_ERROR");
    assertThat(outcomes)
        .filteredOn(outcome -> outcome.getTransaction().getState() == TransactionState.COMMITTED)
        .hasSizeGreaterThan(20);
    assertThat(image.partitions().values())
        .allMatch(partition -> image.catalog().tables().containsKey(partition.tableId()));

    Path snapshotDirectory = Files.createDirectory(directory.resolve("snapshot"));
    SnapshotFiles.writeSnapshot(snapshotDirectory, images.get(500), store);
    try (RocksDbStore restoredStore = new RocksDbStore(directory.resolve("restored"))) {
      MetadataImage restored = SnapshotFiles.readSnapshot(snapshotDirectory, restoredStore);
      assertThat(restored).isEqualTo(images.get(500));
      for (int index = (int) restored.journalIndex(); index < entries.size(); index++) {
        AppliedEntry applied =
            JournalReplay.applyEntry(restored, restoredStore, index + 1, 1, entries.get(index));
        assertThat(applied.outcomes().getFirst()).isEqualTo(outcomes.get(index - setUpEntryCount));
        restored = applied.image();
      }
      assertThat(restored).isEqualTo(image);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void hashesEachImageAsANewHasherDoesAfterASnapshot(long seed) {
    apply(JournalRecord.newBuilder().setRaiseFeatureLevel(FeatureLevel.HIGHEST));
    Random random = new Random(seed);
    ImageHasher hasher = new ImageHasher();
    for (int step = 0; step < 500; step++) {
      MetadataImage before = image;
      images.add(image);
      var _ = applyRandomRecord(random);

      long hash = hasher.hashImage(image);

      assertThat(hash)
          .isEqualTo(
              new ImageHasher()
                  .hashImage(
                      ImageDecoder.parseImage(
                          MetadataImage.EMPTY, ImageEncoder.serializeImage(image))));
      MetadataImage oldLayouts = image.withPlacementOf(before, image.partitions().keySet());
      assertThat(hasher.hashImage(oldLayouts) == hash).isEqualTo(oldLayouts.equals(image));
    }
  }

  private Outcome applyRandomRecord(Random random) {
    MetadataImage seen = images.get(Math.max(0, images.size() - 1 - random.nextInt(4)));
    if (seen.partitions().isEmpty()) {
      return createTable("t" + random.nextInt(4));
    }
    Partition partition = choose(random, seen.partitions().values());
    String name = partition.definition().getName();
    Command.Builder command = Command.newBuilder();
    JournalRecord.Builder record = JournalRecord.newBuilder();
    long txnId =
        choose(
            random,
            seen.unfinishedTransactions().isEmpty()
                ? txnIds
                : seen.unfinishedTransactions().keySet());
    return switch (random.nextInt(18)) {
      case 0, 1 -> createTable("t" + random.nextInt(4));
      case 2 ->
          execute(
              command.setDropTable(
                  Command.DropTable.newBuilder()
                      .setTableId(partition.tableId())
                      .setForce(random.nextBoolean())));
      case 3 ->
          execute(
              command.setDropPartitions(
                  Command.DropPartitions.newBuilder()
                      .setTableId(partition.tableId())
                      .addNames(name)
                      .setForce(random.nextBoolean())));
      case 4 ->
          execute(
              command.setTruncate(
                  Command.Truncate.newBuilder()
                      .setTableId(partition.tableId())
                      .addPartitionNames(name)),
              1);
      case 5 ->
          execute(
              command.setRecover(
                  Command.Recover.newBuilder()
                      .setKind(RecycledObject.Kind.PARTITION)
                      .setParentId(partition.tableId())
                      .setName(name)));
      case 6 ->
          execute(
              command.setRecover(
                  Command.Recover.newBuilder()
                      .setKind(RecycledObject.Kind.TABLE)
                      .setParentId(databaseId)
                      .setName(seen.getTableOf(partition).name())));
      case 7, 8 ->
          apply(
              record.setPurge(
                  seen.catalog().recycleBin().values().stream()
                      .findFirst()
                      .orElse(RecycledObject.getDefaultInstance())));
      case 9 -> apply(record.setAbort(Abort.newBuilder().setTxnId(txnId)));
      case 10 ->
          apply(record.setCommitPrecommitted(CommitPrecommitted.newBuilder().setTxnId(txnId)));
      case 11, 12 -> markVisible(txnId, seen.journalIndex());
      default -> {
        Commit.Builder commit =
            newCommit(partition, "label" + random.nextInt(300), 1, 2)
                .setPrecommitTimeoutMillis(random.nextInt(2));
        txnIds.add(commit.getTxnId());
        yield apply(record.setCommit(commit));
      }
    };
  }

  private static <T> T choose(Random random, Collection<T> items) {
    return Iterables.get(items, random.nextInt(items.size()));
  }
}
