package io.yardmaster.benchmark.production.traffic;

import io.yardmaster.benchmark.production.data.BodyEncoder;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.LoadFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Creates each encoder once. Thread-safe. */
public final class BodyEncoders {
  private record Key(FactTable table, boolean isPartial, LoadFormat format) {}

  private final Map<Key, BodyEncoder> encoders = new ConcurrentHashMap<>();

  BodyEncoder getEncoder(Dataset dataset, FactTable table, boolean isPartial, LoadFormat format) {
    return encoders.computeIfAbsent(
        new Key(table, isPartial, format), _ -> new BodyEncoder(dataset, table, isPartial, format));
  }
}
