package io.yardmaster.resultcache.store;

import com.google.common.collect.Multimaps;
import io.yardmaster.resultcache.delta.DeltaSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Charges entries for the reads of changed rows, and drops those that cost more than they save. */
final class MaintenanceAuditor {

  private final DeltaSource deltas;

  MaintenanceAuditor(DeltaSource deltas) {
    this.deltas = deltas;
  }

  /** Returns those of the maintained {@code entries} that stay. */
  List<CacheEntry> auditEntries(List<CacheEntry> entries) {
    Multimaps.index(entries, entry -> entry.getKey().partitionId())
        .asMap()
        .forEach((partitionId, readers) -> chargeReads(readers, deltas.takeReadNanos(partitionId)));
    List<CacheEntry> keptEntries = new ArrayList<>(entries.size());
    for (CacheEntry entry : entries) {
      if (entry.getAccount().auditMaintenance()) {
        keptEntries.add(entry);
      } else {
        entry.dropStates(MissCause.NOT_WORTH_MAINTENANCE);
      }
    }
    return keptEntries;
  }

  /**
   * One read serves all entries of a partition, so dropping only some would save nothing. Shares in
   * proportion to their credit keep all of them while they pay for it together.
   */
  private static void chargeReads(Collection<CacheEntry> readers, long readNanos) {
    if (readNanos == 0) {
      return;
    }
    double totalWeight = readers.stream().mapToDouble(MaintenanceAuditor::getWeight).sum();
    for (CacheEntry entry : readers) {
      entry
          .getAccount()
          .recordMaintenance((long) (readNanos * Math.min(1, getWeight(entry) / totalWeight)));
    }
  }

  private static double getWeight(CacheEntry entry) {
    return Math.max(1, entry.getAccount().getMaintenanceCredit());
  }
}
