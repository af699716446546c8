package io.yardmaster.cli;

import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.raft.JournalAdministration;
import io.yardmaster.server.Coordinator;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that act on one coordinator, named by its configuration file. */
final class CoordinatorCommands {
  private CoordinatorCommands() {}

  abstract static class ConfiguredCommand implements Runnable {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The coordinator's configuration file.")
    Path configFile = Path.of("");

    Settings loadSettings() {
      return Settings.load(configFile);
    }
  }

  @Command(name = "coordinator", description = "Runs one coordinator in the foreground.")
  static final class Run extends ConfiguredCommand {
    @Override
    public void run() {
      Coordinator coordinator = Coordinator.start(loadSettings());
      Runtime.getRuntime().addShutdownHook(new Thread(coordinator::close, "shutdown"));
      coordinator.awaitRemoval();
    }
  }

  @Command(
      name = "bootstrap",
      description = "Prepares the empty data directory of an initial voter of a new cluster.")
  static final class Bootstrap extends ConfiguredCommand {
    @Override
    public void run() {
      Settings settings = loadSettings();
      JournalAdministration.bootstrap(
          settings.get(CoordinatorSettings.DATA_DIRECTORY), settings.get(ConsensusSettings.PEERS));
    }
  }

  @Command(
      name = "force-recovery",
      description =
          "Lets a restarted voter trust its disk without hearing from all other voters. If the disk is outdated, acknowledged loads can be lost.")
  static final class ForceRecovery extends ConfiguredCommand {
    @Override
    public void run() {
      JournalAdministration.forceRecovery(loadSettings().get(CoordinatorSettings.DATA_DIRECTORY));
    }
  }
}
