package io.yardmaster.cli;

import io.yardmaster.common.Settings;
import io.yardmaster.server.Coordinator;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that selects a coordinator, with its addresses and secrets. */
public final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The configuration file of a coordinator.")
  Path configFile = Path.of("");

  /** Throws {@code INVALID_SETTING} for an unknown name or an invalid value. */
  public Settings loadSettings() {
    Settings settings = Settings.load(configFile);
    settings.validate(Coordinator.SETTINGS);
    return settings;
  }
}
