package io.yardmaster.server.monitoring;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The registry of a coordinator, with the metrics of its process. */
public final class Metrics implements AutoCloseable {
  /** From 1 ms to 65 s. Fixed bounds let histograms be added up across coordinators. */
  private static final int LATENCY_BUCKET_COUNT = 17;

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics collectorMetrics = new JvmGcMetrics();

  private static final class LatencyBuckets implements MeterFilter {
    @Override
    public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
      if (id.getType() != Meter.Type.TIMER) {
        return config;
      }
      double[] boundsNanos =
          IntStream.range(0, LATENCY_BUCKET_COUNT)
              .mapToDouble(exponent -> Math.scalb(1e6, exponent))
              .toArray();
      return DistributionStatisticConfig.builder()
          .serviceLevelObjectives(boundsNanos)
          .build()
          .merge(config);
    }
  }

  public Metrics(Path dataDirectory) {
    registry.config().meterFilter(new LatencyBuckets()).meterFilter(new MetricDescriptions());
    Stream.of(
            collectorMetrics,
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics(),
            new FootprintMetrics(dataDirectory),
            new DiskSpaceMetrics(dataDirectory.toFile()))
        .forEach(binder -> binder.bindTo(registry));
  }

  public PrometheusMeterRegistry getRegistry() {
    return registry;
  }

  @Override
  public void close() {
    collectorMetrics.close();
    registry.close();
  }
}
