package io.yardmaster.adoption.command;

import io.yardmaster.adoption.ClusterConnection;
import io.yardmaster.common.Settings;
import io.yardmaster.server.Coordinator;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that selects a cluster and proves the right to administer it. */
final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description =
          "The configuration file of one of the Yardmaster coordinators, for its addresses and secrets.")
  Path configFile = Path.of("");

  ClusterConnection openConnection() {
    return new ClusterConnection(loadSettings());
  }

  Settings loadSettings() {
    Settings settings = Settings.load(configFile);
    settings.validate(Coordinator.SETTINGS);
    return settings;
  }
}
