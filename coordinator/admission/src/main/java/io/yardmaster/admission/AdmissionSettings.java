package io.yardmaster.admission;

import io.yardmaster.common.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The sizes of the memory shares and resource groups. */
public final class AdmissionSettings {
  public static final Setting<Long> MAX_LOAD_MEMORY =
      Setting.ofBytes(
          "max_load_memory",
          "0",
          "Memory for all loads in progress, beyond which loads wait. 0 is a quarter of the heap.");
  public static final Setting<Integer> QUERY_MEMORY_PERCENT =
      Setting.ofInt(
          "query_memory_percent",
          30,
          1,
          "The share of the heap that all running queries together may use on this coordinator. One query may use two thirds of that.");
  public static final Setting<Long> MAX_EXPRESSION_MEMORY_BYTES =
      Setting.ofBytes(
          "query_max_expression_memory_bytes",
          "128MiB",
          "The most memory that the expressions of one query, and of all costly queries of this coordinator together, may need on a storage node. Use at most a quarter of the node's heap.");
  public static final Setting<Path> SPILL_DIRECTORY =
      new Setting<>(
          "query_spill_directory",
          "spill",
          "Where sorts, windows, aggregates and joins keep the rows that do not fit in memory. A relative path is below data_directory.",
          Path::of);
  public static final Setting<Integer> WORKER_THREAD_COUNT =
      Setting.ofInt(
          "query_worker_thread_count",
          4,
          0,
          "The additional threads that large windows and aggregates share on this coordinator. Each takes four, or runs on its query's thread if fewer are free.");
  public static final Setting<Long> MAX_SPILL_BYTES =
      Setting.ofBytes(
          "query_max_spill_bytes",
          "16GiB",
          "The most that all queries together keep in query_spill_directory. They also leave 1 GiB of its disk free.");
  public static final Setting<Long> PLAN_CACHE_BYTES =
      Setting.ofBytes(
          "plan_cache_bytes",
          "64MiB",
          "Memory for cached query plans; at most 4% of the heap is used. 0 disables the cache.");
  public static final Setting<Long> RESULT_CACHE_BYTES =
      Setting.ofBytes(
          "query_result_cache_bytes",
          "8GiB",
          "The size of the result cache; at most a quarter of the heap is used. 0 turns off the cache and the sharing of running scans.");
  public static final Setting<Long> KEY_INDEX_BYTES =
      Setting.ofBytes(
          "key_index_bytes",
          "0",
          "The memory outside the heap for the current rows of upserted keys, with which cached results follow loads without reading the nodes. 0 means a quarter of the heap's size.");
  public static final Setting<Integer> CACHE_BUILD_CONCURRENCY =
      Setting.ofInt(
          "query_result_cache_build_concurrency",
          24,
          1,
          "About how many cores of storage nodes this coordinator uses at once to build maintained results. One build uses at most half.");
  public static final Setting<Integer> SMALL_CONCURRENCY =
      Setting.ofInt(
              "query_small_concurrency",
              64,
              1,
              "The medium queries that run at once on this coordinator, and its point queries on each storage node. Small queries get a quarter as many on each node. Cached results do not count.")
          .asLive();
  public static final Setting<Integer> LARGE_CONCURRENCY =
      Setting.ofInt(
              "query_large_concurrency",
              6,
              1,
              "The large queries that run at once on this coordinator.")
          .asLive();
  public static final Setting<Integer> EXPORT_CONCURRENCY =
      Setting.ofInt(
              "query_export_concurrency",
              1,
              1,
              "The exports that start at once on this coordinator. Each counts until it has waited 250 ms for its client, and waits like a large query.")
          .asLive();
  public static final Setting<Duration> TARGET_PUBLISH_LATENCY =
      Setting.ofDuration(
          "target_publish_latency",
          "20ms",
          "Large scans run on fewer cores of the storage nodes while loads take longer than this from their commit until they are visible.");
  public static final Setting<Duration> TARGET_SCHEDULING_DELAY =
      Setting.ofDuration(
          "target_scheduling_delay",
          "25ms",
          "This coordinator starts fewer cached queries while its tasks wait longer than this for a core. 0s turns that off, and it then also keeps its tables however slow it is.");
  public static final Setting<Duration> SMALL_MAX_QUEUE_DELAY =
      Setting.ofDuration(
              "query_small_max_queue_delay",
              "2s",
              "While a user's small query has waited longer than this for admission, that user's new small queries are refused at once.")
          .asLive();
  public static final Setting<Duration> SMALL_QUEUE_TIMEOUT =
      Setting.ofDuration(
              "query_small_queue_timeout",
              "10s",
              "How long a small query waits for admission before it is refused.")
          .asLive();
  public static final Setting<Duration> LARGE_MAX_QUEUE_DELAY =
      Setting.ofDuration(
              "query_large_max_queue_delay",
              "30s",
              "While a user's large query has waited longer than this for admission, that user's new large queries are refused at once.")
          .asLive();
  public static final Setting<Duration> LARGE_QUEUE_TIMEOUT =
      Setting.ofDuration(
              "query_large_queue_timeout",
              "60s",
              "How long a large query waits for admission before it is refused.")
          .asLive();
  public static final Setting<Integer> MAX_QUEUE_LENGTH =
      Setting.ofInt(
              "query_max_queue_length",
              5_000,
              0,
              "The most requests of each resource group that wait for admission.")
          .asLive();

  public static final List<Setting<?>> ALL =
      List.of(
          MAX_LOAD_MEMORY,
          QUERY_MEMORY_PERCENT,
          MAX_EXPRESSION_MEMORY_BYTES,
          SPILL_DIRECTORY,
          MAX_SPILL_BYTES,
          WORKER_THREAD_COUNT,
          PLAN_CACHE_BYTES,
          RESULT_CACHE_BYTES,
          KEY_INDEX_BYTES,
          CACHE_BUILD_CONCURRENCY,
          SMALL_CONCURRENCY,
          LARGE_CONCURRENCY,
          EXPORT_CONCURRENCY,
          TARGET_PUBLISH_LATENCY,
          TARGET_SCHEDULING_DELAY,
          SMALL_MAX_QUEUE_DELAY,
          SMALL_QUEUE_TIMEOUT,
          LARGE_MAX_QUEUE_DELAY,
          LARGE_QUEUE_TIMEOUT,
          MAX_QUEUE_LENGTH);

  private AdmissionSettings() {}
}
