package io.yardmaster.statement.listing;

import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.yardmaster.cluster.topology.OpenStreamService;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.statement.session.StatementContext;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * SHOW STOP SAFETY: whether each tablet on some nodes keeps a current majority without them. The
 * other replicas' nodes are asked, because the journal has no versions of single replicas.
 */
final class StopSafetyListing {
  private static final int MAX_PARTITION_COUNT = 100;

  /** A version is visible once a majority has it. The others get this long to follow. */
  private static final Duration STRAGGLER_DELAY = Duration.ofMillis(250);

  /** A row. {@code partition} is null for the verdict "safe" and for a running scan. */
  private record Finding(
      boolean isSafe, @Nullable Partition partition, int tabletCount, String detail) {}

  private record TabletRef(Partition partition, int bucket) {}

  private final StatementContext context;
  private final MetadataImage image;
  private final LongSet stoppedNodeIds;

  /** Also those that are drained, which another operator may stop at any time, or silent. */
  private final Set<Long> absentNodeIds = new HashSet<>();

  private final Map<Long, Finding> findingsByPartitionId = new LinkedHashMap<>();

  StopSafetyListing(StatementContext context, List<StorageNode> nodes) {
    this.context = context;
    image = context.getImage();
    stoppedNodeIds = new LongOpenHashSet(Lists.transform(nodes, StorageNode::getId));
    for (StorageNode node : image.nodes().values()) {
      if (stoppedNodeIds.contains(node.getId())
          || node.getDrained()
          || !context.getCluster().topology().isAlive(node.getId())) {
        absentNodeIds.add(node.getId());
      }
    }
  }

  VirtualTable createListing() {
    List<Finding> findings = listFindings();
    return new Listing<Finding>()
        .addText("Safe", Finding::isSafe)
        .addText("Kind", StopSafetyListing::describeKind)
        .addText(
            "DbName",
            finding ->
                findTable(finding)
                    .map(table -> image.catalog().getDatabaseOf(table).name())
                    .orElse(null))
        .addText("TableName", finding -> findTable(finding).map(Table::name).orElse(null))
        .addText(
            "PartitionName",
            finding ->
                Optional.ofNullable(finding.partition())
                    .map(partition -> partition.definition().getName())
                    .orElse(null))
        .addInteger("TabletCount", Finding::tabletCount)
        .addText("Detail", Finding::detail)
        .build(findings::stream);
  }

