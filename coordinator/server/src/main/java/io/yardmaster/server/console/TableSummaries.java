package io.yardmaster.server.console;

import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MapDifferences;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.statement.support.Tables;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The console's row for each table. A refresh reads only the partitions that have changed since the
 * last one, unless a node has died or returned. Thread-safe.
 */
final class TableSummaries {
  private static final class Summary {
    long visibleVersions;
    long unpublishedVersions;
    @Nullable TableDamage damage;
  }

  private final Map<Long, Summary> summariesByTableId = new HashMap<>();

  /** After the console is closed, this image would grow into a second copy of the metadata. */
  private SoftReference<MetadataImage> lastImage = new SoftReference<>(MetadataImage.EMPTY);

  private List<Long> previousDeadNodeIds = List.of();

  synchronized List<Overview.TableRow> listTables(MetadataImage image, Topology topology) {
    applyChanges(image);
    List<Long> deadNodeIds =
        image.nodes().keySet().stream().filter(nodeId -> !topology.isAlive(nodeId)).toList();
    if (!deadNodeIds.equals(previousDeadNodeIds)) {
      summariesByTableId.values().forEach(summary -> summary.damage = null);
      previousDeadNodeIds = deadNodeIds;
    }

    List<Overview.TableRow> rows = new ArrayList<>();
    for (Database database : image.catalog().listDatabases()) {
      for (Table table : image.catalog().listTables(database)) {
        Summary summary = getSummary(table.id());
        if (summary.damage == null) {
          summary.damage =
              TableDamage.measure(
                  Tables.getPartitions(image, table, List.of()),
                  nodeId -> Collections.binarySearch(deadNodeIds, nodeId) < 0);
        }
        rows.add(
            new Overview.TableRow(
                table.id(),
                database.name() + "." + table.name(),
                summary.visibleVersions,
                summary.unpublishedVersions,
                summary.damage));
      }
    }
    return rows;
  }

  @SuppressWarnings("ReferenceEquality") // Loads leave a layout the same object.
  private void applyChanges(MetadataImage image) {
    MetadataImage previousImage = lastImage.get();
    if (previousImage == null) {
      previousImage = MetadataImage.EMPTY;
      summariesByTableId.clear();
    }
    MapDifferences.forEachDifference(
        previousImage.partitions(),
        image.partitions(),
        (_, before, after) -> {
          addVersions(before, /* sign= */ -1);
          addVersions(after, /* sign= */ 1);
          if (before != null && after != null && before.layout() != after.layout()) {
            getSummary(after.tableId()).damage = null;
          }
        });
    MapDifferences.forEachDifference(
        previousImage.catalog().tables(),
        image.catalog().tables(),
        (tableId, _, table) -> {
          getSummary(tableId).damage = null;
          if (table == null) {
            summariesByTableId.remove(tableId);
          }
        });
    lastImage = new SoftReference<>(image);
  }

  private void addVersions(@Nullable Partition partition, int sign) {
    if (partition != null && !Companions.isSegment(partition)) {
      Summary summary = getSummary(partition.tableId());
      summary.visibleVersions += sign * (partition.visibleVersion() - Partition.INITIAL_VERSION);
      summary.unpublishedVersions +=
          sign * (partition.committedVersion() - partition.visibleVersion());
    }
  }

  private Summary getSummary(long tableId) {
    return summariesByTableId.computeIfAbsent(tableId, _ -> new Summary());
  }
}
