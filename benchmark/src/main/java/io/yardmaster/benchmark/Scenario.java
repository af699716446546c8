package io.yardmaster.benchmark;

import io.yardmaster.benchmark.driver.BackgroundJob;
import io.yardmaster.benchmark.driver.LoadTransport;
import io.yardmaster.benchmark.driver.QueryStyle;
import io.yardmaster.benchmark.driver.ReaderJob;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** What happens during a run; docs/benchmark.md describes each. */
enum Scenario {
  STEADY,
  HOT_TABLE,
  SLOW_COMPACTION,
  MASTER_KILL,
  MASTER_PAUSE,
  RECONNECT,
  COLD_RESTART,
  REPORT_STORM,
  NODE_KILL,
  NODE_PAUSE,
  NODE_SLOW,
  QUERY_BURST,
  PANELS,
  QUERY_COSTS,
  LOOK_UPS,
  ZIPF_LOOK_UPS,
  UNIQUE_QUERIES,
  PREPARED_QUERIES,
  CONNECTION_PER_QUERY,
  ANALYSTS,
  EXPORTS,
  SLOW_READERS,
  HEAVY_REQUESTS,
  OVERLOAD,
  LOAD_BURST,
  BACKFILL,
  BULK_LOAD,
  LARGE_LOADS,
  DDL,
  LARGE_DDL,
  REWRITE,
  SLOW_SENDERS,
  CONNECTION_PER_LOAD,
  TWO_PHASE,
  CHECKPOINTS,
  INSERT,
  EXTERNAL_FAULTS,
  RANDOM_FAULTS;

  Map<String, String> getNodeSettings() {
    return switch (this) {
      case SLOW_COMPACTION -> Map.of("replica_compaction_rate", "2", "node_compaction_rate", "12");
      // Nodes count the interval from their registration, which happens for all of them at once.
      case REPORT_STORM -> Map.of("report_interval", "10s");
      default -> Map.of();
    };
  }

  /** Returns whether the driver must start the cluster, to control or observe its processes. */
  boolean needsOwnCluster() {
    return !getNodeSettings().isEmpty()
        || EnumSet.of(
                MASTER_KILL,
                MASTER_PAUSE,
                RECONNECT,
                COLD_RESTART,
                QUERY_COSTS,
                NODE_KILL,
                NODE_PAUSE,
                NODE_SLOW,
                RANDOM_FAULTS)
            .contains(this);
  }

  boolean restartsCoordinators() {
    return EnumSet.of(MASTER_KILL, RECONNECT, COLD_RESTART, RANDOM_FAULTS).contains(this);
  }

  /** Returns whether its cluster or its tables would distort the figures of another scenario. */
  boolean runsAlone() {
    return this == HOT_TABLE || this == RANDOM_FAULTS || !getNodeSettings().isEmpty();
  }

  LoadTransport getLoadTransport() {
    return switch (this) {
      case DDL -> LoadTransport.NAMED_COLUMNS;
      case SLOW_SENDERS -> LoadTransport.SLOW_BODY;
      case CONNECTION_PER_LOAD -> LoadTransport.CONNECTION_PER_LOAD;
      case TWO_PHASE -> LoadTransport.TWO_PHASE;
      case INSERT -> LoadTransport.INSERT;
      default -> LoadTransport.KEEP_ALIVE;
    };
  }

  QueryStyle getQueryStyle() {
    return switch (this) {
      case UNIQUE_QUERIES -> QueryStyle.UNIQUE_TEXT;
      case PREPARED_QUERIES -> QueryStyle.PREPARED;
      case CONNECTION_PER_QUERY -> QueryStyle.CONNECTION_PER_QUERY;
      default -> QueryStyle.TEXT;
    };
  }

  Optional<ReaderJob> findReaderJob() {
    return switch (this) {
      case ANALYSTS -> Optional.of(ReaderJob.AD_HOC);
      case EXPORTS -> Optional.of(ReaderJob.EXPORT);
      case SLOW_READERS -> Optional.of(ReaderJob.SLOW_EXPORT);
      default -> Optional.empty();
    };
  }

  Optional<BackgroundJob> findBackgroundJob() {
    return switch (this) {
      case BACKFILL -> Optional.of(BackgroundJob.BACKFILL);
      case BULK_LOAD -> Optional.of(BackgroundJob.BULK_LOAD);
      case LARGE_LOADS -> Optional.of(BackgroundJob.LARGE_LOAD);
      case LARGE_DDL -> Optional.of(BackgroundJob.LARGE_DDL);
      case DDL -> Optional.of(BackgroundJob.DDL);
      case REWRITE -> Optional.of(BackgroundJob.REWRITE);
      default -> Optional.empty();
    };
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
