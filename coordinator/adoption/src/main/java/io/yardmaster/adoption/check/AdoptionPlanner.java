package io.yardmaster.adoption.check;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.adoption.tier.Fence;
import io.yardmaster.adoption.tier.ProbeResult;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.ReplicaLister;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.statement.security.CredentialCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Runs every check of one manifest against the nodes. Use an instance once. */
public final class AdoptionPlanner {
  /**
   * Columns that were added after an outdated manifest live on in rowsets, under their ids (R5).
   */
  private static final int RECOVERY_COLUMN_ID_MARGIN = 10_000;

  private final StorageTier tier;
  private final Fence fence;
  private final CredentialCodec credentialCodec;
  private final boolean recover;
  private final List<Finding> findings = new ArrayList<>();

  /** With {@code recover}, versions and placement come from the nodes. */
  public AdoptionPlanner(
      StorageTier tier, Fence fence, CredentialCodec credentialCodec, boolean recover) {
    this.tier = tier;
    this.fence = fence;
    this.credentialCodec = credentialCodec;
    this.recover = recover;
  }

  /** {@code additionalAddresses} are nodes that the manifest does not list. */
  public AdoptionPlan planAdoption(Path manifestFile, List<String> additionalAddresses)
      throws IOException {
    try (ManifestReader reader = new ManifestReader(manifestFile)) {
      tier.progress().printStep("Reading %s", manifestFile);
      MetadataImage manifest = reader.readImage();
      ProbeResult probe = NodeCheck.probeNodes(tier, manifest, additionalAddresses, findings);
      checkFence(probe);
      Map<Long, List<StoredReplica>> replicas =
          new ReplicaLister(tier, manifest).listReplicas(probe.nodes());

      tier.progress().printStep("Comparing the replicas with the manifest");
      Set<Long> reachedNodeIds =
          probe.nodes().stream().map(ReachedNode::id).collect(Collectors.toSet());
      TargetState target = createTarget(manifest, replicas, reachedNodeIds);
      for (ObservedPartition observed : target.partitions().values()) {
        new VersionCheck(observed, target, reachedNodeIds, findings).checkPartition();
      }
      Maps.filterKeys(replicas, id -> !manifest.partitions().containsKey(id))
          .forEach(this::reportUnknownPartition);
      Catalog catalog = checkSchemas(manifest.catalog(), target);
      if (findings.stream().noneMatch(finding -> finding.kind() == Kind.WRONG_SCHEMA)) {
        findings.addAll(new RoutingCheck(tier).checkPartitions(target.partitions().values()));
      }
      Accounts accounts =
          new AccountCheck(credentialCodec, findings).checkAccounts(manifest.accounts());
      long labelCount = checkLabels(reader, target);

      MetadataImage image =
          new AdoptedImageBuilder(manifest, target, probe)
              .buildImage(catalog, accounts, Iterables.concat(replicas.values()));
      findings.sort(Comparator.comparing(Finding::kind));
      return new AdoptionPlan(reader.readDigest(), image, target, labelCount, findings);
    }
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
      Set<Long> reachedNodeIds) {
    Map<Long, ObservedPartition> partitions = new TreeMap<>();
    for (Partition listed : manifest.partitions().values()) {
      List<StoredReplica> replicas = replicasByPartition.getOrDefault(listed.id(), List.of());
      Partition partition = recover ? PlacementRecovery.recoverLayout(listed, replicas) : listed;
      partitions.put(
          listed.id(),
          ObservedPartition.joinReplicas(manifest.getTableOf(listed), partition, replicas));
    }
    TargetState target = TargetState.fromManifest(manifest, partitions);
    if (!recover) {
      return target;
    }
    partitions.values().forEach(observed -> checkDroppedPartition(manifest.catalog(), observed));
    return new VersionRecovery(target, reachedNodeIds, findings).recoverState();
  }

  /** A later load means that the partition was recovered, or was temporary and may be installed. */
  private void checkDroppedPartition(Catalog catalog, ObservedPartition observed) {
    boolean isDropped =
        catalog.recycleBin().containsKey(observed.partition().id())
            || catalog.findTable(observed.table().id()).isEmpty();
    if (isDropped && observed.hasLaterVersion()) {
      findings.add(
          Kind.RESTORED_PARTITION.createFinding(
              "%s is dropped or temporary in the manifest, and its later loads would be purged with it",
              observed));
    }
  }

  private void reportUnknownPartition(long partitionId, List<StoredReplica> replicas) {
    ReplicaInfo newest =
        Collections.max(
            Lists.transform(replicas, StoredReplica::info),
            Comparator.comparingLong(ReplicaInfo::getMaxVersion));
    Kind kind =
        newest.getMaxVersion() > Partition.INITIAL_VERSION
            ? Kind.UNKNOWN_PARTITION
            : Kind.UNLISTED_REPLICA;
    findings.add(
        kind.createFinding(
            "the manifest lacks partition_id=%d of table_id=%d, which has %d replicas up to version=%d",
            partitionId, newest.getTableId(), replicas.size(), newest.getMaxVersion()));
  }

  private Catalog checkSchemas(Catalog listedCatalog, TargetState target) {
    Map<Long, List<ObservedPartition>> partitionsByTable =
        target.partitions().values().stream()
            .collect(Collectors.groupingBy(observed -> observed.table().id()));
    Catalog catalog = listedCatalog;
    for (Table listed : listedCatalog.tables().values()) {
      TableDefinition definition = listed.definition();
      int nextColumnId = definition.getNextColumnId() + (recover ? RECOVERY_COLUMN_ID_MARGIN : 0);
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
