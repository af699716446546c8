package io.yardmaster.statement.write;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.transaction.Chunk;
import io.yardmaster.ingest.transaction.TabletPredicates;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.WriteSummary;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.statement.read.QueryRunner;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementResult;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Stores the predicate of one DELETE within the {@link PredicateBudget}, in any attempt. */
final class PredicateDeletion {
  /** A predicate that takes a smaller fraction of each node's budget is stored without a read. */
  private static final double MAX_UNREAD_FRACTION = 1.0 / 32;

  private final StatementContext context;
  private final QueryRunner queries;
  private final LoadService loads;
  private final PredicateBudget budget;
  private final Map<DeletePredicate, PredicateNarrower> narrowers = new HashMap<>();

  PredicateDeletion(
      StatementContext context, QueryRunner queries, LoadService loads, PredicateBudget budget) {
    this.context = context;
    this.queries = queries;
    this.loads = loads;
    this.budget = budget;
  }

  /**
   * Returns empty, and changes nothing, if the predicate does not fit. The second half of the
   * budget is left to narrowed predicates of tables that have no delete markers.
   */
  Optional<StatementResult> tryDeleteRows(
      Table table,
      List<Partition> partitions,
      DeletePredicate predicate,
      Expr filter,
      List<PartitionVersion> preconditions) {
    Map<Long, TabletPredicates> predicates = new TreeMap<>();
    partitions.forEach(
        partition ->
            predicates.put(partition.id(), TabletPredicates.ofAllBuckets(partition, predicate)));
    Set<PartitionVersion> readVersions = new LinkedHashSet<>(preconditions);
    long halfBytes = budget.getMaxBytes() / 2;
    Map<Long, Long> bytes = PredicateBudget.estimateBytesByNodeId(predicates, context.getImage());
    boolean isSmall =
        bytes.values().stream()
            .allMatch(byteCount -> byteCount <= MAX_UNREAD_FRACTION * budget.getMaxBytes());
    boolean hasMarkers = table.definition().getKeyModel() == KeyModel.UNIQUE;
    boolean isReserved = isSmall && tryReserveBytes(bytes, halfBytes);
    for (boolean rescansAll = false; !isReserved; rescansAll = true) {
      PredicateNarrower narrower =
          narrowers.computeIfAbsent(
              predicate, _ -> new PredicateNarrower(context, queries, predicate));
      Map<Long, TabletPredicates> narrowed =
          narrower.narrowPredicate(partitions, filter, rescansAll);
      partitions.stream()
          .filter(partition -> narrowed.containsKey(partition.id()))
          .map(partition -> PartitionSelector.createVersion(partition, partition.visibleVersion()))
          .forEach(readVersions::add);
      predicates.putAll(narrowed);
      predicates.values().removeIf(TabletPredicates::isEmpty);
      bytes = PredicateBudget.estimateBytesByNodeId(predicates, context.getImage());
      isReserved = tryReserveBytes(bytes, hasMarkers ? halfBytes : budget.getMaxBytes());
      // Changed partitions that are slow to read have kept the whole predicate so far.
      if (!isReserved
          && (hasMarkers
              || rescansAll
              || partitions.stream().noneMatch(narrower::hasOutdatedResult))) {
        return Optional.empty();
      }
    }
    try {
      LoadRequest request =
          SqlLoads.createRequest(table, context).setReadVersions(List.copyOf(readVersions)).build();
      return Optional.of(
          SqlLoads.awaitCommit(
              loads.deleteRows(request, new Chunk.Deletion(predicate, predicates)),
              request.label(),
              0,
              context));
    } finally {
      budget.releaseBytes(bytes);
    }
  }

  YardmasterException createLimitError(Table table) {
    MetadataImage image = context.getCluster().metadata().getImage();
    boolean seesAllTables = context.getIdentity().hasGlobalPrivilege(image, Privilege.ADMIN_PRIV);
    List<String> largest =
        image.partitions().values().stream()
            .filter(partition -> seesAllTables || partition.tableId() == table.id())
            .filter(partition -> getRetainedBytes(partition) > 0)
            .sorted(Comparator.comparingLong(partition -> -getRetainedBytes(partition)))
            .limit(5)
            .map(
                partition ->
                    image.getTableOf(partition).name() + "." + partition.definition().getName())
            .toList();
    return new YardmasterException(
        ErrorCode.LIMIT_EXCEEDED,
        "With this DELETE, the predicates that a storage node retains would exceed max_delete_predicate_bytes_per_node=%d. Remove the rows with INSERT OVERWRITE instead, or overwrite the partitions that retain the most, %s, and purge the recycle bin"
            .formatted(budget.getMaxBytes(), largest));
  }

  private static long getRetainedBytes(Partition partition) {
    return WriteSummary.sumHeapBytes(partition.writes().retainedPredicates());
  }

  private boolean tryReserveBytes(Map<Long, Long> bytesByNodeId, long limitBytes) {
    if (budget.tryReserveBytes(bytesByNodeId, limitBytes)) {
      return true;
    }
    new FoldedPredicates(context).releasePredicates();
    return budget.tryReserveBytes(bytesByNodeId, limitBytes);
  }
}
