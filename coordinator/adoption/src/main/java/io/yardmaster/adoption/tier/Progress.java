package io.yardmaster.adoption.tier;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.FormatMethod;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;

/** Prints the steps of a command with the time since its start. Thread-safe. */
public final class Progress {
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(2);

  private final PrintWriter output;
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private final Stopwatch sinceLastLine = Stopwatch.createStarted();

  public Progress(PrintWriter output) {
    this.output = output;
  }

  @FormatMethod
  public synchronized void printStep(String format, Object... arguments) {
    output.printf(
        Locale.ROOT,
        "[%5.1f s] %s%n",
        sinceStart.elapsed().toMillis() / 1e3,
        String.format(Locale.ROOT, format, arguments));
    output.flush();
    sinceLastLine.reset().start();
  }

  /** Prints how far a step has come, unless the last line is recent. */
  @FormatMethod
  public synchronized void printUpdate(String format, Object... arguments) {
    if (sinceLastLine.elapsed().compareTo(UPDATE_INTERVAL) >= 0) {
      printStep(format, arguments);
    }
  }
}
