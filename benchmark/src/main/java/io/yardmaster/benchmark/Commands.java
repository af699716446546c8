package io.yardmaster.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.cli.cluster.ClusterException;
import java.io.IOException;

/** Runs other programs. */
final class Commands {
  private Commands() {}

  /** Waits for the command, and throws an exception with its output if it fails. */
  static void runCommand(ProcessBuilder builder) {
    try {
      Process process = builder.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new ClusterException("%s failed: %s".formatted(builder.command(), output.strip()));
      }
    } catch (IOException e) {
      throw new ClusterException("Cannot run " + builder.command().getFirst(), e);
    }
  }
}
