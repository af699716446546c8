package io.yardmaster.planner;

import io.yardmaster.common.Setting;
import java.util.List;

/** The settings of the planner. */
public final class PlannerSettings {
  public static final Setting<Long> PLAN_CACHE_BYTES =
      Setting.ofBytes(
          "plan_cache_bytes", "64MiB", "Memory for cached query plans; 0 disables the cache.");

  public static final List<Setting<?>> ALL = List.of(PLAN_CACHE_BYTES);

  private PlannerSettings() {}
}
