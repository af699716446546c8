package io.yardmaster.master.catalog;

import com.google.common.collect.TreeMultimap;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MapDifferences;
import io.yardmaster.metadata.MetadataImage;
import java.time.Duration;
import java.time.Instant;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The tables that {@link CatalogMaintenance} must examine. One that needed nothing is due again
 * when it or one of its segments changes, or when its next period begins. Used by one thread at a
 * time.
 */
final class MaintenanceSchedule {
  /** The majority's time is an estimate, and so can fall by a little. */
  private static final Duration MAX_CLOCK_JITTER = Duration.ofSeconds(10);

  private final NavigableSet<Long> dueTableIds = new TreeSet<>();
  private final TreeMultimap<Instant, Long> tableIdsByDueTime = TreeMultimap.create();
  private MetadataImage previousImage = MetadataImage.EMPTY;
  private Instant latestTime = Instant.EPOCH;

  /** Makes the tables due that {@code image} or {@code now} may have given work. */
  void advanceTo(MetadataImage image, Instant now) {
    if (image.featureLevel() != previousImage.featureLevel()
        || image.isCutOverFinal() != previousImage.isCutOverFinal()
        || now.isBefore(latestTime.minus(MAX_CLOCK_JITTER))) {
      dueTableIds.addAll(image.catalog().tables().keySet());
      latestTime = now;
    }
    MapDifferences.forEachDifference(
        previousImage.catalog().tables(),
        image.catalog().tables(),
        (tableId, _, _) -> dueTableIds.add(tableId));
    MapDifferences.forEachDifference(
        previousImage.partitions(),
        image.partitions(),
        (_, _, partition) -> {
          if (partition != null && Companions.isSegment(partition)) {
            dueTableIds.add(partition.tableId());
          }
        });
    var elapsed = tableIdsByDueTime.asMap().headMap(now, /* inclusive= */ true);
    elapsed.values().forEach(dueTableIds::addAll);
    elapsed.clear();
    previousImage = image;
    latestTime = now.isAfter(latestTime) ? now : latestTime;
  }

  /** Returns the lowest id of a due table from {@code firstTableId} on. */
  @Nullable Long findDueTableId(long firstTableId) {
    return dueTableIds.ceiling(firstTableId);
  }

  /** Leaves a table alone until it changes, or until {@code dueTime} unless that is null. */
  void postponeTable(long tableId, @Nullable Instant dueTime) {
    dueTableIds.remove(tableId);
    if (dueTime != null) {
      tableIdsByDueTime.put(dueTime, tableId);
    }
  }
}
