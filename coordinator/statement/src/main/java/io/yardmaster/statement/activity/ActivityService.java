package io.yardmaster.statement.activity;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.statement.proto.ActivityReport;
import io.yardmaster.statement.proto.ActivityRequest;
import io.yardmaster.statement.proto.NodeLatency;
import io.yardmaster.statement.proto.SlowPeriod;
import io.yardmaster.statement.support.PeerReplies;
import io.yardmaster.statement.support.TableName;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes this coordinator's measurement windows, reports its slow nodes, and answers its peers. */
public final class ActivityService {
  private static final Logger logger = LoggerFactory.getLogger(ActivityService.class);

  private static final RpcMethod<ActivityRequest, ActivityReport> GET_REPORT =
      new RpcMethod<>(
          "activity.get_report",
          ActivityRequest.parser(),
          ActivityReport.parser(),
          PeerTrafficClass.BULK);
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_EXPORTED_PERIOD_COUNT = 20;
  private static final int MAX_NAMED_TABLE_COUNT = 10;

  private final ClusterContext cluster;
  private final ActivityRecorder recorder;
  private final TableMetrics tableMetrics;
  private final NodeCallMeter nodeCalls;
  private final EventLoop loop;
  private final SlowNodeDetector detector;
  private final MultiGauge slowNodeGauge;
  private Set<NodePhase> loggedNodes = Set.of();
  private long tickCount;

  public ActivityService(
      ClusterContext cluster,
      ActivityRecorder recorder,
      TableMetrics tableMetrics,
      NodeCallMeter nodeCalls,
      EventLoop loop) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.tableMetrics = tableMetrics;
    this.nodeCalls = nodeCalls;
    this.loop = loop;
    detector =
        new SlowNodeDetector(
            cluster.settings().get(CoordinatorSettings.NAME),
            nodeId -> getImage().nodes().containsKey(nodeId) && cluster.topology().isAlive(nodeId),
            this::findTableId);
    slowNodeGauge =
        MultiGauge.builder("yardmaster.slow.node.latency.seconds")
            .description("Mean duration of this coordinator's calls to a node that is slow now")
            .register(cluster.meterRegistry());
  }

  /** Collects the reports of all coordinators that answer in time. The future never fails. */
  public static CompletableFuture<PeerReplies<ActivityReport>> fetchReports(
      ClusterContext cluster, ActivityRequest request) {
    return PeerReplies.callCoordinators(cluster, GET_REPORT, request);
  }

  public void start() {
    cluster
        .peerServer()
        .register(
            GET_REPORT,
            request -> CompletableFuture.supplyAsync(() -> createReport(request), loop));
    exportPeriods(List.of());
    loop.execute(this::runTick);
  }

  private ActivityReport createReport(ActivityRequest request) {
    ActivityReport.Builder report = recorder.createReport(request, loop.currentTimeMillis());
    if (request.getSectionsList().contains(ActivityRequest.Section.SLOW_PERIODS)) {
      report.addAllSlowPeriods(detector.listPeriods());
    }
    return report.build();
  }

  private void runTick() {
    loop.schedule(TICK_INTERVAL, this::runTick);
    recorder.advanceTime(loop.currentTimeMillis());
    tableMetrics.selectTables(cluster.settings().get(ActivitySettings.METRICS_TABLES));
    if (++tickCount % SlowNodeDetector.WINDOW.dividedBy(TICK_INTERVAL) != 0) {
      return;
    }
    recorder.recordNodes(
        detector.judgeWindow(
            nodeCalls.pollWindow(),
            loop.currentTimeMillis(),
            cluster.settings().get(ActivitySettings.SLOW_NODE_THRESHOLD)));
    List<SlowPeriod> ongoing =
        detector.listPeriods().stream()
            .filter(SlowPeriod::getOngoing)
            .sorted(Comparator.comparingLong(SlowPeriod::getStartMillis))
            .toList();
    logNewPeriods(ongoing);
    exportPeriods(ongoing);
  }

  private void logNewPeriods(List<SlowPeriod> ongoing) {
    MetadataImage image = getImage();
    for (SlowPeriod period : ongoing) {
      NodeLatency latency = period.getLatency();
      StorageNode node = image.nodes().get(latency.getNodeId());
      if (node != null && !loggedNodes.contains(NodePhase.of(latency))) {
        logger.warn(
            "Backend nodeId={} at {} is slow in phase={}: meanMillis={}, medianNodeMillis={}, tables=[{}]",
            latency.getNodeId(),
            node.getAddress(),
            Ascii.toLowerCase(latency.getPhase().name()),
            latency.getTotalMicros() / latency.getCallCount() / 1_000,
            latency.getExpectedMicros() / latency.getCallCount() / 1_000,
            formatTables(period, tableId -> TableFigures.findName(image.catalog(), tableId)));
      }
    }
    loggedNodes =
        ongoing.stream()
            .map(period -> NodePhase.of(period.getLatency()))
            .collect(Collectors.toSet());
  }

  /** A row with empty labels keeps the metric present. Only selected tables are named. */
  private void exportPeriods(List<SlowPeriod> ongoing) {
    Stream<MultiGauge.Row<Number>> rows =
        ongoing.stream()
            .limit(MAX_EXPORTED_PERIOD_COUNT)
            .map(
                period ->
                    createRow(
                        Long.toString(period.getLatency().getNodeId()),
                        Ascii.toLowerCase(period.getLatency().getPhase().name()),
                        formatTables(period, tableMetrics::findName),
                        (double) period.getLatency().getTotalMicros()
                            / (double) period.getLatency().getCallCount()
                            / 1e6));
    slowNodeGauge.register(
        Stream.concat(Stream.of(createRow("", "", "", 0)), rows).toList(), /* overwrite= */ true);
  }

  private static MultiGauge.Row<Number> createRow(
      String nodeId, String phase, String tables, double seconds) {
    return MultiGauge.Row.of(
        Tags.of("backend_id", nodeId, "phase", phase, "tables", tables), seconds);
  }

  private static String formatTables(
      SlowPeriod period, LongFunction<Optional<TableName>> nameFinder) {
    return period.getTableIdsList().stream()
        .flatMap(tableId -> nameFinder.apply(tableId).stream())
        .limit(MAX_NAMED_TABLE_COUNT)
        .map(name -> name.database() + "." + name.table())
        .collect(joining(", "));
  }

  /** The ids of a partition's tablets follow its own. */
  private Optional<Long> findTableId(long storageId) {
    MetadataImage image = getImage();
    return Optional.ofNullable(image.partitions().floorEntry(storageId))
        .map(Map.Entry::getValue)
        .filter(
            partition ->
                partition.id() == storageId || partition.layout().findBucket(storageId) >= 0)
        .map(Partition::tableId)
        .filter(tableId -> image.catalog().findTable(tableId).isPresent());
  }

  private MetadataImage getImage() {
    return cluster.metadata().getImage();
  }
}
