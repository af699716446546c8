package io.yardmaster.testing;

import io.yardmaster.cli.cluster.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The outcome of an external program, such as {@code curl} or {@code mysql}. */
public record ProgramResult(int exitCode, String output) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Runs {@code command} on {@code input}, and collects its standard output and standard error. */
  public static ProgramResult runProgram(String input, List<String> command) {
    Path directory = Directories.createTemporaryDirectory("yardmaster-program-");
    Path outputFile = directory.resolve("output");
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectInput(Files.writeString(directory.resolve("input"), input).toFile())
              .redirectOutput(outputFile.toFile())
              .redirectErrorStream(true)
              .start();
      try {
        process.onExit().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
        return new ProgramResult(process.exitValue(), Files.readString(outputFile));
      } finally {
        process.destroyForcibly();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Directories.deleteTree(directory);
    }
  }

  /** Returns the output, or throws it if the program failed. */
  public String requireSuccess() {
    if (exitCode != 0) {
      throw new IllegalStateException("exitCode=%d: %s".formatted(exitCode, output));
    }
    return output;
  }
}
