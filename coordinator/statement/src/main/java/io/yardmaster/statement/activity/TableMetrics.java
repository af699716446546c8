package io.yardmaster.statement.activity;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.statement.support.TableName;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The metrics of the tables that {@code metrics_tables} selects. Thread-safe. */
public final class TableMetrics {
  static final int MAX_TABLE_COUNT = 100;

  private record Meters(
      TableName name,
      Timer loads,
      Timer queries,
      Counter rows,
      Counter failedLoads,
      Counter failedQueries,
      Gauge freshness) {
    Stream<Meter> listMeters() {
      return Stream.of(loads, queries, rows, failedLoads, failedQueries, freshness);
    }
  }

  private final MeterRegistry registry;
  private final Supplier<MetadataImage> imageSupplier;
  private volatile Map<Long, Meters> metersByTableId = Map.of();

  public TableMetrics(MeterRegistry registry, Supplier<MetadataImage> imageSupplier) {
    this.registry = registry;
    this.imageSupplier = imageSupplier;
  }

  public void recordLoad(long tableId, long rowCount, long durationNanos, boolean hasFailed) {
    Meters meters = metersByTableId.get(tableId);
    if (meters != null && hasFailed) {
      meters.failedLoads().increment();
    } else if (meters != null) {
      meters.loads().record(durationNanos, TimeUnit.NANOSECONDS);
      meters.rows().increment((double) rowCount);
    }
  }

  public void recordQuery(Collection<Long> tableIds, long durationNanos, boolean hasFailed) {
    for (Long tableId : tableIds) {
      Meters meters = metersByTableId.get(tableId);
      if (meters != null && hasFailed) {
        meters.failedQueries().increment();
      } else if (meters != null) {
        meters.queries().record(durationNanos, TimeUnit.NANOSECONDS);
      }
    }
  }

  /** Returns nothing unless the table is selected. */
  Optional<TableName> findName(long tableId) {
    return Optional.ofNullable(metersByTableId.get(tableId)).map(Meters::name);
  }

  /** Follows created, renamed and dropped tables. Earlier patterns take precedence. */
  synchronized void selectTables(List<TableName> patterns) {
    Catalog catalog = imageSupplier.get().catalog();
    Map<Long, TableName> names = new LinkedHashMap<>();
    patterns.stream()
        .flatMap(pattern -> expandPattern(catalog, pattern))
        .distinct()
        .limit(MAX_TABLE_COUNT)
        .forEachOrdered(
            name -> names.put(catalog.getTable(name.database(), name.table()).id(), name));
    Map<Long, Meters> selected = new HashMap<>();
    metersByTableId.forEach(
        (tableId, meters) -> {
          if (meters.name().equals(names.get(tableId))) {
            selected.put(tableId, meters);
          } else {
            meters.listMeters().forEach(registry::remove);
          }
        });
    names.forEach(
        (tableId, name) -> selected.computeIfAbsent(tableId, _ -> createMeters(tableId, name)));
    metersByTableId = Map.copyOf(selected);
  }

  private static Stream<TableName> expandPattern(Catalog catalog, TableName pattern) {
    return catalog.findDatabase(pattern.database()).stream()
        .flatMap(
            database ->
                pattern.table().equals(ActivitySettings.WILDCARD)
                    ? database.tableIds().keySet().stream().sorted()
                    : Stream.of(pattern.table()).filter(database.tableIds()::containsKey))
        .map(table -> new TableName(pattern.database(), table));
  }

  private Meters createMeters(long tableId, TableName name) {
    Tags tags = Tags.of("database", name.database(), "table", name.table());
    return new Meters(
        name,
        Timer.builder("yardmaster.table.load.duration")
            .description("Successful loads of the table that this coordinator has received")
            .tags(tags)
            .register(registry),
        Timer.builder("yardmaster.table.query.duration")
            .description("Successful queries of the table that this coordinator has received")
            .tags(tags)
            .register(registry),
        createCounter("loaded.rows", "Rows of the table's successful loads", tags),
        createCounter("failed.loads", "Failed loads of the table", tags),
        createCounter("failed.queries", "Failed queries of the table", tags),
        Gauge.builder("yardmaster.table.freshness.seconds", () -> computeFreshnessSeconds(tableId))
            .description("Time since a load of the table last became visible; NaN if none has")
            .tags(tags)
            .register(registry));
  }

  private Counter createCounter(String name, String description, Tags tags) {
    return Counter.builder("yardmaster.table." + name)
        .description(description)
        .tags(tags)
        .register(registry);
  }

  private double computeFreshnessSeconds(long tableId) {
    MetadataImage image = imageSupplier.get();
    return image
        .catalog()
        .findTable(tableId)
        .map(
            table -> TableFigures.computeFreshnessSeconds(image, table, System.currentTimeMillis()))
        .orElse(Double.NaN);
  }
}
