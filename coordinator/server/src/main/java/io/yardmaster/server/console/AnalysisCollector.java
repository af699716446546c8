package io.yardmaster.server.console;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.statement.activity.ActivityRecorder;
import io.yardmaster.statement.activity.ActivityService;
import io.yardmaster.statement.activity.ActivitySums;
import io.yardmaster.statement.activity.BucketSkew;
import io.yardmaster.statement.activity.TableFigures;
import io.yardmaster.statement.activity.Timings;
import io.yardmaster.statement.proto.ActivityReport;
import io.yardmaster.statement.proto.ActivityRequest;
import io.yardmaster.statement.proto.ActivityRequest.Section;
import io.yardmaster.statement.proto.NodeLatency;
import io.yardmaster.statement.proto.SlowPeriod;
import io.yardmaster.statement.proto.StatementActivity;
import io.yardmaster.statement.proto.TableActivity;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Collects the {@link Analysis} for one refresh of the console. Thread-safe. */
final class AnalysisCollector {
  private static final int MAX_SLOW_NODE_COUNT = 200;
  private static final int MAX_STATEMENT_COUNT = 10;
  private static final int MAX_STATEMENT_LENGTH = 300;

  /** A statement that is costly overall is among the costlier ones of each coordinator. */
  private static final int MAX_STATEMENT_COUNT_PER_COORDINATOR = 50;

  /** A slow node must not delay the page, so a later refresh shows what is late. */
  private static final Duration SKEW_TIMEOUT = Duration.ofMillis(200);

  private final ClusterContext cluster;
  private final AsyncCache<Long, Double> skewsByTableId =
      Caffeine.newBuilder().maximumSize(1_000).expireAfterWrite(Duration.ofMinutes(1)).buildAsync();

  AnalysisCollector(ClusterContext cluster) {
    this.cluster = cluster;
  }

  /** Blocks while it asks the coordinators and nodes. */
  Analysis collectAnalysis(List<Long> tableIds) {
    MetadataImage image = cluster.metadata().getImage();
    ActivityRequest request =
        ActivityRequest.newBuilder()
            .addAllSections(
                List.of(
                    Section.TABLES,
                    Section.STATEMENTS,
                    Section.NODES,
                    Section.TOTAL_HISTORY,
                    Section.SLOW_PERIODS))
            .addTableIds(ActivityRecorder.ALL_TABLES)
            .addAllTableIds(tableIds)
            .setMaxStatementCount(MAX_STATEMENT_COUNT_PER_COORDINATOR)
            .build();
    ActivityReport report =
        ActivitySums.mergeReports(ActivityService.fetchReports(cluster, request).join().replies());
    return new Analysis(
        report.getSlowPeriodsList().stream()
            .limit(MAX_SLOW_NODE_COUNT)
            .map(period -> describePeriod(image, period))
            .toList(),
        report.getNodesList().stream()
            .collect(
                groupingBy(
                    NodeLatency::getNodeId,
                    toMap(
                        AnalysisCollector::formatPhase,
                        row ->
                            Math.rint((double) row.getTotalMicros() / (double) row.getCallCount())
                                / 1_000))),
        report.getTablesList().stream()
            .filter(row -> row.getMinuteMillis() != 0)
            .map(row -> new Analysis.MinuteRow(row.getMinuteMillis(), describeLatencies(row)))
            .toList(),
        describeTables(image, tableIds, report),
        report.getStatementsList().stream()
            .limit(MAX_STATEMENT_COUNT)
            .map(AnalysisCollector::describeStatement)
            .toList());
  }

  private List<Analysis.TableRow> describeTables(
      MetadataImage image, List<Long> tableIds, ActivityReport report) {
    Map<Long, TableActivity> activities =
        Maps.uniqueIndex(
            report.getTablesList().stream().filter(row -> row.getMinuteMillis() == 0).toList(),
            TableActivity::getTableId);
    Map<Long, Double> skews =
        skewsByTableId
            .getAll(
                tableIds,
                (ids, _) -> BucketSkew.measureTables(cluster, image, findTables(image, ids)))
            .copy()
            .completeOnTimeout(
                skewsByTableId.synchronous().getAllPresent(tableIds),
                SKEW_TIMEOUT.toMillis(),
                TimeUnit.MILLISECONDS)
            .join();
    long nowMillis = System.currentTimeMillis();
    return List.copyOf(
        Lists.transform(
            findTables(image, tableIds),
            table ->
                new Analysis.TableRow(
                    table.id(),
                    describeLatencies(
                        activities.getOrDefault(table.id(), TableActivity.getDefaultInstance())),
                    TableFigures.computeFreshnessSeconds(image, table, nowMillis),
                    skews.get(table.id()))));
  }

  private static List<Table> findTables(MetadataImage image, Collection<? extends Long> tableIds) {
    return tableIds.stream().flatMap(id -> image.catalog().findTable(id).stream()).toList();
  }

  private static Analysis.SlowNodeRow describePeriod(MetadataImage image, SlowPeriod period) {
    NodeLatency latency = period.getLatency();
    return new Analysis.SlowNodeRow(
        latency.getNodeId(),
        Optional.ofNullable(image.nodes().get(latency.getNodeId()))
            .map(StorageNode::getAddress)
            .orElse("(dropped)"),
        formatPhase(latency),
        period.getOngoing(),
        period.getStartMillis(),
        period.getEndMillis(),
        Timings.computeMeanMillis(latency.getTotalMicros(), latency.getCallCount()),
        Timings.computeMeanMillis(latency.getExpectedMicros(), latency.getCallCount()),
        period.getTableIdsList().stream()
            .flatMap(tableId -> TableFigures.findName(image.catalog(), tableId).stream())
            .map(name -> name.database() + "." + name.table())
            .sorted()
            .toList());
  }

  private static Analysis.Latencies describeLatencies(TableActivity row) {
    return new Analysis.Latencies(
        Timings.estimateMillis(row.getLoads(), 0.99),
        TableFigures.findLongestPhase(row),
        Timings.estimateMillis(row.getQueries(), 0.99));
  }

  private static Analysis.StatementRow describeStatement(StatementActivity row) {
    return new Analysis.StatementRow(
        Ascii.truncate(row.getText(), MAX_STATEMENT_LENGTH, "..."),
        row.getUser(),
        row.getRuns().getCount(),
        (double) row.getRuns().getTotalMicros() / 1_000,
        Timings.estimateMillis(row.getRuns(), 0.99),
        row.getScanCount(),
        row.getScanReason());
  }

  private static String formatPhase(NodeLatency latency) {
    return Ascii.toLowerCase(latency.getPhase().name());
  }
}
