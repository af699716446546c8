package io.yardmaster.master.catalog;

import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.IndexFormat;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Companion;
import java.util.ArrayList;
import java.util.List;

/** Decides when {@link Companions} get a new segment. */
final class SegmentPlanner {
  /** About the bytes of a large tablet of rows. A look-up costs one seek in each segment. */
  private static final long MAX_ROWS_PER_BUCKET = 250_000_000;

  /** A smaller segment is not replaced for its obsolete rows. */
  private static final long MIN_REPLACED_ROW_COUNT = 1_000_000;

  private SegmentPlanner() {}

  /** Returns the internal table of each segment that {@code command} creates. */
  static List<Table> listNewSegmentTables(Command command, MetadataImage image) {
    return switch (command.getKindCase()) {
      case CREATE_TABLE -> {
        Command.CreateTable create = command.getCreateTable();
        yield listNewIndexTables(
            new Table(0, 0, create.getName(), create.getDefinition(), PartitionIndex.EMPTY), image);
      }
      case ALTER_TABLE -> {
        Command.AlterTable alter = command.getAlterTable();
        yield listNewIndexTables(
            image.catalog().getTable(alter.getTableId()).withDefinition(alter.getDefinition()),
            image);
      }
      case ADD_SEGMENT ->
          List.of(
              IndexFormat.createTable(
                  image.catalog().getTable(command.getAddSegment().getTableId())));
      default -> List.of();
    };
  }

  /** Creates the indexes that a recovery has left without storage, and replaces full segments. */
  static List<Command> planCommands(Table table, MetadataImage image) {
    List<Command> commands = new ArrayList<>();
    if (!Companions.listColumnsWithoutIndex(table, image).isEmpty()) {
      Command.AlterTable.Builder alter =
          Command.AlterTable.newBuilder()
              .setTableId(table.id())
              .setExpectedDefinition(table.definition())
              .setDefinition(table.definition());
      commands.add(Command.newBuilder().setAlterTable(alter).build());
    }
    for (Companion companion : table.companions()) {
      if (isFull(companion.getSegmentsList().getLast(), image)) {
        Command.AddSegment.Builder addition =
            Command.AddSegment.newBuilder()
                .setTableId(table.id())
                .setCompanionId(companion.getId());
        commands.add(Command.newBuilder().setAddSegment(addition).build());
      }
    }
    return commands;
  }

  /** A segment is purged only as a whole, once it takes no writes and all its partitions are. */
  private static boolean isFull(Companion.Segment segment, MetadataImage image) {
    Partition partition = image.getPartition(segment.getPartitionId());
    return partition.rowCount() >= MAX_ROWS_PER_BUCKET * partition.layout().getBucketCount()
        || (partition.rowCount() >= MIN_REPLACED_ROW_COUNT
            && segment.getPurgedPartitionCount()
                >= Math.max(1, segment.getBasePartitionIdsCount()));
  }

  private static List<Table> listNewIndexTables(Table table, MetadataImage image) {
    return Companions.listColumnsWithoutIndex(table, image).stream()
        .map(_ -> IndexFormat.createTable(table))
        .toList();
  }
}
