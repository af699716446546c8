package io.yardmaster.master.repair;

import static java.util.Objects.requireNonNullElse;

import io.yardmaster.metadata.Catalog;
import io.yardmaster.protocol.ReplicaInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the retired replicas of rewritten tables until a later report. A switch purges its sources
 * without the recycle bin, while queries that began before it may not have opened their scans yet.
 */
final class DropDelays {
  private final Map<Long, Set<Long>> delayedReplicaIdsByNodeId = new HashMap<>();

  /** Returns those of a report's {@code retiredReplicas} that can be dropped now. */
  List<ReplicaInfo> selectDueReplicas(
      long nodeId, List<ReplicaInfo> retiredReplicas, Catalog catalog) {
    Set<Long> earlierIds = requireNonNullElse(delayedReplicaIdsByNodeId.remove(nodeId), Set.of());
    if (catalog.rewrites().successorIds().isEmpty()) {
      return retiredReplicas;
    }
    Map<Long, Boolean> isRewrittenByTableId = new HashMap<>();
    List<ReplicaInfo> dueReplicas = new ArrayList<>();
    for (ReplicaInfo replica : retiredReplicas) {
      if (isRewrittenByTableId.computeIfAbsent(replica.getTableId(), id -> isRewritten(catalog, id))
          && !earlierIds.contains(replica.getReplicaId())) {
        delayedReplicaIdsByNodeId
            .computeIfAbsent(nodeId, _ -> new HashSet<>())
            .add(replica.getReplicaId());
      } else {
        dueReplicas.add(replica);
      }
    }
    return dueReplicas;
  }

  private static boolean isRewritten(Catalog catalog, long tableId) {
    return catalog.findTable(tableId).stream()
        .flatMap(table -> table.partitions().getEntries().stream())
        .anyMatch(entry -> entry.definition().getFormerIdsCount() > 0);
  }
}
