package io.yardmaster.adoption.command;

import io.yardmaster.adoption.ClusterConnection;
import io.yardmaster.adoption.Exporter;
import io.yardmaster.adoption.tier.Progress;
import io.yardmaster.cli.ConfigOption;
import io.yardmaster.cli.Subcommand;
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
          "Exports this coordinator's own copy, which needs no master and may lack the latest changes.")
  boolean allowStale;

  @Override
  public Integer call() throws IOException {
    try (ClusterConnection cluster = new ClusterConnection(config.loadSettings())) {
      Exporter exporter = new Exporter(cluster, new Progress(command.commandLine().getErr()));
      command.commandLine().getOut().println(exporter.exportManifest(outputFile, allowStale));
    }
    return CommandLine.ExitCode.OK;
  }
}
