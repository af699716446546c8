package io.yardmaster.query;

import io.yardmaster.common.Setting;
import java.util.List;

/** The settings of query execution. */
public final class QuerySettings {
  public static final Setting<Integer> SHUFFLE_WIDTH =
      Setting.ofInt(
          "query_shuffle_width",
          16,
          1,
          "The most storage nodes that receive the rows of a shuffle.");
  public static final Setting<Integer> SCAN_PARALLELISM =
      Setting.ofInt(
          "query_scan_parallelism",
          4,
          1,
          "The most cores of a storage node that one large scan uses, less those that this coordinator's other large scans use there.");
  public static final Setting<Long> MAX_BROADCAST_BYTES =
      Setting.ofBytes(
          "query_max_broadcast_bytes",
          "2MiB",
          "The largest join input that the coordinator sends to the nodes. A larger one moves between nodes.");
  public static final Setting<Long> MAX_GATHER_BYTES =
      Setting.ofBytes(
          "query_max_gather_bytes",
          "8MiB",
          "The most partial aggregates or join input that the coordinator takes before it moves the operator to the nodes.");
  public static final Setting<Long> MAX_FRAGMENT_MEMORY_BYTES =
      Setting.ofBytes(
          "query_max_fragment_memory_bytes",
          "170MiB",
          "The most memory of a fragment that aggregates, joins or sorts strings on a storage node. More than a sixth of the node's heap can exhaust it.");
  public static final Setting<Long> RESULT_BUFFER_BYTES =
      Setting.ofBytes(
          "query_result_buffer_bytes",
          "256KiB",
          "How much of a result is computed before its first row is sent. Until then a query survives the loss of any stream.");
  public static final Setting<Boolean> HEDGING_ENABLED =
      Setting.ofBoolean(
              "query_hedging_enabled",
              true,
              "Whether a scan that is much slower than usual is also sent to other replicas.")
          .asLive();
  public static final Setting<Integer> LARGE_TABLET_COUNT =
      Setting.ofInt(
          "query_large_tablet_count",
          1_024,
          1,
          "A query that scans more tablets, not counting cached results, is admitted as a large query.");
  public static final Setting<Integer> LARGE_ROW_COUNT =
      Setting.ofInt(
          "query_large_row_count",
          5_000_000,
          1,
          "A query whose tablets store more rows, not counting cached results, is admitted as a large query.");

  public static final List<Setting<?>> ALL =
      List.of(
          SHUFFLE_WIDTH,
          SCAN_PARALLELISM,
          MAX_BROADCAST_BYTES,
          MAX_GATHER_BYTES,
          MAX_FRAGMENT_MEMORY_BYTES,
          RESULT_BUFFER_BYTES,
          HEDGING_ENABLED,
          LARGE_TABLET_COUNT,
          LARGE_ROW_COUNT);

  private QuerySettings() {}
}
