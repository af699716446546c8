package io.yardmaster.benchmark;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;

/** What happens during a run; docs/benchmark.md describes each. */
enum Scenario {
  STEADY,
  HOT_TABLE,
  SLOW_COMPACTION,
  MASTER_KILL,
  MASTER_PAUSE,
  REPORT_STORM,
  NODE_KILL,
  NODE_PAUSE,
  NODE_SLOW,
  QUERY_BURST,
  LOOK_UPS,
  ZIPF_LOOK_UPS,
  OVERLOAD,
  RANDOM_FAULTS;

  Map<String, String> getNodeSettings() {
    return switch (this) {
      case SLOW_COMPACTION -> Map.of("replica_compaction_rate", "2", "node_compaction_rate", "12");
      // Nodes count the interval from their registration, which happens for all of them at once.
      case REPORT_STORM -> Map.of("report_interval", "10s");
      default -> Map.of();
    };
  }

  /** Returns whether the driver must start the cluster, to configure it or to inject faults. */
  boolean needsOwnCluster() {
    return !EnumSet.of(STEADY, HOT_TABLE, QUERY_BURST, LOOK_UPS, ZIPF_LOOK_UPS, OVERLOAD)
        .contains(this);
  }

  /** Returns whether its cluster or its tables would distort the figures of another scenario. */
  boolean runsAlone() {
    return this == HOT_TABLE || this == RANDOM_FAULTS || !getNodeSettings().isEmpty();
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
