package io.yardmaster.statement.read;

import static java.util.Objects.requireNonNull;

import io.yardmaster.jobs.replicacheck.ReplicaDigests;
import io.yardmaster.jobs.replicacheck.ReplicaDigests.Finding;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.sql.grammar.SqlParser.CheckTableStatementContext;
import io.yardmaster.statement.listing.Listing;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * ADMIN CHECK TABLE. Each tablet must have all its voting replicas, and their digests must agree.
 */
final class ConsistencyCheck {
  private record TabletResult(long tabletId, int replicationFactor, List<Finding> findings) {
    String getStatus() {
      if (ReplicaDigests.isInconsistent(findings)) {
        return "INCONSISTENT";
      }
      return !lacksVoter() && findings.stream().allMatch(Finding::readable) ? "OK" : "INCOMPLETE";
    }

    String getDetail() {
      String digests = ReplicaDigests.formatFindings(findings);
      return lacksVoter()
          ? "%d of %d replicas vote. %s"
              .formatted(findings.size(), replicationFactor, digests)
              .strip()
          : digests;
    }

    private boolean lacksVoter() {
      return findings.size() < replicationFactor;
    }
  }

  private final StatementContext context;
  private final List<Partition> partitions;
  private final Map<Long, TabletResult> resultsByTabletId = new TreeMap<>();

  ConsistencyCheck(CheckTableStatementContext statement, StatementContext context) {
    this.context = context;
    Table table =
        context.getTable(Privilege.ADMIN_PRIV, context.resolveTableName(statement.qualifiedName()));
    this.partitions =
        Tables.getPartitionsAndSegments(
            context.getImage(),
            table,
            Clauses.decodePartitionNames(statement.partitionSelection()));
  }

  /** Lists the tablets that were ever loaded. One partition is scanned at a time. */
  VirtualTable createListing() {
    for (Partition partition : partitions) {
      context.discardImage(); // Nodes keep old versions only for minutes.
      checkPartition(context.getImage().getPartition(partition.id()));
    }
    return new Listing<TabletResult>()
        .addInteger("TabletId", TabletResult::tabletId)
        .addText("Status", TabletResult::getStatus)
        .addText("Detail", TabletResult::getDetail)
        .build(resultsByTabletId.values()::stream);
  }

  private void checkPartition(Partition partition) {
    if (partition.isEmpty()) {
      return;
    }
    TabletLayout layout = partition.layout();
    for (Tablet tablet : layout.getTablets()) {
      resultsByTabletId.put(
          tablet.id(),
          new TabletResult(tablet.id(), partition.getTargetReplicationFactor(), new ArrayList<>()));
    }
    ReplicaDigests digests =
        new ReplicaDigests(
            context.getCluster().storageClient(),
            context.getImage(),
            context.getImage().getTableOf(partition),
            context.getRemainingTime());
    for (var result : digests.fetchFindings(PlacedReplica.listReplicas(List.of(partition)))) {
      Finding finding = context.awaitResult(result);
      requireNonNull(resultsByTabletId.get(finding.tabletId())).findings().add(finding);
    }
  }
}
