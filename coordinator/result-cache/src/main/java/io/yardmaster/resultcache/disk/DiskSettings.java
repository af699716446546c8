package io.yardmaster.resultcache.disk;

import com.google.common.collect.ImmutableList;
import io.yardmaster.common.Setting;

/** The settings of {@link DiskCache}. */
public final class DiskSettings {
  public static final Setting<Long> MAX_BYTES =
      Setting.ofBytes(
          "query_result_cache_disk_bytes",
          "8GiB",
          "The space in data_directory/result-cache, from which the cache is restored after a restart. 0 turns that off, and deletes the files.");

  public static final Setting<Long> WRITE_RATE =
      Setting.ofBytes(
          "query_result_cache_disk_write_rate",
          "16MiB",
          "How many bytes a second the result cache writes to disk on average, except while the coordinator stops.");

  public static final Setting<Integer> MIN_ROW_COUNT =
      Setting.ofInt(
          "query_result_cache_disk_min_rows",
          100_000,
          0,
          "Only the cached results of partitions with at least this many rows are written to disk.");

  public static final ImmutableList<Setting<?>> ALL =
      ImmutableList.of(MAX_BYTES, WRITE_RATE, MIN_ROW_COUNT);

  private DiskSettings() {}
}
