package io.yardmaster.cli;

import io.yardmaster.common.Setting;
import io.yardmaster.server.Coordinator;
import java.io.PrintWriter;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Generates the commented configuration file and the settings reference from the declarations. */
@Command(
    name = "settings",
    description = "Prints every coordinator setting with its default and description.")
final class SettingsCommand implements Runnable {
  private static final String VALUE_SYNTAX =
      """
      A coordinator reads a Java properties file in UTF-8 when it starts. An unknown name or an invalid
      value is an error that names it. Durations are written as 500ms, 30s, 5m, 1h or 1d (capped at 100 years), sizes as 4096,
      50MB or 256MiB, and lists with commas. Relative paths start at the working directory.
      """;
  private static final Pattern COMMENT_LINE = Pattern.compile("(.{1,98})(?: |$)");

  enum Format {
    PROPERTIES,
    MARKDOWN
  }

  @CommandLine.Spec CommandLine.Model.CommandSpec command = CommandLine.Model.CommandSpec.create();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "properties (default) or markdown.")
  Format format = Format.PROPERTIES;

  @Override
  public void run() {
    PrintWriter output = command.commandLine().getOut();
    switch (format) {
      case PROPERTIES -> printProperties(output);
      case MARKDOWN -> printMarkdown(output);
    }
    output.flush();
  }

  private static void printProperties(PrintWriter output) {
    VALUE_SYNTAX.lines().forEach(line -> output.println("# " + line));
    output.println("# Each setting is shown with its default.");
    for (Setting<?> setting : Coordinator.SETTINGS) {
      output.printf(
          "%n%s#%s=%s%n",
          COMMENT_LINE.matcher(setting.description()).replaceAll("# $1\n"),
          setting.name(),
          setting.defaultText());
    }
  }

  private static void printMarkdown(PrintWriter output) {
    output.printf(
        """
        # Settings

        %s
        This page is the output of `bin/yardmaster settings --format markdown`. The settings of a storage
        node are in section 11 of the [storage protocol](../protocol/SPEC.md).

        | Setting | Default | [Live](operations.md#live-settings) | Description |
        |---|---|---|---|
        """,
        VALUE_SYNTAX);
    for (Setting<?> setting : Coordinator.SETTINGS) {
      output.printf(
          "| `%s` | %s | %s | %s |%n",
          setting.name(),
          setting.defaultText().isEmpty() ? "none" : "`" + setting.defaultText() + "`",
          setting.isLive() ? "Yes" : "",
          setting.description().replace("|", "\\|"));
    }
  }
}
