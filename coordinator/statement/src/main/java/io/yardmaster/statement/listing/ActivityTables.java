package io.yardmaster.statement.listing;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.planner.context.CatalogRelation.StoredTable;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.planner.context.RowFilter;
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
import io.yardmaster.statement.proto.Timing;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.PeerReplies;
import io.yardmaster.statement.support.TableName;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables of {@code information_schema} with the measurements of all coordinators. A user sees
 * the tables on which they have a privilege, and their own statements.
 */
record ActivityTables(VisibleCatalog catalog, StatementContext context) {
  private record RecentTable(
      TableName name,
      Table table,
      TableActivity activity,
      double seconds,
      Supplier<Map<Long, Double>> skews) {}

  private record TableMinute(TableName name, TableActivity activity) {}

  ActivityTables(VisibleCatalog catalog) {
    this(catalog, catalog.getContext());
  }

  VirtualTable listSlowBackends() {
    return describeLatency(SlowPeriod::getLatency)
        .addText("STATE", period -> period.getOngoing() ? "SLOW" : "ENDED")
        .addTime("START_TIME", catalog.getTimeZone(), SlowPeriod::getStartMillis)
        .addTime("LAST_SLOW_TIME", catalog.getTimeZone(), SlowPeriod::getEndMillis)
        .addText(
            "AFFECTED_TABLES",
            period ->
                period.getTableIdsList().stream()
                    .flatMap(tableId -> findVisibleName(tableId).stream())
                    .map(name -> name.database() + "." + name.table())
                    .sorted()
                    .collect(Collectors.joining(", ")))
        .addText("COORDINATORS", period -> String.join(", ", period.getCoordinatorNamesList()))
        .build(() -> fetchNodeReport(Section.SLOW_PERIODS).getSlowPeriodsList().stream());
  }

  VirtualTable listBackendLatencies() {
    return this.<NodeLatency>describeLatency(latency -> latency)
        .build(
            () ->
                fetchNodeReport(Section.NODES).getNodesList().stream()
                    .sorted(
                        Comparator.comparingLong(NodeLatency::getNodeId)
                            .thenComparing(NodeLatency::getPhase)));
  }

  VirtualTable listRecentTables() {
    Listing<RecentTable> listing =
        describeTable(RecentTable::name)
            .addDouble(
                "LOADS_PER_SECOND", row -> row.activity().getLoads().getCount() / row.seconds())
            .addDouble("ROWS_PER_SECOND", row -> row.activity().getLoadedRowCount() / row.seconds())
            .addDouble(
                "QUERIES_PER_SECOND",
                row -> row.activity().getQueries().getCount() / row.seconds());
    return addTableLatencies(listing, RecentTable::activity)
        .addDouble(
            "FRESHNESS_SECONDS",
            row ->
                TableFigures.computeFreshnessSeconds(
                    context.getImage(), row.table(), context.getStartTime().toEpochMilli()))
        .addDouble("BUCKET_SKEW", row -> row.skews().get().get(row.table().id()))
        .buildFiltered(this::fetchRecentTables);
  }

  VirtualTable listTableHistory() {
    Listing<TableMinute> listing =
        describeTable(TableMinute::name)
            .addTime("START_TIME", catalog.getTimeZone(), row -> row.activity().getMinuteMillis())
            .addInteger("LOADS", row -> row.activity().getLoads().getCount())
            .addInteger("LOADED_ROWS", row -> row.activity().getLoadedRowCount())
            .addInteger("QUERIES", row -> row.activity().getQueries().getCount());
    return addTableLatencies(listing, TableMinute::activity)
        .build(
            () ->
                fetchReport(Section.TABLE_HISTORY).getTablesList().stream()
                    .flatMap(
                        row ->
                            findVisibleName(row.getTableId())
                                .map(name -> new TableMinute(name, row))
                                .stream()));
  }

  VirtualTable listRecentStatements() {
    return describeStatements(new Listing<>(), Section.STATEMENTS);
  }

  VirtualTable listStatementHistory() {
    return describeStatements(
        new Listing<StatementActivity>()
            .addTime("START_TIME", catalog.getTimeZone(), StatementActivity::getMinuteMillis),
        Section.STATEMENT_HISTORY);
  }

  private VirtualTable describeStatements(Listing<StatementActivity> listing, Section section) {
    return listing
        .addText("DIGEST", row -> HexFormat.of().toHexDigits(row.getDigest()))
        .addText("STATEMENT", StatementActivity::getText)
        .addText("USER_NAME", StatementActivity::getUser)
        .addText("SCHEMA_NAME", StatementActivity::getDatabase)
        .addInteger("RUNS", row -> row.getRuns().getCount())
        .addInteger("FAILED_RUNS", row -> row.getRuns().getFailedCount())
        .addDouble("TOTAL_MS", row -> row.getRuns().getTotalMicros() / 1e3)
        .addDouble("QUEUE_MS", row -> row.getQueueMicros() / 1e3)
        .addDouble("P50_MS", row -> Timings.estimateMillis(row.getRuns(), 0.5))
        .addDouble("P99_MS", row -> Timings.estimateMillis(row.getRuns(), 0.99))
        .addInteger("RESULT_ROWS", StatementActivity::getRowCount)
        .addInteger("UNCACHED_RUNS", StatementActivity::getScanCount)
        .addText("UNCACHED_REASON", StatementActivity::getScanReason)
        .build(() -> fetchReport(section).getStatementsList().stream());
  }

