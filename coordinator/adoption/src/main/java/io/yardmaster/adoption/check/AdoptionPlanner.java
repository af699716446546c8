package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.adoption.tier.Fence;
import io.yardmaster.adoption.tier.ProbeResult;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.ReplicaLister;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.IdRanges;
import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.statement.security.CredentialCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.pcollections.TreePMap;

/** Runs every check of one manifest against the nodes. Use an instance once. */
public final class AdoptionPlanner {

  private final StorageTier tier;
  private final Fence fence;
  private final CredentialCodec credentialCodec;
  private final ZoneId defaultZone;
  private final boolean recover;
  private final boolean sampleOnly;
  private final List<Finding> findings = new ArrayList<>();

  /**
   * With {@code recover}, versions and placement come from the nodes. With {@code sampleOnly}, the
   * check reads only a few of the rows that the manifest covers.
   */
  public AdoptionPlanner(
      StorageTier tier,
      Fence fence,
      CredentialCodec credentialCodec,
      ZoneId defaultZone,
      boolean recover,
      boolean sampleOnly) {
    this.sampleOnly = sampleOnly;
    this.defaultZone = defaultZone;
    this.tier = tier;
    this.fence = fence;
    this.credentialCodec = credentialCodec;
    this.recover = recover;
  }

  /**
   * Compares the manifest with the nodes.
   *
   * @param additionalAddresses nodes that the manifest does not list
   * @param mayCompleteLogs whether a recovery may publish committed entries of {@link CommitLogs}
   */
  public AdoptionPlan planAdoption(
      Path manifestFile, List<String> additionalAddresses, boolean mayCompleteLogs)
      throws IOException {
    try (ManifestReader reader = new ManifestReader(manifestFile)) {
      tier.progress().printStep("Reading %s", manifestFile);
      MetadataImage listed = reader.readImage();
      ProbeResult probe = NodeCheck.probeNodes(tier, listed, additionalAddresses, findings);
      checkFence(probe);
      Map<Long, List<StoredReplica>> replicas =
          new ReplicaLister(tier, listed).listReplicas(probe.nodes());
      RedoLogAdopter redoLogs = RedoLogAdopter.extractRedoLogs(replicas);
      CommitLogReader commitLogs =
          CommitLogReader.extractLogs(
              tier,
              replicas,
              mayCompleteLogs
                  && findings.stream().noneMatch(finding -> finding.kind() == Kind.NOT_FENCED));
      // The master drops the segments of indexes, and builds these again.
      StoredReplica.extractTable(replicas, Companions.STORAGE_TABLE_ID);
      MetadataImage manifest =
          new RelocatedRowFinder(tier, redoLogs)
              .findRows(
                  removeInferredKeys(
                      NodeCheck.removeReplacedNodes(listed, probe, recover, findings), replicas));

      tier.progress().printStep("Comparing the replicas with the manifest");
      Set<Long> reachedNodeIds =
          probe.nodes().stream().map(ReachedNode::id).collect(Collectors.toSet());
      TargetState target =
          createTarget(
              manifest, replicas, redoLogs, commitLogs, reachedNodeIds, probe.failures().size());
      for (ObservedPartition observed : target.partitions().values()) {
        new VersionCheck(
                observed, target, reachedNodeIds, recover ? probe.failures().size() : 0, findings)
            .checkPartition();
        checkReplicaCount(manifest.getPartition(observed.partition().id()), observed);
      }
      target
          .transactions()
          .forEach(transaction -> checkPrecommit(manifest.catalog(), target, transaction));
      Set<Long> committedTxnIds = target.getCommittedTxnIds();
      Set<Long> listedTxnIds =
          Set.copyOf(Sets.union(committedTxnIds, manifest.unfinishedTransactions().keySet()));
      target
          .partitions()
          .values()
          .forEach(
              observed ->
                  RoutingCheck.checkStagedRows(observed, listedTxnIds).ifPresent(findings::add));
      if (!recover && !manifest.cluster().getCutOverFinal()) {
        // Only such a manifest can come from another program than `yardmaster export`.
        target
            .partitions()
            .values()
            .forEach(
                observed ->
                    RoutingCheck.checkPrecommittedRows(observed, listedTxnIds)
                        .ifPresent(findings::add));
      }
      Maps.filterKeys(replicas, id -> !manifest.partitions().containsKey(id))
          .forEach((id, stored) -> reportUnknownPartition(id, stored, committedTxnIds));
      Catalog catalog =
          checkSchemas(
              resolveUnfinishedTables(manifest.catalog(), target), target, fence.getEpoch(probe));
      if (findings.stream().noneMatch(finding -> finding.kind() == Kind.WRONG_SCHEMA)) {
        findings.addAll(
            new RoutingCheck(tier, sampleOnly).checkPartitions(target.partitions().values()));
        if (!sampleOnly) {
          findings.addAll(new PrecisionCheck(tier).checkKeys(target.partitions().values()));
        }
      }
      Accounts accounts =
          new AccountCheck(credentialCodec, findings).checkAccounts(manifest.accounts());
      long labelCount = checkLabels(reader, target);

      MetadataImage image =
          new AdoptedImageBuilder(manifest, target, probe, fence.getEpoch(probe))
              .buildImage(
                  catalog,
                  accounts,
                  AdoptedJobs.adoptJobs(manifest.jobs(), recover),
                  Iterables.concat(replicas.values()));
      return new AdoptionPlan(
          reader.readDigest(),
          redoLogs.addRedoLogs(image),
          target,
          labelCount,
          findings.stream().distinct().sorted(Comparator.comparing(Finding::kind)).toList());
    }
  }

