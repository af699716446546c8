package io.yardmaster.benchmark.production.traffic;

import io.yardmaster.benchmark.driver.TrafficResult;
import io.yardmaster.benchmark.production.data.Attributes;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.LoadFormat;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.benchmark.production.data.TableKind;
import io.yardmaster.benchmark.production.query.TableQueries;
import java.util.List;
import java.util.Map;

/** Loads of one size and kind into one partition, beside panels over all its rows. */
public final class SingleTableWorkload implements Workload {
  /** What the loads do. */
  public enum Writes {
    APPEND(TableKind.EVENTS, 0),
    UPSERT(TableKind.SHIPMENTS, 0.8),
    PARTIAL(TableKind.SHIPMENTS, 0.8),
    AGGREGATE(TableKind.TOTALS, 0.8);

    private final TableKind tableKind;
    private final double existingShare;

    Writes(TableKind tableKind, double existingShare) {
      this.tableKind = tableKind;
      this.existingShare = existingShare;
    }
  }

  /** The rows are plain: see {@link Attributes}. */
  public record Settings(
      Writes writes,
      int columnCount,
      int bucketCount,
      int preloadRowCount,
      LoadFormat format,
      boolean isCompressed,
      LoadStream.Arrivals arrivals,
      double loadsPerSecond,
      int rowsPerLoad,
      double queriesPerSecond,
      double uncachedQueriesPerSecond) {}

  private final Settings settings;
  private final Dataset dataset;
  private final LoadSpec load;
  private final double loadBytes;

  public SingleTableWorkload(Settings settings, Domains domains, BodyEncoders encoders, long seed) {
    this.settings = settings;
    FactTable table =
        new FactTable(
            "hot_table",
            settings.writes().tableKind,
            settings.columnCount(),
            new Attributes(domains.getClock(), /* isPlain= */ true),
            1,
            settings.bucketCount());
    dataset = new Dataset(List.of(table), domains, seed, settings.preloadRowCount());
    boolean isPartial = settings.writes() == Writes.PARTIAL;
    load =
        new LoadSpec(
            dataset,
            table,
            isPartial,
            List.of(0),
            settings.rowsPerLoad(),
            settings.writes().existingShare,
            settings.format(),
            settings.isCompressed());
    loadBytes =
        settings.rowsPerLoad()
            * encoders.getEncoder(dataset, table, isPartial, settings.format()).getBytesPerRow();
  }

  @Override
  public Map<Dataset, Double> getBytesPerSecondByDataset() {
    return Map.of(dataset, loadBytes * settings.loadsPerSecond());
  }

  @Override
  public List<PlannedLoad> planPreload(Dataset preloaded) {
    return Workload.planHistory(preloaded, load.table(), 0, preloaded.getHistoryKeyCount(), 0);
  }

  @Override
  public List<LoadStream> listLoadStreams() {
    // Compressing takes about four times as long as generating.
    double cost = settings.isCompressed() ? 5 * loadBytes : loadBytes;
    return List.of(new LoadStream(settings.arrivals(), settings.loadsPerSecond(), cost, _ -> load));
  }

  @Override
  public List<QueryStream> listQueryStreams() {
    return List.of(
        QueryStream.ofTemplates(
            TrafficResult.PANELS,
            false,
            settings.queriesPerSecond(),
            TableQueries.SINGLE_TABLE_PANELS,
            _ -> dataset,
            false),
        QueryStream.ofTemplates(
            "uncached_queries",
            true,
            settings.uncachedQueriesPerSecond(),
            List.of(TableQueries.UNCACHED),
            _ -> dataset,
            false));
  }
}
