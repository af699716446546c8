package io.yardmaster.testing.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.hash.Hashing;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.protocol.TypeKind;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.history.Violation;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Judges repair by reading the storage nodes directly, without trusting a coordinator. A tablet is
 * complete when three replicas are readable, have reached the version that its counter had when the
 * audit began, and have the same rows wherever they have the same version. Without traffic, that
 * compares the contents of all replicas. Not thread-safe.
 */
public final class ReplicaAudit {
  private static final int REPLICATION_FACTOR = 3;
  private static final int CONCURRENCY = 2 * Runtime.getRuntime().availableProcessors();
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PASS_INTERVAL = Duration.ofMillis(500);

  private record Replica(NodeProbe node, ReplicaInfo info) {
    @Override
    public String toString() {
      return "%s at version %d%s"
          .formatted(node, info.getContiguousVersion(), info.getCorrupt() ? " (corrupt)" : "");
    }
  }

  private record TabletVersion(long tabletId, long version) {}

  private final List<NodeProbe> nodes;
  private final Map<Long, Long> targetVersions = new HashMap<>();
  private boolean hasCurrentTargets;

  public ReplicaAudit(List<Member> nodes) {
    this(Collections2.transform(nodes, NodeProbe::new));
  }

  /** Audits nodes at any address. Their connections are closed after each use. */
  public ReplicaAudit(Collection<NodeProbe> nodes) {
    this.nodes = List.copyOf(nodes);
  }

  /** Waits until every tablet is complete. */
  public Optional<Violation> verifyRepair(Duration timeout) {
    return Polling.waitUntilAbsent(timeout, this::findIncompleteTablet)
        .map(finding -> new Violation(Violation.Kind.UNREPAIRED, finding));
  }

  /** Waits until no node holds a staged rowset. No load may be running or pre-committed. */
  public Optional<Violation> verifyCleanup(Duration timeout) {
    return Polling.waitUntilAbsent(timeout, this::findStagedRowset)
        .map(finding -> new Violation(Violation.Kind.UNREPAIRED, finding));
  }

  /**
   * Begins the audit again at the next pass. No target falls, so a partition that has lost all its
   * replicas since an earlier pass does not count as complete.
   */
  void raiseTargetVersions() {
    hasCurrentTargets = false;
  }

  /** Makes one pass, and describes the first problem that it meets. */
  Optional<String> findIncompleteTablet() {
    Polling.sleep(PASS_INTERVAL);
    try {
      List<Replica> replicas = listReplicas();
      if (!hasCurrentTargets) {
        hasCurrentTargets = true;
        replicas.forEach(
            replica ->
                targetVersions.merge(
                    replica.info().getPartitionId(), replica.info().getMaxVersion(), Math::max));
      }
      Optional<String> laggingTablet = findLaggingTablet(replicas);
      return laggingTablet.isPresent()
          ? laggingTablet
          : findDivergentTablet(replicas.stream().filter(this::isCurrent).toList());
    } catch (UncheckedIOException e) {
      return Optional.of(e.toString());
    }
  }

