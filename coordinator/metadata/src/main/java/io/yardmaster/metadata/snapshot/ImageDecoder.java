package io.yardmaster.metadata.snapshot;

import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.VersionCounters;
import io.yardmaster.metadata.WriteSummary;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.IdBlock;
import io.yardmaster.metadata.proto.ImageEntry;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.proto.ViewDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.pcollections.PSortedMap;

/** Builds an image from the entries of {@link ImageEncoder}, in their order. */
public final class ImageDecoder {
  private long journalIndex;
  private ClusterState cluster;
  private PSortedMap<Long, StorageNode> nodes;
  private Catalog catalog;
  private Accounts accounts;
  private PSortedMap<Long, Partition> partitions;
  private PSortedMap<Long, UnfinishedTransaction> transactions;
  private PSortedMap<String, IdBlock> idBlocks;
  private PSortedMap<Long, Job> jobs;

  /** Starts from the contents of {@code base}. */
  private ImageDecoder(MetadataImage base) {
    journalIndex = base.journalIndex();
    cluster = base.cluster();
    nodes = base.nodes();
    catalog = base.catalog();
    accounts = base.accounts();
    partitions = base.partitions();
    transactions = base.unfinishedTransactions();
    idBlocks = base.idBlocks();
    jobs = base.jobs();
  }

  /** Adds the contents of an image file to {@code base}, or throws {@code CORRUPT_DATA}. */
  public static MetadataImage parseImage(MetadataImage base, ByteString imageFile) {
    try {
      return readImage(base, imageFile.newInput());
    } catch (IOException | UncheckedIOException e) {
      throw new YardmasterException(
          ErrorCode.CORRUPT_DATA, "Cannot parse the image: " + e.getMessage(), e);
    }
  }

  static MetadataImage readImage(MetadataImage base, InputStream imageFile) throws IOException {
    ImageDecoder decoder = new ImageDecoder(base);
    ImageEntry entry;
    while ((entry = ImageEntry.parseDelimitedFrom(imageFile)) != null) {
      decoder.addEntry(entry);
    }
    return decoder.toImage();
  }

  private void addEntry(ImageEntry entry) {
    switch (entry.getKindCase()) {
      case HEADER -> {
        FeatureLevel.checkFormatVersion(entry.getHeader().getFormatVersion());
        journalIndex = entry.getHeader().getJournalIndex();
        cluster = entry.getHeader().getCluster();
      }
      case NODE -> nodes = nodes.plus(entry.getNode().getId(), entry.getNode());
      case ACCOUNT -> accounts = accounts.withAccount(entry.getAccount());
      case DATABASE -> addDatabase(entry.getDatabase());
      case TABLE -> addTable(entry.getTable());
      case PRECOMMIT_REDO_LOG -> addPartitions(entry.getPrecommitRedoLog());
      case RECYCLED_OBJECT -> catalog = catalog.addToRecycleBin(entry.getRecycledObject());
      case TRANSACTION ->
          transactions =
              transactions.plus(
                  entry.getTransaction().getStatus().getTxnId(), entry.getTransaction());
      case ID_BLOCK ->
          idBlocks = idBlocks.plus(entry.getIdBlock().getCoordinatorAddress(), entry.getIdBlock());
      case JOB -> jobs = jobs.plus(entry.getJob().getId(), entry.getJob());
      case KIND_NOT_SET ->
          throw new YardmasterException(ErrorCode.CORRUPT_DATA, "An image entry has no kind");
    }
  }

  private MetadataImage toImage() {
    return new MetadataImage(
        journalIndex, cluster, nodes, catalog, accounts, partitions, transactions, idBlocks, jobs);
  }

  private void addDatabase(ImageEntry.DatabaseEntry entry) {
    Database database =
        new Database(entry.getId(), entry.getName())
            .withLabelReleases(entry.getLabelReleasesList());
    for (ViewDefinition view : entry.getViewsList()) {
      database = database.withView(view);
    }
    catalog = entry.getRecycled() ? catalog.withDatabase(database) : catalog.linkDatabase(database);
  }

