package io.yardmaster.statement.activity;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A mutable value for each of a bounded number of keys. When it is full, it evicts the half with
 * the lowest cost, so a flood of cheap keys cannot displace a costly one. Thread-safe.
 */
final class Accumulators<K, V> {
  private final Map<K, V> values = new ConcurrentHashMap<>();
  private final int maxKeyCount;
  private final ToLongFunction<V> costFunction;

  Accumulators(int maxKeyCount, ToLongFunction<V> costFunction) {
    this.maxKeyCount = maxKeyCount;
    this.costFunction = costFunction;
  }

  void updateValue(K key, Function<K, V> factory, Consumer<V> update) {
    V value = values.get(key);
    if (value == null) {
      if (values.size() >= maxKeyCount) {
        evictCheaperHalf();
      }
      value = values.computeIfAbsent(key, factory);
    }
    synchronized (value) {
      update.accept(value);
    }
  }

  /** {@code reader} must return an immutable copy. */
  <T> List<T> listValues(Function<V, T> reader) {
    return values.values().stream().map(value -> readValue(value, reader)).toList();
  }

  private synchronized void evictCheaperHalf() {
    if (values.size() >= maxKeyCount) {
      Maps.transformValues(values, value -> readValue(value, costFunction::applyAsLong))
          .entrySet()
          .stream()
          .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
          .sorted(Map.Entry.comparingByValue())
          .limit(maxKeyCount / 2)
          .forEach(entry -> values.remove(entry.getKey()));
    }
  }

  private <T> T readValue(V value, Function<V, T> reader) {
    synchronized (value) {
      return reader.apply(value);
    }
  }
}