  private List<Finding> listFindings() {
    ReplicaReport.reserveMemory(ReplicaReport.MAX_TABLETS_PER_ROUND, context);
    var _ =
        context.awaitResult(
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, STRAGGLER_DELAY.toNanos(), TimeUnit.NANOSECONDS));
    Iterator<List<TabletRef>> rounds =
        Iterators.partition(
            Listing.flatMapLazily(image.partitions().values().stream(), this::streamTablets)
                .iterator(),
            ReplicaReport.MAX_TABLETS_PER_ROUND);
    int tabletCount = 0;
    while (rounds.hasNext() && findingsByPartitionId.size() < MAX_PARTITION_COUNT) {
      List<TabletRef> tablets = rounds.next();
      tabletCount += tablets.size();
      checkTablets(tablets);
    }
    List<Finding> findings =
        Stream.concat(
                findingsByPartitionId.values().stream().limit(MAX_PARTITION_COUNT),
                listOpenStreams().stream())
            .toList();
    return findings.isEmpty()
        ? List.of(
            new Finding(
                /* isSafe= */ true,
                /* partition= */ null,
                tabletCount,
                "Each tablet keeps a current majority"))
        : findings;
  }

  /** Returns the tablets with a voter on the stopped nodes, in their newest layout. */
  private Stream<TabletRef> streamTablets(Partition pinned) {
    MetadataImage newest = context.getCluster().metadata().getImage();
    Partition current = newest.partitions().get(pinned.id());
    if (current == null || isRecycled(current, newest.catalog())) {
      return Stream.empty();
    }
    TabletLayout layout = current.layout();
    Partition partition = pinned.withLayout(layout);
    return IntStream.range(0, layout.getBucketCount())
        .filter(bucket -> hasStoppedVoter(layout, bucket))
        .mapToObj(bucket -> new TabletRef(partition, bucket));
  }

  private boolean hasStoppedVoter(TabletLayout layout, int bucket) {
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      if (layout.isVoting(slot) && stoppedNodeIds.contains(layout.getNodeId(slot))) {
        return true;
      }
    }
    return false;
  }

  /** Nothing loads or reads a dropped object, and stopping its nodes loses none of its rows. */
  private static boolean isRecycled(Partition partition, Catalog catalog) {
    return !PrecommitRedoLogs.isRedoLog(partition)
        && (catalog.recycleBin().containsKey(partition.id())
            || catalog.findTable(partition.tableId()).isEmpty());
  }

  private void checkTablets(List<TabletRef> tablets) {
    List<PlacedReplica> voters = new ArrayList<>();
    for (TabletRef tablet : tablets) {
      for (Replica voter : tablet.partition().layout().getTablet(tablet.bucket()).getVoters()) {
        voters.add(new PlacedReplica(tablet.partition(), tablet.bucket(), voter));
      }
    }
    MetadataImage addressed = context.getCluster().metadata().getImage();
    voters.stream()
        .map(voter -> voter.replica().nodeId())
        .filter(nodeId -> !addressed.nodes().containsKey(nodeId))
        .forEach(absentNodeIds::add);
    List<ReplicaReport> reports =
        ReplicaReport.fetchRound(voters, addressed, absentNodeIds, context);
    // A node may have published or dropped a staged rowset since the statement's snapshot.
    MetadataImage newest = context.awaitResult(context.getCluster().metadata().awaitCatchUp());
    ListMultimap<Long, UnfinishedWrite> writes = UnfinishedWrite.indexByPartition(newest);
    writes.values().removeIf(write -> !image.unfinishedTransactions().containsKey(write.txnId()));
    Map<Long, List<ReplicaReport>> reportsByTabletId =
        reports.stream()
            .map(report -> report.withWrites(writes.get(report.placement().partition().id())))
            .collect(
                Collectors.groupingBy(
                    report -> report.placement().tabletId(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    for (List<ReplicaReport> tabletReports : reportsByTabletId.values()) {
      if (newest.partitions().containsKey(tabletReports.getFirst().placement().partition().id())) {
        checkMajority(tabletReports, addressed);
      }
    }
  }

  private void checkMajority(List<ReplicaReport> reports, MetadataImage addressed) {
    PlacedReplica first = reports.getFirst().placement();
    List<ReplicaReport> unusable = reports.stream().filter(report -> !report.isCurrent()).toList();
    int currentCount = reports.size() - unusable.size();
    int majority = first.partition().layout().getMajority(first.bucket());
    if (currentCount >= majority) {
      return;
    }
    Finding earlier = findingsByPartitionId.get(first.partition().id());
    findingsByPartitionId.put(
        first.partition().id(),
        new Finding(
            /* isSafe= */ false,
            first.partition(),
            earlier == null ? 1 : earlier.tabletCount() + 1,
            earlier != null
                ? earlier.detail()
                : "tabletId=%d keeps %d of the %d current replicas that it needs: %s"
                    .formatted(
                        first.tabletId(),
                        currentCount,
                        majority,
                        unusable.stream()
                            .map(report -> describeReplica(report, addressed))
                            .collect(Collectors.joining(", ")))));
  }

  private String describeReplica(ReplicaReport report, MetadataImage addressed) {
    long nodeId = report.placement().replica().nodeId();
    StorageNode node = addressed.nodes().get(nodeId);
    if (node == null) {
      return "nodeId=%d is dropped".formatted(nodeId);
    }
    if (stoppedNodeIds.contains(nodeId)) {
      return node.getAddress() + " is to stop";
    }
    return node.getAddress() + " is " + (node.getDrained() ? "drained" : report.getStatus());
  }

  /** A query that has sent rows to its client may not survive the loss of a stream. */
  private List<Finding> listOpenStreams() {
    OpenStreamService service = new OpenStreamService(context.getCluster());
    Map<String, CompletableFuture<Integer>> counts = new LinkedHashMap<>();
    counts.put(
        context.getCluster().settings().get(CoordinatorSettings.RPC_ADDRESS),
        CompletableFuture.completedFuture(service.countLocalStreams(stoppedNodeIds)));
    if (image.supports(Feature.NODE_MAINTENANCE)) {
      for (String address : context.getCluster().listLivePeerAddresses()) {
        counts.put(address, service.countPeerStreams(address, stoppedNodeIds));
      }
    }
    List<Finding> findings = new ArrayList<>();
    counts.forEach(
        (address, count) ->
            context
                .awaitResult(count.handle(StopSafetyListing::describeStreams))
                .map(text -> "Coordinator %s %s".formatted(address, text))
                .map(detail -> new Finding(/* isSafe= */ false, /* partition= */ null, 0, detail))
                .ifPresent(findings::add));
    return findings;
  }

  private static Optional<String> describeStreams(Integer count, @Nullable Throwable failure) {
    if (failure != null) {
      return Optional.of("has not said whether it reads from these backends");
    }
    return count == 0
        ? Optional.empty()
        : Optional.of(
            "reads streamCount=%d from these backends. Drain them, and wait for its queries"
                .formatted(count));
  }

  private Optional<Table> findTable(Finding finding) {
    return Optional.ofNullable(finding.partition())
        .map(partition -> image.catalog().tables().get(partition.tableId()));
  }

  private static @Nullable String describeKind(Finding finding) {
    Partition partition = finding.partition();
    if (partition == null) {
      return finding.isSafe() ? null : "SCAN";
    }
    if (PrecommitRedoLogs.isRedoLog(partition)) {
      return "REDO_LOG";
    }
    if (CommitLogs.isCommitLog(partition)) {
      return "COMMIT_LOG";
    }
    return Companions.isSegment(partition) ? "INDEX" : "PARTITION";
  }
}
