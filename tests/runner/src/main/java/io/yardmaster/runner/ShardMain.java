package io.yardmaster.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** The main class of a shard's JVM. Its arguments are an output directory and class names. */
final class ShardMain {
  static final String RESULTS_FILE = "results.txt";
  static final String FAILURES_FILE = "failures.txt";

  /** Follows the name of a class whose tests with the tag {@code long} run too. */
  static final String LONG_SUFFIX = "+long";

  private ShardMain() {}

  static void main(String[] arguments) {
    int exitCode = 0;
    try {
      for (String argument : List.of(arguments).subList(1, arguments.length)) {
        runClass(
            argument.replace(LONG_SUFFIX, ""),
            argument.endsWith(LONG_SUFFIX),
            Path.of(arguments[0]));
      }
    } catch (Throwable e) {
      e.printStackTrace();
      exitCode = 1;
    }
    // Tests may leave non-daemon threads running.
    System.exit(exitCode);
  }

  private static void runClass(String name, boolean includesLongTests, Path outputDirectory)
      throws IOException {
    var request =
        LauncherDiscoveryRequestBuilder.request().selectors(DiscoverySelectors.selectClass(name));
    if (!includesLongTests) {
      request.filters(TagFilter.excludeTags("long"));
    }
    var listener = new LoggingListener();
    LauncherFactory.create().execute(request.build(), listener);
    TestExecutionSummary summary = listener.getSummary();
    try (var failures =
        new PrintWriter(
            Files.newBufferedWriter(
                outputDirectory.resolve(FAILURES_FILE), UTF_8, CREATE, APPEND))) {
      summary.printFailuresTo(failures, 40);
    }
    var result =
        new ClassResult(
            name,
            (summary.getTimeFinished() - summary.getTimeStarted()) / 1000.0,
            summary.getTestsSucceededCount(),
            summary.getTotalFailureCount(),
            summary.getTestsFoundCount()
                - summary.getTestsSucceededCount()
                - summary.getTestsFailedCount());
    Files.writeString(outputDirectory.resolve(RESULTS_FILE), result.formatLine(), CREATE, APPEND);
  }

  /** Logs the start and end of each test, to relate them to the output and to members' logs. */
  private static final class LoggingListener extends SummaryGeneratingListener {
    @Override
    public void executionStarted(TestIdentifier test) {
      super.executionStarted(test);
      logEvent("STARTED", test);
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
      super.executionFinished(test, result);
      logEvent(result.getStatus().name(), test);
    }

    private static void logEvent(String event, TestIdentifier test) {
      if (test.getParentId().isPresent()) {
        System.out.printf(
            "%tT %s %s%n",
            LocalTime.now(ZoneId.systemDefault()), event, test.getLegacyReportingName());
      }
    }
  }
}
