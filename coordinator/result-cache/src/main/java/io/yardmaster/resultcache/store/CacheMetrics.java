package io.yardmaster.resultcache.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.Supplier;

/** The counters of the result cache. Thread-safe. */
final class CacheMetrics {
  private static final String PREFIX = "yardmaster.query.result_cache.";

  final Counter hits;
  final Counter misses;
  final Counter sharedBuilds;
  final Counter scannedBuilds;
  final Counter copiedBuilds;
  final Counter failedBuilds;
  final Counter deferredBuilds;
  final Counter advances;
  final Counter failedAdvances;
  final Counter grantedBypasses;
  final Counter refusedBypasses;
  final Counter evictions;
  final Counter matchingVerifications;
  final Counter differingVerifications;
  final Counter scannedRows;
  final Counter mergedRows;
  final Timer buildTime;
  private final MeterRegistry registry;
  private final Map<MissCause, DistributionSummary> missCosts;

  CacheMetrics(MeterRegistry registry) {
    this.registry = registry;
    hits = createCounter("requests", "hit");
    misses = createCounter("requests", "miss");
    sharedBuilds = registry.counter(PREFIX + "shared");
    scannedBuilds = createCounter("builds", "scanned");
    copiedBuilds = createCounter("builds", "copied");
    failedBuilds = createCounter("builds", "failed");
    deferredBuilds = createCounter("builds", "deferred");
    advances = createCounter("advances", "advanced");
    failedAdvances = createCounter("advances", "dropped");
    grantedBypasses = createCounter("bypasses", "granted");
    refusedBypasses = createCounter("bypasses", "refused");
    evictions = registry.counter(PREFIX + "evictions");
    matchingVerifications = createCounter("verifications", "equal");
    differingVerifications = createCounter("verifications", "different");
    missCosts =
        Maps.toMap(
            EnumSet.allOf(MissCause.class),
            cause ->
                registry.summary(PREFIX + "missed_rows", "cause", Ascii.toLowerCase(cause.name())));
    scannedRows = createCounter("build_rows", "scanned");
    mergedRows = createCounter("build_rows", "merged");
    buildTime = registry.timer(PREFIX + "build_time");
  }

  void recordMiss(MissCause cause, PartitionTablets tablets) {
    requireNonNull(missCosts.get(cause)).record((double) tablets.estimateScanCost());
  }

  void registerGauge(String name, Supplier<Number> value) {
    Gauge.builder(PREFIX + name, value).register(registry);
  }

  private Counter createCounter(String name, String result) {
    return registry.counter(PREFIX + name, "result", result);
  }
}
