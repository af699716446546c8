package io.yardmaster.benchmark.workload;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;

/** How a table treats rows with equal keys. */
public enum KeyModel {
  DUPLICATE("events", 0.45, 0),
  UNIQUE("shipments", 0.40, 0.8),
  AGGREGATE("totals", 0.15, 0.5);

  final String tablePrefix;
  final double loadShare;

  /** The share of loaded rows whose key exists already. */
  final double updateShare;

  KeyModel(String tablePrefix, double loadShare, double updateShare) {
    this.tablePrefix = tablePrefix;
    this.loadShare = loadShare;
    this.updateShare = updateShare;
  }

  /** Returns the share of the customer's loads that goes to tables of each model. */
  public static Map<KeyModel, Double> getLoadShares() {
    return Maps.toMap(List.of(values()), model -> model.loadShare);
  }
}
