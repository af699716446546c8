package io.yardmaster.query;

import io.yardmaster.common.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of query execution. */
public final class QuerySettings {
  public static final Setting<Integer> MEMORY_PERCENT =
      Setting.ofInt(
          "query_memory_percent",
          30,
          1,
          "The share of the heap that all running queries together may use on this coordinator. One query may use two thirds of that.");
  public static final Setting<Integer> SHUFFLE_WIDTH =
      Setting.ofInt(
          "query_shuffle_width",
          16,
          1,
          "The most storage nodes that receive the rows of a shuffle.");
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
  public static final Setting<Long> RESULT_BUFFER_BYTES =
      Setting.ofBytes(
          "query_result_buffer_bytes",
          "256KiB",
          "How much of a result is computed before its first row is sent. Until then a query survives the loss of any stream.");
  public static final Setting<Long> RESULT_CACHE_BYTES =
      Setting.ofBytes(
          "query_result_cache_bytes",
          "256MiB",
          "The size of the cache of results by fragment, partition and version; at most an eighth of the heap is used. 0 turns off the cache and the sharing of running scans.");
  public static final Setting<Boolean> HEDGING_ENABLED =
      Setting.ofBoolean(
          "query_hedging_enabled",
          true,
          "Whether a scan that is much slower than usual is also sent to other replicas.");
  public static final Setting<Integer> LARGE_TABLET_COUNT =
      Setting.ofInt(
          "query_large_tablet_count",
          1_024,
          1,
          "A query that scans more tablets is admitted as a large query.");
  public static final Setting<Integer> LARGE_ROW_COUNT =
      Setting.ofInt(
          "query_large_row_count",
          5_000_000,
          1,
          "A query whose tablets store more rows is admitted as a large query.");
  public static final Setting<Integer> SMALL_CONCURRENCY =
      Setting.ofInt(
          "query_small_concurrency",
          64,
          1,
          "The small queries that run at once on this coordinator. Look-ups do not count.");
  public static final Setting<Integer> LARGE_CONCURRENCY =
      Setting.ofInt(
          "query_large_concurrency",
          6,
          1,
          "The large queries that run at once on this coordinator.");
  public static final Setting<Integer> EXPORT_CONCURRENCY =
      Setting.ofInt(
          "query_export_concurrency",
          1,
          1,
          "The exports that start at once on this coordinator. Each counts until 250 ms after its first rows, and waits like a large query.");

  public static final Setting<Duration> SMALL_MAX_QUEUE_DELAY =
      Setting.ofDuration(
          "query_small_max_queue_delay",
          "2s",
          "While a user's small query has waited longer than this for admission, that user's new small queries are refused at once.");

  public static final Setting<Duration> SMALL_QUEUE_TIMEOUT =
      Setting.ofDuration(
          "query_small_queue_timeout",
          "10s",
          "How long a small query waits for admission before it is refused.");
  public static final Setting<Duration> LARGE_MAX_QUEUE_DELAY =
      Setting.ofDuration(
          "query_large_max_queue_delay",
          "30s",
          "While a user's large query has waited longer than this for admission, that user's new large queries are refused at once.");

  public static final Setting<Duration> LARGE_QUEUE_TIMEOUT =
      Setting.ofDuration(
          "query_large_queue_timeout",
          "60s",
          "How long a large query waits for admission before it is refused.");
  public static final Setting<Integer> MAX_QUEUE_LENGTH =
      Setting.ofInt(
          "query_max_queue_length",
          5_000,
          0,
          "The most queries of each class that wait for admission.");

  public static final List<Setting<?>> ALL =
      List.of(
          MEMORY_PERCENT,
          SHUFFLE_WIDTH,
          MAX_BROADCAST_BYTES,
          MAX_GATHER_BYTES,
          RESULT_BUFFER_BYTES,
          RESULT_CACHE_BYTES,
          HEDGING_ENABLED,
          LARGE_TABLET_COUNT,
          LARGE_ROW_COUNT,
          SMALL_CONCURRENCY,
          LARGE_CONCURRENCY,
          EXPORT_CONCURRENCY,
          SMALL_MAX_QUEUE_DELAY,
          SMALL_QUEUE_TIMEOUT,
          LARGE_MAX_QUEUE_DELAY,
          LARGE_QUEUE_TIMEOUT,
          MAX_QUEUE_LENGTH);

  private QuerySettings() {}
}
