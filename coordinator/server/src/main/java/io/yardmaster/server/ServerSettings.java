package io.yardmaster.server;

import io.yardmaster.common.Setting;
import java.time.Duration;
import java.util.List;

/** The settings that both client ports share. */
public final class ServerSettings {
  public static final Setting<Duration> DRAIN_TIMEOUT =
      Setting.ofDuration(
          "drain_timeout",
          "25s",
          "How long a coordinator that is stopped or dropped lets its running loads and statements finish.");

  public static final List<Setting<?>> ALL = List.of(DRAIN_TIMEOUT);

  private ServerSettings() {}
}
