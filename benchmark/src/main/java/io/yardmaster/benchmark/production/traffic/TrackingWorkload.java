package io.yardmaster.benchmark.production.traffic;

import io.yardmaster.benchmark.production.data.Attributes;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.LoadFormat;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.benchmark.production.data.TableKind;
import io.yardmaster.benchmark.production.query.TrackingQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Shipments and their scans, which both change, under BI queries and selective queries. */
public final class TrackingWorkload implements Workload {
  /** The load bytes that cost a driver about as much as one query. */
  private static final double BYTES_PER_QUERY = 20_000;

  private static final int COLUMN_COUNT = 12;
  private static final int ROWS_PER_LOAD = 2000;
  private static final double BYTES_PER_ROW = 200;
  private static final double SCAN_SHARE = 0.6;
  private static final double EXISTING_SHIPMENT_SHARE = 0.8;

  /** {@code preloadRowCount} counts the rows of both tables. */
  public record Settings(
      int preloadRowCount,
      int bucketCount,
      double changedRowsPerSecond,
      double biQueriesPerSecond,
      double selectiveQueriesPerSecond) {}

  private final Settings settings;
  private final FactTable shipments;
  private final FactTable scans;
  private final Dataset dataset;

  public TrackingWorkload(Settings settings, Domains domains, long seed) {
    this.settings = settings;
    Attributes attributes = new Attributes(domains.getClock(), /* isPlain= */ false);
    shipments =
        new FactTable(
            "shipments",
            TableKind.TRACKED_SHIPMENTS,
            COLUMN_COUNT + 1,
            attributes,
            1,
            settings.bucketCount());
    scans =
        new FactTable(
            "scan_events",
            TableKind.SCANS,
            COLUMN_COUNT,
            attributes,
            Dataset.HISTORY_DAY_COUNT + 1,
            settings.bucketCount());
    dataset =
        new Dataset(
            List.of(shipments, scans),
            domains,
            seed,
            settings.preloadRowCount() / (1 + Dataset.HISTORY_SCANS_PER_SHIPMENT));
  }

  @Override
  public Map<Dataset, Double> getBytesPerSecondByDataset() {
    double queryRate = settings.biQueriesPerSecond() + settings.selectiveQueriesPerSecond();
    return Map.of(
        dataset, settings.changedRowsPerSecond() * BYTES_PER_ROW + queryRate * BYTES_PER_QUERY);
  }

  @Override
  public List<PlannedLoad> planPreload(Dataset preloaded) {
    int keyCount = preloaded.getHistoryKeyCount();
    List<PlannedLoad> loads =
        new ArrayList<>(Workload.planHistory(preloaded, shipments, 0, keyCount, 0));
    for (int step = 0; step < Dataset.HISTORY_SCANS_PER_SHIPMENT; step++) {
      loads.addAll(Workload.planHistory(preloaded, scans, 0, keyCount, step));
    }
    return loads;
  }

  @Override
  public List<LoadStream> listLoadStreams() {
    int rowCount = (int) Math.clamp(settings.changedRowsPerSecond() / 10, 1, ROWS_PER_LOAD);
    return List.of(
        new LoadStream(
            LoadStream.Arrivals.POISSON,
            settings.changedRowsPerSecond() / rowCount,
            rowCount * BYTES_PER_ROW,
            random -> drawLoad(rowCount, random)));
  }

  @Override
  public List<QueryStream> listQueryStreams() {
    double searchRate = settings.biQueriesPerSecond() / (TrackingQueries.BI_QUERIES.size() + 1);
    return List.of(
        QueryStream.ofTemplates(
            "bi_queries",
            false,
            settings.biQueriesPerSecond() - searchRate,
            TrackingQueries.BI_QUERIES,
            _ -> dataset,
            false),
        QueryStream.ofTemplates(
            "substring_searches",
            true,
            searchRate,
            List.of(TrackingQueries.SUBSTRING_SEARCH),
            _ -> dataset,
            false),
        QueryStream.ofTemplates(
            "selective_queries",
            false,
            settings.selectiveQueriesPerSecond(),
            TrackingQueries.SELECTIVE_QUERIES,
            _ -> dataset,
            true));
  }

  /** Only full upserts create shipments, so every scan has a shipment with all columns. */
  private LoadSpec drawLoad(int rowCount, RandomGenerator random) {
    boolean isScan = random.nextDouble() < SCAN_SHARE;
    boolean isPartial = !isScan && random.nextBoolean();
    return new LoadSpec(
        dataset,
        isScan ? scans : shipments,
        isPartial,
        List.of(0),
        rowCount,
        isScan || isPartial ? 1 : EXISTING_SHIPMENT_SHARE,
        random.nextBoolean() ? LoadFormat.CSV : LoadFormat.JSON_LINES,
        false);
  }
}