  private static MetadataImage removeInferredKeys(
      MetadataImage listed, Map<Long, List<StoredReplica>> replicasByPartition) {
    Catalog catalog = listed.catalog();
    for (Partition partition : listed.partitions().values()) {
      Table table = requireNonNull(catalog.tables().get(partition.tableId()));
      catalog =
          catalog.withTable(
              SchemaCheck.removeInferredKey(
                  table, replicasByPartition.getOrDefault(partition.id(), List.of())));
    }
    return new MetadataImage(
        0,
        listed.cluster(),
        listed.nodes(),
        catalog,
        listed.accounts(),
        listed.partitions(),
        listed.unfinishedTransactions(),
        TreePMap.empty(),
        listed.jobs());
  }

  private void checkFence(ProbeResult probe) {
    long epoch = probe.getHighestEpochNode().getEpoch();
    if (probe.nodes().isEmpty()) {
      findings.add(new Finding(Kind.NOT_FENCED, "no node of the manifest was reached"));
    }
    for (ReachedNode node : probe.nodes()) {
      if (!fence.isInEffect(node.info()) || node.info().getEpoch() != epoch) {
        findings.add(
            Kind.NOT_FENCED.createFinding(
                "node %s has accepted master_address=%s in epoch=%d",
                node.address(), node.info().getMasterAddress(), node.info().getEpoch()));
      }
    }
  }

  private TargetState createTarget(
      MetadataImage manifest,
      Map<Long, List<StoredReplica>> replicasByPartition,
      RedoLogAdopter redoLogs,
      CommitLogReader commitLogs,
      Set<Long> reachedNodeIds,
      int unreachedNodeCount) {
    Map<Long, ObservedPartition> partitions = new TreeMap<>();
    for (Partition listed : manifest.partitions().values()) {
      List<StoredReplica> replicas = replicasByPartition.getOrDefault(listed.id(), List.of());
      Partition partition =
          recover ? PlacementRecovery.recoverLayout(listed, replicas, reachedNodeIds) : listed;
      partitions.put(
          listed.id(),
          ObservedPartition.joinReplicas(manifest.getTableOf(listed), partition, replicas));
    }
    TargetState listed = TargetState.fromManifest(manifest, partitions);
    if (!recover) {
      return redoLogs.removeLostPrecommits(listed, manifest.cluster(), this::reportLostRedoLog);
    }
    new LaterChangeCheck(tier, manifest.catalog(), defaultZone, findings)
        .checkPartitions(partitions);
    CommitLogEvidence evidence = commitLogs.readEvidence(listed, unreachedNodeCount);
    TargetState target =
        redoLogs.removeLostPrecommits(
            listed.removeCommittedPrecommits(evidence.sharedTxnIdsByPrecommitId().keySet()),
            manifest.cluster(),
            this::reportLostRedoLog);
    return new JournaledPrecommitRecovery(tier, redoLogs, manifest, evidence, findings)
        .decidePrecommits(
            target,
            new VersionRecovery(target, reachedNodeIds, unreachedNodeCount, findings)
                .recoverState(evidence.sharedTxnIdsByPrecommitId().values()));
  }

  private void reportLostRedoLog(TransactionStatus status) {
    findings.add(
        recover
            ? Kind.LOST_PRECOMMIT.createFinding(
                "no reached node has the redo log of txn_id=%d, as after a commit or abort; its label=%s becomes free",
                status.getTxnId(), status.getFirstLabel())
            : Kind.MISSING_VERSION.createFinding(
                "no reached node has the redo log of the pre-committed txn_id=%d",
                status.getTxnId()));
  }

  /** Repair deletes the voting replicas above the factor in the table's {@code ddl}. */
  private void checkReplicaCount(Partition listed, ObservedPartition observed) {
    boolean hasListedTablets = listed.layout().getBucketCount() > 0;
    TabletLayout layout = hasListedTablets ? listed.layout() : observed.partition().layout();
    int voterCount =
        layout.getTablets().stream().mapToInt(tablet -> tablet.getVoters().size()).min().orElse(0);
    if (hasListedTablets && listed.definition().getReplicationFactor() != 0) {
      return; // The export has caught an ALTER TABLE whose surplus replicas repair was removing.
    }
    // The nodes can still hold the source of a finished move.
    if (voterCount > layout.getReplicationFactor() + (hasListedTablets ? 0 : 1)) {
      findings.add(
          Kind.SURPLUS_REPLICAS.createFinding(
              "each tablet of %s has %d or more voting replicas, and those above replication_num=%d would be deleted",
              observed, voterCount, layout.getReplicationFactor()));
    }
  }

