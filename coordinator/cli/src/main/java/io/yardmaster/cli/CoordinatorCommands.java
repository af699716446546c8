package io.yardmaster.cli;

import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.raft.JournalAdministration;
import io.yardmaster.server.Coordinator;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The commands that act on one coordinator, named by its configuration file. */
final class CoordinatorCommands {
  private CoordinatorCommands() {}

  abstract static class ConfiguredCommand implements Runnable {
    @CommandLine.Spec
    CommandLine.Model.CommandSpec command = CommandLine.Model.CommandSpec.create();

    @Mixin ConfigOption config = new ConfigOption();
  }

  @Command(name = "coordinator", description = "Runs one coordinator in the foreground.")
  static final class Run extends ConfiguredCommand {
    @Override
    public void run() {
      Coordinator coordinator = Coordinator.start(config.loadSettings());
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
      Settings settings = config.loadSettings();
      Path dataDirectory = settings.get(CoordinatorSettings.DATA_DIRECTORY);
      List<String> voters = settings.get(ConsensusSettings.PEERS);
      JournalAdministration.bootstrap(dataDirectory, voters);
      command
          .commandLine()
          .getOut()
          .printf("Bootstrapped %s for the voters %s%n", dataDirectory.toAbsolutePath(), voters);
    }
  }

  @Command(
      name = "force-recovery",
      description =
          "Lets a restarted voter trust its disk without hearing from all other voters. If the disk is outdated, acknowledged loads can be lost.")
  static final class ForceRecovery extends ConfiguredCommand {
    @Override
    public void run() {
      Path dataDirectory = config.loadSettings().get(CoordinatorSettings.DATA_DIRECTORY);
      JournalAdministration.forceRecovery(dataDirectory);
      command
          .commandLine()
          .getOut()
          .printf("The coordinator will trust the journal in %s%n", dataDirectory.toAbsolutePath());
    }
  }
}