  private <T> Listing<T> describeLatency(Function<T, NodeLatency> latency) {
    return new Listing<T>()
        .addInteger("BACKEND_ID", row -> latency.apply(row).getNodeId())
        .addText(
            "ADDRESS",
            row ->
                Optional.ofNullable(context.getImage().nodes().get(latency.apply(row).getNodeId()))
                    .map(StorageNode::getAddress)
                    .orElse(null))
        .addText("PHASE", row -> Ascii.toLowerCase(latency.apply(row).getPhase().name()))
        .addInteger("CALLS", row -> latency.apply(row).getCallCount())
        .addDouble(
            "MEAN_MS",
            row ->
                Timings.computeMeanMillis(
                    latency.apply(row).getTotalMicros(), latency.apply(row).getCallCount()))
        .addDouble(
            "MEDIAN_BACKEND_MS",
            row ->
                Timings.computeMeanMillis(
                    latency.apply(row).getExpectedMicros(), latency.apply(row).getCallCount()))
        .addDouble("MAX_MS", row -> latency.apply(row).getMaxMicros() / 1e3);
  }

  private static <T> Listing<T> describeTable(Function<T, TableName> name) {
    return new Listing<T>()
        .addText("TABLE_SCHEMA", row -> name.apply(row).database())
        .addText("TABLE_NAME", row -> name.apply(row).table());
  }

  private static <T> Listing<T> addTableLatencies(
      Listing<T> listing, Function<T, TableActivity> activity) {
    addTiming(listing, "LOAD", "FAILED_LOADS", activity.andThen(TableActivity::getLoads));
    listing
        .addText("LONGEST_LOAD_PHASE", row -> TableFigures.findLongestPhase(activity.apply(row)))
        .addDouble(
            "LONGEST_LOAD_PHASE_MS",
            row -> TableFigures.computeLongestPhaseMillis(activity.apply(row)));
    addTiming(listing, "QUERY", "FAILED_QUERIES", activity.andThen(TableActivity::getQueries));
    return listing;
  }

  private static <T> void addTiming(
      Listing<T> listing, String prefix, String failureColumn, Function<T, Timing> timing) {
    listing
        .addInteger(failureColumn, row -> timing.apply(row).getFailedCount())
        .addDouble(prefix + "_P50_MS", row -> Timings.estimateMillis(timing.apply(row), 0.5))
        .addDouble(prefix + "_P99_MS", row -> Timings.estimateMillis(timing.apply(row), 0.99));
  }

  /** Idle tables are listed too. The nodes are called only if the query reads the skew. */
  private Stream<RecentTable> fetchRecentTables(RowFilter filter) {
    List<Map.Entry<TableName, Table>> tables =
        catalog
            .listAllRelations(filter)
            .flatMap(
                relation ->
                    relation.content() instanceof StoredTable(Table table)
                        ? Stream.of(Map.entry(relation.name(), table))
                        : Stream.empty())
            .toList();
    ActivityReport report = fetchReport(Section.TABLES);
    Map<Long, TableActivity> activities =
        Maps.uniqueIndex(report.getTablesList(), TableActivity::getTableId);
    Supplier<Map<Long, Double>> skews =
        Suppliers.memoize(
            () ->
                context.awaitResult(
                    BucketSkew.measureTables(
                        context.getCluster(),
                        context.getImage(),
                        Lists.transform(tables, Map.Entry::getValue))));
    return tables.stream()
        .map(
            entry ->
                new RecentTable(
                    entry.getKey(),
                    entry.getValue(),
                    activities.getOrDefault(
                        entry.getValue().id(), TableActivity.getDefaultInstance()),
                    Math.max(1, report.getRecentMillis() / 1e3),
                    skews));
  }

  private Optional<TableName> findVisibleName(long tableId) {
    return TableFigures.findName(context.getImage().catalog(), tableId)
        .filter(
            name ->
                context.getIdentity().canSee(context.getImage(), name.database(), name.table()));
  }

  private ActivityReport fetchNodeReport(Section section) {
    context.getIdentity().checkCanSeeCluster(context.getImage());
    return fetchReport(section);
  }

  private ActivityReport fetchReport(Section section) {
    ActivityRequest.Builder request = ActivityRequest.newBuilder().addSections(section);
    if (!context.getIdentity().hasGlobalPrivilege(context.getImage(), Privilege.ADMIN_PRIV)) {
      request.setUser(context.getIdentity().user()).setAccountId(context.getIdentity().accountId());
    }
    return ActivitySums.mergeReports(
        PeerReplies.awaitReplies(
            context, () -> ActivityService.fetchReports(context.getCluster(), request.build())));
  }
}
