package io.yardmaster.storagenode.harness;

import static io.yardmaster.storagenode.harness.Polling.waitUntil;

import io.yardmaster.storagenode.StorageNodeMain;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The reference node in a JVM of its own. Closing it is {@code kill -9}. */
public final class NodeProcess implements Closeable {
  /** The options with which hundreds of nodes share a machine. */
  public static final List<String> SMALL_NODE_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms64m",
          "-Xmx128m",
          "-Xmn32m",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=1",
          "-XX:+UseCompactObjectHeaders",
          "-XX:-UsePerfData");

  /** For a profiler, or to compare options: {@code -Dnode.jvm_options="OPTION..."}. */
  private static final List<String> EXTRA_OPTIONS =
      Stream.of(System.getProperty("node.jvm_options", "").split(" "))
          .filter(option -> !option.isEmpty())
          .toList();

  private static final Pattern READY_LINE = Pattern.compile("listening on (\\S+)\n");

  private final Process process;
  private final Path outputFile;

  /** Starts the process. Its configuration and output are files in {@code directory}. */
  NodeProcess(Path directory, Properties settings, List<String> jvmOptions) throws IOException {
    Path configFile = directory.resolve("node.properties");
    try (OutputStream output = Files.newOutputStream(configFile)) {
      settings.store(output, null);
    }
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(jvmOptions);
    command.addAll(EXTRA_OPTIONS);
    command.addAll(
        List.of(
            "--sun-misc-unsafe-memory-access=allow", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(StorageNodeMain.class.getName(), "--config", configFile.toString()));
    outputFile = directory.resolve("node.log");
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
  }

  public long getPid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  String awaitAddress() throws IOException {
    waitUntil(
        "the node listens or exits", () -> !isAlive() || READY_LINE.matcher(readOutput()).find());
    Matcher readyLine = READY_LINE.matcher(readOutput());
    if (!readyLine.find()) {
      throw new IOException(
          "The node exited with status %d: %s".formatted(process.exitValue(), readOutput()));
    }
    return readyLine.group(1);
  }
}
