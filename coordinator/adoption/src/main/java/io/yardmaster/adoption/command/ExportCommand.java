package io.yardmaster.adoption.command;

import io.yardmaster.adoption.ClusterConnection;
import io.yardmaster.adoption.Exporter;
import io.yardmaster.adoption.tier.Progress;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.cli.ConfigOption;
import io.yardmaster.cli.Subcommand;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code yardmaster export}. */
@Command(
    name = "export",
    description =
        "Writes the catalog, placement, labels and users as a manifest, for backup or rollback.")
public final class ExportCommand implements Subcommand {
  @CommandLine.Spec CommandLine.Model.CommandSpec command = CommandLine.Model.CommandSpec.create();

  @Mixin ConfigOption config = new ConfigOption();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The manifest to write or replace.")
  Path outputFile = Path.of("");

  @Option(
      names = "--allow-stale",
      description =
          "Exports the journal in data_directory, which needs no running coordinator. Fails if the storage nodes know a later master or later loads.")
  boolean allowStale;

  @Option(
      names = "--allow-outdated",
      description =
          "With --allow-stale, exports the journal however old. Alone, exports what the running coordinator has applied: after a restart without a master, its last snapshot.")
  boolean allowOutdated;

  @Override
  public Integer call() throws IOException {
    Settings settings = config.loadSettings();
    try (ClusterConnection cluster = new ClusterConnection(settings)) {
      Progress progress = new Progress(command.commandLine().getErr());
      Exporter exporter = new Exporter(progress);
      String summary =
          allowStale
              ? exporter.exportDisk(
                  settings.get(CoordinatorSettings.DATA_DIRECTORY),
                  new StorageTier(cluster.getStorageClient(), progress),
                  allowOutdated,
                  outputFile)
              : exporter.exportCluster(cluster, allowOutdated, outputFile);
      command.commandLine().getOut().println(summary);
    }
    return CommandLine.ExitCode.OK;
  }
}
