package io.yardmaster.statement.write;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.lookup.ReadValidator;
import io.yardmaster.ingest.lookup.RowHashes;
import io.yardmaster.ingest.row.PartitionRouter;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.query.QueryResult;
import io.yardmaster.statement.read.QueryRunner;
import io.yardmaster.statement.session.StatementContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Confirms the rows of an UPDATE or DELETE after concurrent commits. It repeats the statement's
 * query in the changed partitions, and compares an order-independent 64-bit checksum of each one's
 * result rows.
 */
final class RewriteValidator implements ReadValidator {
  private final StatementContext context;
  private final QueryRunner queries;
  private final Table table;
  private final Function<List<String>, QueryPlan> planner;
  private final Map<Long, Long> checksumsByPartitionId = new HashMap<>();

  /**
   * {@code planner} restricts the statement to the named partitions of {@code table}, if there are
   * any.
   */
  RewriteValidator(
      StatementContext context,
      QueryRunner queries,
      Table table,
      Function<List<String>, QueryPlan> planner) {
    this.context = context;
    this.queries = queries;
    this.table = table;
    this.planner = planner;
  }

  /** Adds result rows of the first execution, which start with the key columns. */
  void addRows(Batch rows) {
    addChecksums(checksumsByPartitionId, table, rows);
  }

  @Override
  public boolean advanceReadVersions(Map<Long, Long> versionsByPartitionId) {
    context.discardImage();
    MetadataImage image = context.getImage();
    Table current = image.catalog().findTable(table.id()).orElse(null);
    if (current == null
        || !current.name().equals(table.name())
        || !current.definition().equals(table.definition())) {
      return false;
    }
    QueryPlan plan = planner.apply(List.of());
    Map<Long, Long> currentVersions = new HashMap<>();
    new PartitionSelector(image, current)
        .findReadVersions(plan.root())
        .forEach(read -> currentVersions.put(read.getPartitionId(), read.getVersion()));
    if (!currentVersions.keySet().containsAll(versionsByPartitionId.keySet())) {
      return false;
    }
    Set<Long> changedIds =
        Sets.filter(
            currentVersions.keySet(),
            id -> !Objects.equals(currentVersions.get(id), versionsByPartitionId.get(id)));
    if (changedIds.isEmpty()) {
      return true;
    }
    // With a second scan, a partition's result depends on other rows too, which must be from the
    // same snapshot.
    boolean isValid =
        countScans(plan.root()) > 1
            ? computeChecksums(plan, current).equals(checksumsByPartitionId)
            : computeChecksums(
                    planner.apply(
                        changedIds.stream()
                            .map(id -> image.getPartition(id).definition().getName())
                            .toList()),
                    current)
                .equals(Maps.filterKeys(checksumsByPartitionId, changedIds::contains));
    if (isValid) {
      versionsByPartitionId.putAll(currentVersions);
    }
    return isValid;
  }

  private Map<Long, Long> computeChecksums(QueryPlan plan, Table current) {
    Map<Long, Long> checksums = new HashMap<>();
    try (QueryResult result = queries.openResult(context, plan)) {
      for (Batch rows = result.nextBatch(); rows != null; rows = result.nextBatch()) {
        addChecksums(checksums, current, rows);
      }
    }
    return checksums;
  }

  private static void addChecksums(Map<Long, Long> checksums, Table table, Batch rows) {
    PartitionRouter.groupByExistingPartition(table, table, List.of(), rows)
        .forEach(
            (partitionId, batch) ->
                checksums.merge(
                    partitionId,
                    LongStream.of(RowHashes.hashRows(batch, batch.getColumnCount())).sum(),
                    Long::sum));
  }

  private static int countScans(LogicalPlan plan) {
    return plan instanceof LogicalPlan.Scan
        ? 1
        : plan.getInputs().stream().mapToInt(RewriteValidator::countScans).sum();
  }
}