  private List<Replica> listReplicas() {
    return nodes.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENCY, ReplicaAudit::fetchReplicas))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Replica> fetchReplicas(NodeProbe node) {
    try (node) {
      return node.fetchReplicas().getGetReplicas().getReplicasList().stream()
          .map(info -> new Replica(node, info))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot list the replicas of %s: %s".formatted(node, e), e);
    }
  }

  private Optional<String> findStagedRowset() {
    Polling.sleep(PASS_INTERVAL);
    try {
      return listReplicas().stream()
          .filter(replica -> replica.info().getStagedTxnIdsCount() > 0)
          .map(
              replica ->
                  "tablet_id=%d on %s keeps the staged transactions %s"
                      .formatted(
                          replica.info().getTabletId(),
                          replica,
                          replica.info().getStagedTxnIdsList()))
          .findFirst();
    } catch (UncheckedIOException e) {
      return Optional.of(e.toString());
    }
  }

  private boolean isCurrent(Replica replica) {
    return !replica.info().getCorrupt()
        && replica.info().getContiguousVersion()
            >= targetVersions.getOrDefault(replica.info().getPartitionId(), 1L);
  }

  private Optional<String> findLaggingTablet(List<Replica> replicas) {
    return groupReplicas(replicas, replica -> replica.info().getTabletId()).stream()
        .filter(tablet -> tablet.stream().filter(this::isCurrent).count() < REPLICATION_FACTOR)
        .map(
            tablet ->
                "tablet_id=%d has the replicas %s, expected %d at version %d"
                    .formatted(
                        tablet.getFirst().info().getTabletId(),
                        tablet,
                        REPLICATION_FACTOR,
                        targetVersions.get(tablet.getFirst().info().getPartitionId())))
        .findFirst();
  }

  /**
   * Scans past the first finding, because a node learns of a corrupt replica only by reading it.
   */
  private static Optional<String> findDivergentTablet(List<Replica> replicas) {
    Map<TabletVersion, Long> expectedHashes = new ConcurrentHashMap<>();
    List<String> findings =
        groupReplicas(replicas, Replica::node).stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENCY, nodeReplicas -> compareContents(nodeReplicas, expectedHashes)))
            .flatMap(List::stream)
            .toList();
    return findings.stream().findFirst();
  }

  /** Scans one node's replicas. The first scan of a tablet's version sets its expected hash. */
  private static List<String> compareContents(
      List<Replica> replicas, Map<TabletVersion, Long> expectedHashes) {
    List<String> findings = new ArrayList<>();
    for (List<Replica> group : groupReplicas(replicas, replica -> replica.info().getTableId())) {
      try {
        Long2LongOpenHashMap hashes = hashContents(group);
        for (Replica replica : group) {
          TabletVersion key =
              new TabletVersion(
                  replica.info().getTabletId(), replica.info().getContiguousVersion());
          long hash = hashes.get(key.tabletId());
          if (expectedHashes.computeIfAbsent(key, _ -> hash) != hash) {
            findings.add("%s differs from another replica of %s".formatted(replica.node(), key));
          }
        }
      } catch (IOException e) {
        findings.add(e.toString());
      }
    }
    return findings;
  }

  /** Returns, by tablet, a hash that ignores row order. The replicas share a node and a table. */
  private static Long2LongOpenHashMap hashContents(List<Replica> replicas) throws IOException {
    Long2LongOpenHashMap hashes = new Long2LongOpenHashMap();
    long queryId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    try (NodeProbe probe = replicas.getFirst().node()) {
      List<Column> columns = fetchColumns(probe, replicas.getFirst().info().getTabletId());
      List<DataType> types = new ArrayList<>(columns.stream().map(Column::getType).toList());
      types.add(DataType.newBuilder().setKind(TypeKind.BIGINT).build());
      probe.sendRead(
          Request.newBuilder()
              .setExecuteFragment(
                  ExecuteFragmentRequest.newBuilder()
                      .setQueryId(queryId)
                      .setPlan(planScan(replicas, columns))
                      .setTimeoutMillis(SCAN_TIMEOUT.toMillis())));
      Page page = Page.getDefaultInstance();
      for (long pageIndex = 0; !page.getLast(); pageIndex++) {
        page =
            probe
                .sendRead(
                    Request.newBuilder()
                        .setFetchPage(
                            FetchPageRequest.newBuilder()
                                .setQueryId(queryId)
                                .setPageIndex(pageIndex)))
                .getFetchPage()
                .getPage();
        page.getBatchesList()
            .forEach(batch -> addRowHashes(BatchCodec.decode(batch, types), hashes));
      }
    }
    return hashes;
  }

  private static List<Column> fetchColumns(NodeProbe probe, long tabletId) throws IOException {
    return probe
        .sendRead(
            Request.newBuilder()
                .setGetReplicas(
                    GetReplicasRequest.newBuilder().addTabletIds(tabletId).setIncludeSchema(true)))
        .getGetReplicas()
        .getReplicasList()
        .stream()
        .findFirst()
        .orElseThrow(
            () -> new IOException("tablet_id=" + tabletId + " was dropped during the audit"))
        .getSchema()
        .getColumnsList();
  }

  private static Plan planScan(List<Replica> replicas, List<Column> columns) {
    ScanReplicas.Builder targets = ScanReplicas.newBuilder();
    for (Replica replica : replicas) {
      targets
          .addTabletIds(replica.info().getTabletId())
          .addReplicaIds(replica.info().getReplicaId())
          .addVersions(replica.info().getContiguousVersion());
    }
    return Plan.newBuilder()
        .addNodes(
            PlanNode.newBuilder()
                .setScan(
                    PlanNode.Scan.newBuilder().addAllColumns(columns).setIncludeTabletId(true)))
        .addScanReplicas(targets)
        .build();
  }

  private static void addRowHashes(Batch batch, Long2LongOpenHashMap hashes) {
    for (int row = 0; row < batch.getRowCount(); row++) {
      List<@Nullable Object> values = batch.getRow(row);
      hashes.addTo(
          (Long) requireNonNull(values.getLast()),
          Hashing.farmHashFingerprint64().hashString(values.toString(), UTF_8).asLong());
    }
  }

  private static Collection<List<Replica>> groupReplicas(
      List<Replica> replicas, Function<Replica, Object> key) {
    return replicas.stream().collect(Collectors.groupingBy(key)).values();
  }
}
