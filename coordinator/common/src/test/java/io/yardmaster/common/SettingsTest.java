package io.yardmaster.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsTest {
  private static final Setting<Duration> TIMEOUT = Setting.ofDuration("timeout", "2s", "");
  private static final Setting<Long> BUFFER = Setting.ofBytes("buffer", "1KiB", "");

  @Test
  void readsUnitsFromFile(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("a.properties"), "# Comment\r\nbuffer = 3 mib \r\n");

    Settings settings = Settings.load(file);

    assertThat(settings.get(BUFFER)).isEqualTo(3L << 20);
    assertThat(settings.get(TIMEOUT)).isEqualTo(Duration.ofSeconds(2));
  }

  @Test
  void namesInvalidSetting() {
    assertThatThrownBy(() -> Settings.DEFAULTS.with(TIMEOUT, "30").validate(List.of(TIMEOUT)))
        .hasMessage("Invalid setting timeout=30: expected a duration such as 500ms, 30s or 5m");
  }

  @Test
  void namesUnknownSettingWithoutItsValue() {
    assertThatThrownBy(() -> Settings.of(Map.of("pasword", "secret")).validate(List.of(TIMEOUT)))
        .hasMessageContainingAll("Unknown setting: pasword.", "CHANGELOG.md");
  }

  @Test
  void followsOnlyValidOverridesOfLiveSettings() {
    Setting<Duration> live = TIMEOUT.asLive();
    LiveOverrides overrides = new LiveOverrides(List.of(live, BUFFER));
    Settings settings =
        Settings.DEFAULTS.withOverrides(overrides).with(live, "2s").with(BUFFER, "5");

    overrides.replaceValues(Map.of(live.name(), "7s", BUFFER.name(), "1", "unknown", "1"));

    assertThat(settings.get(live)).isEqualTo(Duration.ofSeconds(7));
    assertThat(settings.get(BUFFER)).isEqualTo(5);

    overrides.replaceValues(Map.of(live.name(), "soon"));

    assertThat(settings.get(live)).isEqualTo(Duration.ofSeconds(2));
  }

  @Test
  void limitsDurationToOneHundredYears() {
    assertThat(Settings.DEFAULTS.with(TIMEOUT, "999999d").get(TIMEOUT))
        .isEqualTo(Duration.ofDays(36_500));
  }
}
