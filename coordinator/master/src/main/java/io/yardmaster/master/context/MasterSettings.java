package io.yardmaster.master.context;

import io.yardmaster.cluster.MinimumFeatureLevel;
import io.yardmaster.common.Setting;
import io.yardmaster.metadata.FeatureLevel;
import java.time.Duration;
import java.util.List;

/** Settings of the master. Give every coordinator the same values. */
public final class MasterSettings {
  public static final Setting<Duration> HEARTBEAT_INTERVAL =
      Setting.ofDuration(
          "node_heartbeat_interval", "1s", "Time between heartbeats to a storage node.");
  public static final Setting<Duration> HEARTBEAT_TIMEOUT =
      Setting.ofDuration(
              "node_heartbeat_timeout",
              "2s",
              "Timeout of one heartbeat. A node is dead after two failed ones in a row.")
          .asLive();
  public static final Setting<Duration> DEAD_NODE_GRACE_PERIOD =
      Setting.ofDuration(
              "dead_node_grace_period",
              "10m",
              "Time for which a node may be dead before its replicas are rebuilt on other nodes.")
          .asLive();
  public static final Setting<Integer> MAX_CONCURRENT_REPAIRS =
      Setting.ofInt(
              "max_concurrent_repairs",
              64,
              1,
              "Tablets that are repaired or moved at the same time.")
          .asLive();
  public static final Setting<Integer> MAX_CLONES_PER_NODE =
      Setting.ofInt(
              "max_clones_per_node",
              4,
              1,
              "Clones that one node sends or receives at the same time.")
          .asLive();
  public static final Setting<Integer> MAX_CONCURRENT_MOVES =
      Setting.ofInt(
              "max_concurrent_moves",
              32,
              0,
              "Tablets that rebalancing moves at the same time. 0 turns rebalancing off.")
          .asLive();
  public static final Setting<Integer> PLACEMENT_GROUP_SIZE =
      Setting.ofInt(
          "placement_group_size",
          8,
          1,
          "Highest number of buckets of a partition that are placed on the same nodes; a hot partition gets fewer. With a higher value, loads and scans call fewer nodes.");
  public static final Setting<Integer> PLACEMENT_PERIOD =
      Setting.ofInt(
          "placement_period",
          8,
          1,
          "Number of consecutive partitions after which a table uses the same nodes again. It bounds the nodes that a scan of many partitions calls.");

  public static final Setting<Boolean> TABLET_VERSION_COUNTERS =
      Setting.ofBoolean(
          "tablet_version_counters",
          true,
          "Gives each tablet of a new partition its own version counter, so that a load writes only to the tablets that get rows. On an adopted tier, it needs a final cut-over.");

  public static final Setting<Integer> DISK_HIGH_WATERMARK_PERCENT =
      Setting.ofInt(
              "disk_high_watermark_percent",
              90,
              1,
              "Disk usage above which a node gets new replicas only if no other can, and gives replicas away.")
          .asLive(percent -> percent <= 100, "at most 100");
  public static final Setting<Duration> RECYCLE_BIN_RETENTION =
      Setting.ofDuration(
              "recycle_bin_retention",
              "1d",
              "Time for which RECOVER can undo a DROP or TRUNCATE. It starts again with each master.")
          .asLive();
  public static final Setting<Integer> MAX_REPLICAS_PER_NODE =
      Setting.ofInt(
              "max_replicas_per_node",
              100_000,
              1,
              "Replicas on one node, including recycled ones, beyond which no partition is created. Repair may reach twice as many.")
          .asLive();

  public static final Setting<Integer> MAX_PRECOMMITTED_ROWSETS_PER_NODE =
      Setting.ofInt(
          "max_precommitted_rowsets_per_node",
          300_000,
          1,
          "Average number of rowsets that staged two-phase loads keep on a node, beyond which pre-commits are refused. At most 5 million apply to the cluster, and four fifths to one table.");
  public static final Setting<Long> MAX_CATALOG_BYTES =
      Setting.ofBytes(
          "max_catalog_bytes",
          "1GiB",
          "Estimated heap for tables, partitions, views and accounts, including recycled ones, beyond which none is added. At most 3/16 of the master's heap applies.");

  public static final Setting<Integer> MAX_RECYCLE_BIN_PERCENT =
      Setting.ofInt(
          "max_recycle_bin_percent",
          50,
          1,
          100,
          "Share of max_replicas_per_node or max_catalog_bytes at which the recycle bin is full, and DROP and TRUNCATE need FORCE.");

  public static final Setting<Duration> ID_BLOCK_TIMEOUT =
      Setting.ofDuration(
          "silent_coordinator_timeout",
          "30s",
          "Time after which the uncommitted loads of a silent coordinator are aborted.");
  public static final Setting<Integer> BOOTSTRAP_FEATURE_LEVEL =
      Setting.ofInt(
          "bootstrap_feature_level",
          FeatureLevel.HIGHEST,
          MinimumFeatureLevel.LEVEL,
          FeatureLevel.HIGHEST,
          "Feature level of a new cluster. A lower one lets coordinators of an earlier release join.");
  public static final Setting<Boolean> BOOTSTRAP_FOR_ADOPTION =
      Setting.ofBoolean(
          "bootstrap_for_adoption",
          false,
          "Makes a new cluster refuse clients retryably until `adopt run` has ended.");

  public static final List<Setting<?>> ALL =
      List.of(
          HEARTBEAT_INTERVAL,
          HEARTBEAT_TIMEOUT,
          DEAD_NODE_GRACE_PERIOD,
          MAX_CONCURRENT_REPAIRS,
          MAX_CLONES_PER_NODE,
          MAX_CONCURRENT_MOVES,
          PLACEMENT_GROUP_SIZE,
          PLACEMENT_PERIOD,
          TABLET_VERSION_COUNTERS,
          DISK_HIGH_WATERMARK_PERCENT,
          RECYCLE_BIN_RETENTION,
          MAX_REPLICAS_PER_NODE,
          MAX_PRECOMMITTED_ROWSETS_PER_NODE,
          MAX_CATALOG_BYTES,
          MAX_RECYCLE_BIN_PERCENT,
          ID_BLOCK_TIMEOUT,
          BOOTSTRAP_FEATURE_LEVEL,
          BOOTSTRAP_FOR_ADOPTION);

  private MasterSettings() {}
}
