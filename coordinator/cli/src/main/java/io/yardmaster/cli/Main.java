package io.yardmaster.cli;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.server.Release;
import java.util.Arrays;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point behind {@code bin/yardmaster}. */
@Command(
    name = "yardmaster",
    description = "A drop-in coordinator for an MPP warehouse.",
    footer = "%nA storage node runs with: yardmaster storage-node --config FILE",
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      CoordinatorCommands.Run.class,
      CoordinatorCommands.Bootstrap.class,
      CoordinatorCommands.ForceRecovery.class,
      SettingsCommand.class
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Shows the release's version.")
  boolean versionRequested;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the command tree. Every failure prints one line to its error stream. */
  public static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new Main());
    commandLine.getCommandSpec().version("yardmaster " + Release.getVersion());
    ServiceLoader.load(Subcommand.class).forEach(commandLine::addSubcommand);
    return commandLine
        .setUsageHelpWidth(100)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(
            (exception, _) -> {
              CommandLine command = exception.getCommandLine();
              command
                  .getErr()
                  .printf(
                      "yardmaster: %s (see `%s --help`)%n",
                      exception.getMessage(), command.getCommandSpec().qualifiedName());
              return CommandLine.ExitCode.USAGE;
            })
        .setExecutionExceptionHandler(
            (exception, command, _) -> {
              command
                  .getErr()
                  .println("yardmaster: " + describeFailure(exception).replace('\n', ' '));
              return CommandLine.ExitCode.SOFTWARE;
            });
  }

  private static String describeFailure(Throwable failure) {
    if (failure instanceof YardmasterException || failure instanceof ClusterException) {
      return String.valueOf(failure.getMessage());
    }
    Throwable cause = failure.getCause();
    if (cause != null) {
      return failure.getMessage() + ", caused by " + describeFailure(cause);
    }
    return failure
        + Arrays.stream(failure.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("io.yardmaster"))
            .map(frame -> " at " + frame)
            .findFirst()
            .orElse("");
  }
}