  private void checkPrecommit(
      Catalog catalog, TargetState target, UnfinishedTransaction transaction) {
    TransactionStatus status = transaction.getStatus();
    for (ObservedPartition observed : target.listPartitions(transaction)) {
      if (status.getState() == TransactionState.PRECOMMITTED
          && catalog.recycleBin().containsKey(observed.partition().id())) {
        findings.add(
            Kind.RESTORED_PARTITION.createFinding(
                "%s is dropped or temporary in the manifest, and the rows of the pre-committed txn_id=%d with label=%s would be purged with it. If you accept this, abort that load before its sender resumes",
                observed, status.getTxnId(), status.getFirstLabel()));
      }
    }
  }

  private void reportUnknownPartition(
      long partitionId, List<StoredReplica> replicas, Set<Long> committedTxnIds) {
    ReplicaInfo newest =
        Collections.max(
            Lists.transform(replicas, StoredReplica::info),
            Comparator.comparingLong(ReplicaInfo::getMaxVersion));
    Set<Long> stagedTxnIds = StoredReplica.collectStagedTxnIds(replicas.stream());
    for (long txnId : Sets.difference(stagedTxnIds, committedTxnIds)) {
      findings.add(
          Kind.UNLISTED_TRANSACTION.createFinding(
              "txn_id=%d stays staged in partitions of table_id=%d that the manifest lacks",
              txnId, newest.getTableId()));
    }
    Kind kind =
        newest.getMaxVersion() > Partition.INITIAL_VERSION
                || stagedTxnIds.stream().anyMatch(committedTxnIds::contains)
            ? Kind.UNKNOWN_PARTITION
            : Kind.UNLISTED_REPLICA;
    findings.add(
        kind.createFinding(
            "the manifest lacks partition_id=%d of table_id=%d, which has %d replicas up to version=%d",
            partitionId, newest.getTableId(), replicas.size(), newest.getMaxVersion()));
  }

  /** The master drops the table of a CREATE TABLE AS SELECT that still awaits its load. */
  private Catalog resolveUnfinishedTables(Catalog listedCatalog, TargetState target) {
    Set<Long> loadedTableIds =
        target.partitions().values().stream()
            .map(ObservedPartition::partition)
            .filter(partition -> partition.committedVersion() > Partition.INITIAL_VERSION)
            .map(Partition::tableId)
            .collect(Collectors.toSet());
    Catalog catalog = listedCatalog;
    for (Table table : Iterables.filter(listedCatalog.tables().values(), Table::awaitsFirstLoad)) {
      if (loadedTableIds.contains(table.id())) {
        catalog =
            catalog.withTable(
                table.withEvents(table.events().toBuilder().clearLoaderTxnId().build()));
      } else {
        findings.add(
            Kind.UNFINISHED_TABLE.createFinding(
                "table '%s' (id=%d) will be dropped, since its CREATE TABLE AS SELECT has published no rows",
                table.name(), table.id()));
      }
    }
    return catalog;
  }

  private Catalog checkSchemas(Catalog listedCatalog, TargetState target, long fenceEpoch) {
    Map<Long, List<ObservedPartition>> partitionsByTable =
        target.partitions().values().stream()
            .collect(Collectors.groupingBy(observed -> observed.table().id()));
    Catalog catalog = listedCatalog;
    for (Table listed : listedCatalog.tables().values()) {
      TableDefinition definition = listed.definition();
      // Columns that were added after an outdated manifest live on in rowsets, by id (R5).
      int nextColumnId =
          recover
              ? Math.toIntExact(
                  IdRanges.COLUMN.getFirstId(fenceEpoch, definition.getNextColumnId()))
              : definition.getNextColumnId();
      Table table =
          listed.withDefinition(definition.toBuilder().setNextColumnId(nextColumnId).build());
      catalog =
          catalog.withTable(
              new SchemaCheck(
                      table, partitionsByTable.getOrDefault(table.id(), List.of()), findings)
                  .checkTable());
    }
    return catalog;
  }

  private long checkLabels(ManifestReader reader, TargetState target) {
    tier.progress().printStep("Checking the labels");
    StagedTransactionCheck check = new StagedTransactionCheck(target, findings);
    AtomicLong takenCount = new AtomicLong();
    reader
        .streamLabelBatches()
        .map(target::removeLostLabels)
        .forEach(
            labels -> {
              labels.forEach(check::checkLabel);
              tier.progress().printUpdate("  %,d labels", takenCount.addAndGet(labels.size()));
            });
    check.reportUnlistedTransactions();
    return takenCount.get();
  }
}
