package io.yardmaster.ingest;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.MasterClient;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.history.LabelRowState;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.Distribution;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Literal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** A catalog, and a journal that decides commits by their labels alone. */
final class FakeMaster implements MasterClient, MetadataView {
  static final long DATABASE_ID = 1;

  final List<Commit> acceptedCommits = new ArrayList<>();
  final List<Abort> aborts = new ArrayList<>();
  final List<Long> pinnedPartitionIds = new ArrayList<>();
  boolean answersCommits = true;
  boolean publishes = true;
  boolean hidesLabels;

  /** Commits into this partition are aborted, although the image still has it. */
  long droppedPartitionId;

  /** The labels whose table name has changed since their loads resolved it. */
  final Set<String> labelsWithChangedName = new HashSet<>();

  final List<Commit> refusedCommits = new ArrayList<>();

  private final VirtualLoop loop;
  private final List<FakeNode> nodes;
  private final FakeCompactionMonitor throttle;
  private final Map<String, LabelStatus> labels = new HashMap<>();
  private PSortedMap<Long, StorageNode> storageNodes = TreePMap.empty();
  private PSortedMap<Long, Partition> partitions = TreePMap.empty();
  private Catalog catalog = MetadataImage.EMPTY.catalog();
  private long nextId = 1;

  FakeMaster(VirtualLoop loop, List<FakeNode> nodes) {
    this.loop = loop;
    this.nodes = nodes;
    throttle = new FakeCompactionMonitor(loop, nodes);
    for (long id = 0; id < nodes.size(); id++) {
      storageNodes =
          storageNodes.plus(
              id, StorageNode.newBuilder().setId(id).setAddress("node:" + id).build());
    }
  }

  /** Creates a table {@code (day BIGINT, id BIGINT)} with a partition for each day from 0. */
  Table createTable(int dayCount, int bucketCount, Random random) {
    long tableId = nextId++;
    PartitionIndex index = PartitionIndex.EMPTY;
    List<Long> nodeIds = new ArrayList<>(storageNodes.keySet());
    for (int day = 0; day < dayCount; day++) {
      PartitionDefinition definition =
          PartitionDefinition.newBuilder()
              .setName("p" + day)
              .addListKeys(
                  PartitionKey.newBuilder().addValues(Literal.newBuilder().setIntegerValue(day)))
              .build();
      Collections.shuffle(nodeIds, random);
      Partition partition =
          new Partition(
              nextId++,
              tableId,
              definition,
              createLayout(bucketCount, nodeIds),
              true,
              1,
              1,
              PartitionStatistics.EMPTY);
      partitions = partitions.plus(partition.id(), partition);
      index = index.plus(new PartitionIndex.Entry(partition.id(), definition));
    }
    TableDefinition.Builder definition =
        TableDefinition.newBuilder()
            .setKeyModel(KeyModel.DUPLICATE)
            .setPartitioning(
                Partitioning.newBuilder().setKind(Partitioning.Kind.LIST).addColumnIds(0))
            .setDistribution(Distribution.newBuilder().addColumnIds(1));
    for (String name : List.of("day", "id")) {
      Column.Builder column =
          Column.newBuilder().setColumnId(definition.getColumnsCount()).setType(Types.BIGINT);
      definition.addColumns(ColumnDefinition.newBuilder().setName(name).setColumn(column));
    }
    return new Table(tableId, DATABASE_ID, "t" + tableId, definition.build(), index);
  }

  /** Makes {@code day} the key and indexes {@code id}. The segment is on other nodes than day 0. */
  @CanIgnoreReturnValue
  Partition createIndex(Table table) {
    long companionId = nextId++;
    List<Long> nodeIds = new ArrayList<>(storageNodes.keySet());
    nodeIds.removeAll(partitions.get(table.getPartition("p0").id()).layout().listNodeIds());
    Partition segment =
        new Partition(
            nextId++,
            table.id(),
            PartitionDefinition.newBuilder().setCompanionId(companionId).build(),
            createLayout(1, nodeIds),
            true,
            1,
            1,
            PartitionStatistics.EMPTY);
    partitions = partitions.plus(segment.id(), segment);
    Companion.Builder index = Companion.newBuilder().setId(companionId).setIndexedColumnId(1);
    index.addSegmentsBuilder().setPartitionId(segment.id());
    catalog =
        catalog.withTable(
            table
                .withDefinition(table.definition().toBuilder().setKeyColumnCount(1).build())
                .withCompanions(List.of(index.build())));
    return segment;
  }

  void dropIndex(Table table) {
    partitions = partitions.minusAll(Maps.filterValues(partitions, Companions::isSegment).keySet());
    catalog = catalog.withTable(table);
  }

  /** Gives the partition one tablet, with replicas on the first three of {@code nodeIds}. */
  void placePartition(long partitionId, List<Long> nodeIds) {
    partitions =
        partitions.plus(
            partitionId, partitions.get(partitionId).withLayout(createLayout(1, nodeIds)));
  }

  /** Replaces the replica on {@code nodeId} of a partition's only tablet with a new one. */
  void replaceReplica(long partitionId, long nodeId) {
    Partition partition = partitions.get(partitionId);
    TabletLayout layout = partition.layout();
    Tablet tablet =
        layout
            .getTablet(0)
            .withoutReplica(layout.getReplicaId(layout.findSlot(0, nodeId)))
            .withReplica(new Replica(nextId++, nodeId, ReplicaState.VOTING));
    partitions =
        partitions.plus(partitionId, partition.withLayout(new TabletLayout(1, 3, List.of(tablet))));
  }

