package io.yardmaster.resultcache.store;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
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
  final Counter advances;
  final Counter failedAdvances;
  final Counter evictions;
  final Counter matchingVerifications;
  final Counter differingVerifications;
  private final MeterRegistry registry;

  CacheMetrics(MeterRegistry registry) {
    this.registry = registry;
    hits = createCounter("requests", "hit");
    misses = createCounter("requests", "miss");
    sharedBuilds = registry.counter(PREFIX + "shared");
    scannedBuilds = createCounter("builds", "scanned");
    copiedBuilds = createCounter("builds", "copied");
    failedBuilds = createCounter("builds", "failed");
    advances = createCounter("advances", "advanced");
    failedAdvances = createCounter("advances", "dropped");
    evictions = registry.counter(PREFIX + "evictions");
    matchingVerifications = createCounter("verifications", "equal");
    differingVerifications = createCounter("verifications", "different");
  }

  void registerGauge(String name, Supplier<Number> value) {
    Gauge.builder(PREFIX + name, value).register(registry);
  }

  private Counter createCounter(String name, String result) {
    return registry.counter(PREFIX + name, "result", result);
  }
}
