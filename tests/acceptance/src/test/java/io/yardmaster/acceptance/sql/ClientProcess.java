package io.yardmaster.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Runs a client program. */
final class ClientProcess {
  private ClientProcess() {}

  /** Returns the standard output and error of a program that must succeed. */
  @CanIgnoreReturnValue
  static String runProgram(Path directory, String... command)
      throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile(directory, "output", ".txt");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      boolean succeeded = process.waitFor(Duration.ofMinutes(3)) && process.exitValue() == 0;
      String output = Files.readString(outputFile);
      assertThat(succeeded).as("%s: %s", command[0], output).isTrue();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