  private TabletLayout createLayout(int bucketCount, List<Long> nodeIds) {
    Iterator<Long> nextNodeIds = Iterators.cycle(nodeIds);
    List<Tablet> tablets = new ArrayList<>();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      List<Replica> replicas =
          Stream.generate(() -> new Replica(nextId++, nextNodeIds.next(), ReplicaState.VOTING))
              .limit(3)
              .toList();
      tablets.add(new Tablet(nextId++, replicas));
    }
    return new TabletLayout(1, 3, tablets);
  }

  @Override
  public MetadataImage getImage() {
    MetadataImage empty = MetadataImage.EMPTY;
    return new MetadataImage(
        1,
        empty.cluster(),
        storageNodes,
        catalog,
        empty.accounts(),
        partitions,
        empty.unfinishedTransactions(),
        empty.idBlocks());
  }

  @Override
  public CompletableFuture<Long> allocateTxnId() {
    return CompletableFuture.completedFuture(nextId++);
  }

  @Override
  public CompletableFuture<Outcome> commit(Commit commit, Duration timeout) {
    return answersCommits
        ? loop.supplyLater(2, () -> decideCommit(commit))
        : loop.supplyLater(
            timeout.toMillis(),
            () -> {
              throw new YardmasterException(ErrorCode.OUTCOME_UNKNOWN, "no master");
            });
  }

  private Outcome decideCommit(Commit commit) {
    List<LabelStatus> takenLabels =
        commit.getLabelsList().stream()
            .map(label -> labels.get(label.getLabel()))
            .filter(Objects::nonNull)
            .toList();
    TransactionStatus.Builder status = TransactionStatus.newBuilder().setTxnId(commit.getTxnId());
    boolean isDropped =
        commit.getPartitionsList().stream()
            .anyMatch(write -> write.getPartitionId() == droppedPartitionId);
    commit.getLabelsList().stream()
        .map(LoadLabel::getLabel)
        .filter(label -> takenLabels.isEmpty() && labelsWithChangedName.contains(label))
        .forEach(status::addRefusedLabels);
    boolean isAccepted = !isDropped && takenLabels.isEmpty() && status.getRefusedLabelsCount() == 0;
    nodes.forEach(node -> node.finishTransaction(commit.getTxnId(), isAccepted));
    if (!isAccepted) {
      refusedCommits.add(commit);
      status.setState(TransactionState.ABORTED);
      if (status.getRefusedLabelsCount() > 0) {
        status.setAbortCause(AbortCause.TABLE_NAME_CHANGED);
      } else {
        status.setAbortCause(isDropped ? AbortCause.TARGET_DROPPED : AbortCause.LABEL_TAKEN);
      }
      return Outcome.newBuilder().setTransaction(status).addAllTakenLabels(takenLabels).build();
    }
    acceptedCommits.add(commit);
    status.setState(TransactionState.COMMITTED);
    for (LoadLabel label : commit.getLabelsList()) {
      labels.put(
          label.getLabel(),
          LabelStatus.newBuilder()
              .setLabel(label.getLabel())
              .setAttemptId(label.getAttemptId())
              .setTxnId(commit.getTxnId())
              .setState(status.getState())
              .build());
    }
    for (PartitionWrite write : commit.getPartitionsList()) {
      Partition partition = partitions.get(write.getPartitionId()).withNextVersionCommitted();
      status.addPartitions(write.toBuilder().setVersion(partition.committedVersion()));
      partitions =
          partitions.plus(
              partition.id(),
              publishes
                  ? partition.withNextVersionVisible(PartitionStatistics.ofRowCount(0))
                  : partition);
    }
    return Outcome.newBuilder().setTransaction(status).build();
  }

  @Override
  public CompletableFuture<TransactionStatus> abort(Abort abort, Duration timeout) {
    aborts.add(abort);
    return loop.supplyLater(
        2,
        () -> {
          nodes.forEach(node -> node.finishTransaction(abort.getTxnId(), /* committed= */ false));
          return TransactionStatus.newBuilder().setState(TransactionState.ABORTED).build();
        });
  }

  @Override
  public CompletableFuture<Boolean> awaitVisible(long txnId, Duration timeout) {
    return loop.supplyLater(publishes ? 3 : timeout.toMillis(), () -> publishes);
  }

  @Override
  public CompletableFuture<ThrottleStatus> exchangeThrottleStatus(
      ThrottleRequest request, Duration timeout) {
    return CompletableFuture.completedFuture(throttle.exchangeStatus(request));
  }

  @Override
  public CompletableFuture<?> pinReplicas(ReplicaPins pins, Duration timeout) {
    pinnedPartitionIds.addAll(pins.getPartitionIdsList());
    return CompletableFuture.allOf();
  }

  @Override
  public Optional<LabelStatus> findLabel(long databaseId, String label) {
    return Optional.ofNullable(hidesLabels ? null : labels.get(label));
  }

  @Override
  public CompletableFuture<MetadataImage> awaitImage(
      Predicate<MetadataImage> condition, Duration timeout) {
    return condition.test(getImage())
        ? awaitReadBarrier()
        : CompletableFuture.failedFuture(
            new YardmasterException(ErrorCode.TIMEOUT, "no such image"));
  }

  @Override
  public CompletableFuture<MetadataImage> awaitCatchUp() {
    return CompletableFuture.completedFuture(getImage());
  }

  @Override
  public CompletableFuture<Outcome> execute(Command command) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<TransactionStatus> commitPrecommitted(long txnId, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> executeAdminRequest(AdminRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Stream<LabelStatus> streamLabels(long databaseId, String prefix) {
    throw new UnsupportedOperationException();
  }

  @Override
  public TransactionStatus getTransaction(long txnId) {
    return TransactionStatus.newBuilder().setTxnId(txnId).build();
  }

  @Override
  public LabelRowState getLabelRowState(TransactionStatus load, Table table) {
    return LabelRowState.PRESENT;
  }
}
