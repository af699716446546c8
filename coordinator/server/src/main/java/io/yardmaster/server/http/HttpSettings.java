package io.yardmaster.server.http;

import io.yardmaster.common.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the HTTP server. */
public final class HttpSettings {
  public static final Setting<Integer> MAX_HTTP_CONNECTIONS =
      Setting.ofInt(
          "max_http_connections",
          10_000,
          1,
          "Number of HTTP connections beyond which a new one replaces the oldest unauthenticated one, or is closed.");
  public static final Setting<Duration> HTTP_IDLE_TIMEOUT =
      Setting.ofDuration(
          "http_idle_timeout",
          "10m",
          "Time after which a silent HTTP connection without a running request is closed.");

  public static final List<Setting<?>> ALL = List.of(MAX_HTTP_CONNECTIONS, HTTP_IDLE_TIMEOUT);

  private HttpSettings() {}
}
