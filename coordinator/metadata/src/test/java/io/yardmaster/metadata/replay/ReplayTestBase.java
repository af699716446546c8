package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.history.VersionedStore;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.RegisterNode;
import io.yardmaster.metadata.proto.ReplicasCreated;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.Visible;
import io.yardmaster.protocol.Literal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Replays records over a real label index, from a cluster with nodes 1 to 4 and one table. */
abstract class ReplayTestBase {
  @TempDir Path directory;
  RocksDbStore store;
  MetadataImage image = MetadataImage.EMPTY;
  final List<JournalEntry> entries = new ArrayList<>();
  long databaseId;
  long tableId;
  private long nextTxnId;

  @BeforeEach
  void createCluster() throws IOException {
    store = new RocksDbStore(directory.resolve("history"));
    raiseFeatureLevel(getInitialFeatureLevel());
    execute(
        Command.newBuilder()
            .setAddNodes(
                Command.AddNodes.newBuilder()
                    .addAllAddresses(List.of("a:1", "b:1", "c:1", "d:1"))));
    LongStream.rangeClosed(1, 4).forEach(nodeId -> registerNode(nodeId, "store" + nodeId, "first"));
    databaseId =
        execute(
                Command.newBuilder()
                    .setCreateDatabase(Command.CreateDatabase.newBuilder().setName("freight")))
            .getObjectId();
    tableId = createTable("events").getObjectId();
    openIdBlock();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  int getInitialFeatureLevel() {
    return FeatureLevel.HIGHEST;
  }

  Outcome raiseFeatureLevel(int level) {
    return apply(JournalRecord.newBuilder().setRaiseFeatureLevel(level));
  }

  Outcome apply(JournalRecord.Builder record) {
    return applyAll(List.of(record.build())).getFirst();
  }

  List<Outcome> applyAll(List<JournalRecord> records) {
    entries.add(
        JournalEntry.newBuilder()
            .setFormatVersion(FeatureLevel.HIGHEST)
            .addAllRecords(records)
            .build());
    AppliedEntry applied =
        JournalReplay.applyEntry(image, store, entries.size(), 1, entries.getLast());
    image = applied.image();
    return applied.outcomes();
  }

  Outcome execute(Command.Builder command) {
    return execute(command, 0);
  }

  Outcome execute(Command.Builder command, int partitionCount) {
    Placement placement =
        Placement.newBuilder().setReplicationFactor(3).addAllNodeIds(List.of(1L, 2L, 3L)).build();
    // One entry also marks whatever the command creates as created.
    ReplicasCreated.Builder created =
        ReplicasCreated.newBuilder()
            .addAllPartitionIds(
                LongStream.range(image.nextId(), image.nextId() + 20).boxed().toList());
    return applyAll(
            List.of(
                JournalRecord.newBuilder()
                    .setCommand(
                        CommandRecord.newBuilder()
                            .setCommand(command)
                            .addAllPlacements(Collections.nCopies(partitionCount, placement)))
                    .build(),
                JournalRecord.newBuilder().setReplicasCreated(created).build()))
        .getFirst();
  }

  /** Creates a table with the partitions p10 and p20, each with one tablet on nodes 1 to 3. */
  Outcome createTable(String name) {
    TableDefinition.Builder definition =
        TableDefinition.newBuilder()
            .setReplicationFactor(3)
            .setPartitioning(Partitioning.newBuilder().setKind(Partitioning.Kind.RANGE));
    return execute(
        Command.newBuilder()
            .setCreateTable(
                Command.CreateTable.newBuilder()
                    .setDatabase("freight")
                    .setName(name)
                    .setDefinition(definition)
                    .addPartitions(defineLessThan(10))
                    .addPartitions(defineLessThan(20))),
        2);
  }

  void openIdBlock() {
    nextTxnId =
        execute(
                Command.newBuilder()
                    .setOpenIdBlock(
                        Command.OpenIdBlock.newBuilder().setCoordinatorAddress("coordinator:1")))
            .getObjectId();
  }

  Outcome registerNode(long nodeId, String storeId, String incarnationId) {
    return apply(
        JournalRecord.newBuilder()
            .setRegisterNode(
                RegisterNode.newBuilder()
                    .setNodeId(nodeId)
                    .setStoreId(ByteString.copyFromUtf8(storeId))
                    .setIncarnationId(ByteString.copyFromUtf8(incarnationId))));
  }

  /** Returns a commit into p10 that the current replicas on {@code stagedNodeIds} have staged. */
  Commit.Builder newCommit(String label, long... stagedNodeIds) {
    return newCommit(getPartition("p10"), label, stagedNodeIds);
  }

  Commit.Builder newCommit(Partition partition, String label, long... stagedNodeIds) {
    StagedReplicas.Builder staged = StagedReplicas.newBuilder().setReplicaIdLimit(image.nextId());
    for (long nodeId : stagedNodeIds) {
      staged
          .addNodeIds(nodeId)
          .addIncarnationHashes(
              StagedAcknowledgments.hashIncarnation(image.getNode(nodeId).getIncarnationId()));
    }
    return Commit.newBuilder()
        .setTxnId(nextTxnId++)
        .setTableId(partition.tableId())
        .addLabels(LoadLabel.newBuilder().setLabel(label))
        .addPartitions(PartitionWrite.newBuilder().setPartitionId(partition.id()).setRowCount(5))
        .setStaged(staged);
  }

  TransactionStatus commit(Commit.Builder commit) {
    return apply(JournalRecord.newBuilder().setCommit(commit)).getTransaction();
  }

  TransactionStatus abort(long txnId) {
    return apply(JournalRecord.newBuilder().setAbort(Abort.newBuilder().setTxnId(txnId)))
        .getTransaction();
  }

  TransactionStatus commitPrecommitted(long txnId) {
    return apply(
            JournalRecord.newBuilder()
                .setCommitPrecommitted(CommitPrecommitted.newBuilder().setTxnId(txnId)))
        .getTransaction();
  }

  Outcome markVisible(long txnId, long observedJournalIndex) {
    return apply(
        JournalRecord.newBuilder()
            .setVisible(
                Visible.newBuilder()
                    .setTxnId(txnId)
                    .setObservedJournalIndex(observedJournalIndex)));
  }

  void loadVisibly(String label) {
    assertThat(
            markVisible(commit(newCommit(label, 1, 2, 3)).getTxnId(), image.journalIndex())
                .getErrorCode())
        .isEmpty();
  }

  Partition getPartition(String name) {
    return image.getPartition(image.catalog().getTable(tableId).getPartition(name).id());
  }

  TransactionStore getTransactionStore(MetadataImage pinnedImage) {
    return new TransactionStore(new VersionedStore(store, pinnedImage.journalIndex()), pinnedImage);
  }

  static PartitionKey createKey(long value) {
    return PartitionKey.newBuilder().addValues(Literal.newBuilder().setIntegerValue(value)).build();
  }

  static PartitionDefinition.Builder defineLessThan(long upperBound) {
    return PartitionDefinition.newBuilder()
        .setName("p" + upperBound)
        .setUpperBound(createKey(upperBound));
  }
}
