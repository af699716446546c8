package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.master.catalog.DynamicPartitioning;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Table;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;

/** Reports the traces that changes after an outdated manifest have left on the nodes. */
record LaterChangeCheck(
    StorageTier tier, Catalog catalog, ZoneId defaultZone, List<Finding> findings) {
  /** {@code partitions} are by id, and still have the manifest's versions. */
  void checkPartitions(Map<Long, ObservedPartition> partitions) {
    List<ObservedPartition> loaded =
        partitions.values().stream().filter(ObservedPartition::hasLaterVersion).toList();
    loaded.forEach(this::reportLaterLoads);
    findings.addAll(new PrecisionCheck(tier).checkLaterRows(loaded));
    findings.addAll(new AddedColumnCheck(tier).checkPartitions(loaded));
    for (Table table : catalog.tables().values()) {
      if (catalog.findTable(table.id()).isPresent()) {
        DynamicPartitioning.parseStored(table.definition(), defaultZone).stream()
            .flatMap(rule -> rule.listExpiredPartitions(table, Instant.now()).stream())
            .forEach(entry -> checkExpiredPartition(requireNonNull(partitions.get(entry.id()))));
      }
    }
  }

  private void reportLaterLoads(ObservedPartition observed) {
    findings.add(
        Kind.LOST_LABELS.createFinding(
            "%s has later loads, whose labels would load their rows again", observed));
    // The partition was recovered, or was temporary and may have been installed.
    if (catalog.recycleBin().containsKey(observed.partition().id())
        || observed.partition().definition().hasStaging()
        || catalog.findTable(observed.table().id()).isEmpty()) {
      findings.add(
          Kind.RESTORED_PARTITION.createFinding(
              "%s is dropped or temporary in the manifest, and so would be its later loads",
              observed));
    }
  }

  /** The retention may have been extended since, which would explain why the replicas exist. */
  private void checkExpiredPartition(ObservedPartition observed) {
    if (observed.streamUsableReplicas().anyMatch(replica -> replica.info().getRowCount() > 0)) {
      findings.add(
          Kind.EXPIRED_PARTITION.createFinding(
              "%s has rows, and the dynamic_partition.start in its ddl would drop it at once",
              observed));
    }
  }
}
