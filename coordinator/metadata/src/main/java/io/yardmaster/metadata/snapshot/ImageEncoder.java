package io.yardmaster.metadata.snapshot;

import com.google.common.collect.Streams;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.ImageEntry;
import io.yardmaster.metadata.proto.TableEvents;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns an image into entries, one table at a time so that the copy stays small. */
public final class ImageEncoder {
  private ImageEncoder() {}

  /** Writes an image file: each entry after its length. */
  public static void writeImage(MetadataImage image, OutputStream output) throws IOException {
    writeEntries(encodeImage(image), CodedOutputStream.newInstance(output));
  }

  /** Returns the contents of an image file. */
  public static ByteString serializeImage(MetadataImage image) {
    ByteString.Output output = ByteString.newOutput();
    try {
      writeImage(image, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteString();
  }

  /** Returns a hash of the image file that is the same for equal images in every process. */
  public static long hashImage(MetadataImage image) {
    return hashEntries(encodeImage(image));
  }

  /** Hashes what {@link #hashTable} and {@link #hashPartition} leave out. */
  static long hashWithoutTables(MetadataImage image) {
    Catalog catalog = image.catalog();
    Stream<ImageEntry.Builder> rewrittenTables =
        catalog.rewrites().byTableId().keySet().stream()
            .flatMap(tableId -> Stream.ofNullable(catalog.tables().get(tableId)))
            .map(table -> encodeTable(catalog, table, List.of()));
    return hashEntries(encodeImage(image, rewrittenTables));
  }

  /** Leaves out the table's partitions, and what only the rest of the catalog says about it. */
  static long hashTable(Table table) {
    Catalog catalog = MetadataImage.EMPTY.catalog();
    return hashEntries(Stream.of(encodeTable(catalog, table, List.of()).build()));
  }

  /** Leaves out whether the partition is recycled, which the recycle bin shows too. */
  static long hashPartition(Partition partition) {
    ImageEntry.Builder entry = ImageEntry.newBuilder();
    entry
        .getTableBuilder()
        .setId(partition.tableId())
        .addPartitions(encodePartition(MetadataImage.EMPTY.catalog(), partition));
    return hashEntries(Stream.of(entry.build()));
  }

  private static long hashEntries(Stream<ImageEntry> entries) {
    Hasher hasher = Hashing.sha256().newHasher();
    CodedOutputStream output = CodedOutputStream.newInstance(Funnels.asOutputStream(hasher));
    output.useDeterministicSerialization();
    try {
      writeEntries(entries, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return hasher.hash().asLong();
  }

  private static void writeEntries(Stream<ImageEntry> stream, CodedOutputStream output)
      throws IOException {
    Iterator<ImageEntry> entries = stream.iterator();
    while (entries.hasNext()) {
      output.writeMessageNoTag(entries.next());
    }
    output.flush();
  }

  /** Returns the entries lazily, parents before children. */
  private static Stream<ImageEntry> encodeImage(MetadataImage image) {
    Catalog catalog = image.catalog();
    Map<Long, List<Partition>> partitionsByTable =
        image.partitions().values().stream().collect(Collectors.groupingBy(Partition::tableId));
    return encodeImage(
        image,
        Streams.concat(
            catalog.tables().values().stream()
                .map(
                    table ->
                        encodeTable(
                            catalog, table, partitionsByTable.getOrDefault(table.id(), List.of()))),
            partitionsByTable.getOrDefault(PrecommitRedoLogs.TABLE_ID, List.of()).stream()
                .map(partition -> encodeRedoLog(image, partition))));
  }

  private static Stream<ImageEntry> encodeImage(
      MetadataImage image, Stream<ImageEntry.Builder> tableEntries) {
    Catalog catalog = image.catalog();
    ImageEntry.Header.Builder header =
        ImageEntry.Header.newBuilder()
            .setFormatVersion(image.featureLevel())
            .setJournalIndex(image.journalIndex())
            .setCluster(image.cluster());
    return Streams.concat(
            Stream.of(ImageEntry.newBuilder().setHeader(header)),
            image.nodes().values().stream().map(node -> ImageEntry.newBuilder().setNode(node)),
            Stream.concat(
                    image.accounts().roles().values().stream(),
                    image.accounts().users().values().stream())
                .map(account -> ImageEntry.newBuilder().setAccount(account)),
            catalog.databases().values().stream()
                .map(database -> encodeDatabase(catalog, database)),
            tableEntries,
            catalog.recycleBin().values().stream()
                .map(object -> ImageEntry.newBuilder().setRecycledObject(object)),
            image.unfinishedTransactions().values().stream()
                .map(transaction -> ImageEntry.newBuilder().setTransaction(transaction)),
            image.idBlocks().values().stream()
                .map(block -> ImageEntry.newBuilder().setIdBlock(block)),
            image.jobs().values().stream().map(job -> ImageEntry.newBuilder().setJob(job)))
        .map(ImageEntry.Builder::build);
  }

  private static ImageEntry.Builder encodeDatabase(Catalog catalog, Database database) {
    return ImageEntry.newBuilder()
        .setDatabase(
            ImageEntry.DatabaseEntry.newBuilder()
                .setId(database.id())
                .setName(database.name())
                .addAllViews(database.views().values())
                .addAllLabelReleases(database.labelReleases())
                .setRecycled(catalog.recycleBin().containsKey(database.id())));
  }

  private static ImageEntry.Builder encodeRedoLog(MetadataImage image, Partition partition) {
    return ImageEntry.newBuilder()
        .setPrecommitRedoLog(
            encodeTable(image.catalog(), image.getTableOf(partition), List.of(partition))
                .getTable());
  }

  private static ImageEntry.Builder encodeTable(
      Catalog catalog, Table table, List<Partition> partitions) {
    ImageEntry.TableEntry.Builder entry =
        ImageEntry.TableEntry.newBuilder()
            .setId(table.id())
            .setDatabaseId(table.databaseId())
            .setName(table.name())
            .setDefinition(table.definition())
            .addAllCompanions(table.companions())
            .setRecycled(catalog.recycleBin().containsKey(table.id()));
    catalog.rewrites().find(table.id()).ifPresent(entry::setRewrite);
    if (!table.events().equals(TableEvents.getDefaultInstance())) {
      entry.setEvents(table.events());
    }
    partitions.forEach(partition -> entry.addPartitions(encodePartition(catalog, partition)));
    return ImageEntry.newBuilder().setTable(entry);
  }

  private static ImageEntry.PartitionEntry.Builder encodePartition(
      Catalog catalog, Partition partition) {
    ImageEntry.PartitionEntry.Builder entry =
        ImageEntry.PartitionEntry.newBuilder()
            .setId(partition.id())
            .setDefinition(partition.definition())
            .setCreated(partition.created())
            .setCommittedVersion(partition.committedVersion())
            .setVisibleVersion(partition.visibleVersion())
            .setSumBound(partition.writes().sumBound())
            .setLastDeletionIndex(partition.writes().lastDeletionIndex())
            .setFirstLoadIndex(partition.writes().firstLoadIndex())
            .setLastLoadIndex(partition.writes().lastLoadIndex())
            .addAllCommitLogIds(partition.writes().commitLogIds())
            .addAllRetainedPredicates(partition.writes().retainedPredicates())
            .setRowCount(partition.statistics().loadedRowCount())
            .setMergedRowCount(partition.statistics().mergedRowCount())
            .setSizeBytes(partition.statistics().sizeBytes())
            .setUpdateTimeMillis(partition.statistics().updateTimeMillis())
            .setLayoutIndex(partition.layout().getJournalIndex())
            .setRecycled(catalog.recycleBin().containsKey(partition.id()));
    if (partition.writes().copyState().getSerializedSize() > 0) {
      entry.setCopyState(partition.writes().copyState());
    }
    if (partition.definition().getReplicationFactor() != 0) {
      entry.setReplicationFactor(partition.layout().getReplicationFactor());
    }
    if (partition.hasTabletCounters()) {
      entry.addAllVisibleTabletVersions(partition.visibleCounters().toList());
      if (!partition.committedCounters().equals(partition.visibleCounters())) {
        entry.addAllCommittedTabletVersions(partition.committedCounters().toList());
      }
    }
    for (Tablet tablet : partition.layout().getTablets()) {
      entry.addTabletIds(tablet.id()).addReplicaCounts(tablet.replicas().size());
      for (Replica replica : tablet.replicas()) {
        entry
            .addReplicaIds(replica.id())
            .addNodeIds(replica.nodeId())
            .addReplicaStates(replica.state());
      }
    }
    return entry;
  }
}