  private void addPartitions(ImageEntry.TableEntry entry) {
    for (ImageEntry.PartitionEntry partition : entry.getPartitionsList()) {
      partitions = partitions.plus(partition.getId(), decodePartition(entry, partition));
    }
  }

  private void addTable(ImageEntry.TableEntry entry) {
    addPartitions(entry);
    PartitionIndex index = PartitionIndex.EMPTY;
    Rewrites rewrites =
        entry.hasRewrite()
            ? catalog.rewrites().withRewrite(entry.getId(), entry.getRewrite())
            : catalog.rewrites();
    for (ImageEntry.PartitionEntry partition : entry.getPartitionsList()) {
      rewrites = rewrites.withSuccessor(partition.getId(), partition.getDefinition());
      if (!partition.getRecycled()
          && partition.getDefinition().getCompanionId() == 0
          && partition.getDefinition().getRewriteSourceId() == 0) {
        index = index.plus(new PartitionIndex.Entry(partition.getId(), partition.getDefinition()));
      }
    }
    Table table =
        new Table(
            entry.getId(),
            entry.getDatabaseId(),
            entry.getName(),
            entry.getDefinition(),
            index,
            entry.getEvents(),
            List.copyOf(entry.getCompanionsList()));
    catalog =
        (entry.getRecycled() ? catalog.withTable(table) : catalog.linkTable(table))
            .withRewrites(rewrites);
  }

  private static Partition decodePartition(
      ImageEntry.TableEntry table, ImageEntry.PartitionEntry entry) {
    List<Tablet> tablets = new ArrayList<>();
    int firstReplicaIndex = 0;
    for (int bucket = 0; bucket < entry.getTabletIdsCount(); bucket++) {
      int endSlot = firstReplicaIndex + entry.getReplicaCounts(bucket);
      tablets.add(
          new Tablet(
              entry.getTabletIds(bucket),
              IntStream.range(firstReplicaIndex, endSlot)
                  .mapToObj(
                      slot ->
                          new Replica(
                              entry.getReplicaIds(slot),
                              entry.getNodeIds(slot),
                              entry.getReplicaStates(slot)))
                  .toList()));
      firstReplicaIndex = endSlot;
    }
    List<Long> visibleVersions = entry.getVisibleTabletVersionsList();
    List<Long> committedVersions =
        entry.getCommittedTabletVersionsCount() == 0
            ? visibleVersions
            : entry.getCommittedTabletVersionsList();
    return new Partition(
        entry.getId(),
        table.getId(),
        entry.getDefinition(),
        new TabletLayout(
            entry.getLayoutIndex(),
            entry.getReplicationFactor() == 0
                ? table.getDefinition().getReplicationFactor()
                : entry.getReplicationFactor(),
            tablets),
        entry.getCreated(),
        entry.getCommittedVersion(),
        entry.getVisibleVersion(),
        decodeCounters(entry.getCommittedVersion(), committedVersions),
        decodeCounters(entry.getVisibleVersion(), visibleVersions),
        new PartitionStatistics(
            entry.getRowCount(),
            entry.getMergedRowCount(),
            entry.getSizeBytes(),
            entry.getUpdateTimeMillis()),
        new WriteSummary(
            entry.getSumBound(),
            entry.getLastDeletionIndex(),
            List.copyOf(entry.getRetainedPredicatesList()),
            entry.getFirstLoadIndex(),
            entry.getLastLoadIndex(),
            List.copyOf(entry.getCommitLogIdsList()),
            entry.getCopyState()));
  }

  private static VersionCounters decodeCounters(long logicalVersion, List<Long> tabletVersions) {
    return tabletVersions.isEmpty()
        ? VersionCounters.createShared(logicalVersion)
        : VersionCounters.copyOf(tabletVersions);
  }
}
