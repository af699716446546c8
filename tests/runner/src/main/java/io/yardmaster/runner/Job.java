package io.yardmaster.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * A child process: a shard, which must report exactly {@code classNames}, or the static checks,
 * which have no classes.
 */
record Job(
    List<String> command, Path workingDirectory, Path outputDirectory, List<String> classNames) {
  private static final int PRINTED_LINE_COUNT = 60;

  /** A crash or timeout of the process counts as one failure. */
  record Result(List<ClassResult> classes, long failureCount, String failureReport) {}

  Result runProcess(Duration timeout) throws IOException, InterruptedException {
    Path logFile = Files.createDirectories(outputDirectory).resolve("output.log");
    Process process =
        new ProcessBuilder(command)
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    process.getOutputStream().close();
    boolean hasExited;
    try {
      hasExited = process.waitFor(timeout);
      if (!hasExited) {
        dumpThreads(process);
      }
    } finally {
      stopProcessTree(process);
    }
    int exitCode = process.waitFor();

    List<ClassResult> classes =
        readOutputFile(ShardMain.RESULTS_FILE).lines().map(ClassResult::parseLine).toList();
    long failureCount = classes.stream().mapToLong(ClassResult::failed).sum();
    String report = readOutputFile(ShardMain.FAILURES_FILE);
    if (exitCode != 0 || !classes.stream().map(ClassResult::name).toList().equals(classNames)) {
      failureCount++;
      List<String> lines = readOutputFile("output.log").lines().toList();
      report +=
          "The process %s; unfinishedClasses=%s. Its output ends with:\n%s\n"
              .formatted(
                  hasExited ? "ended with exitCode=" + exitCode : "exceeded timeout=" + timeout,
                  classNames.stream().skip(classes.size()).toList(),
                  String.join(
                      "\n",
                      lines.subList(Math.max(0, lines.size() - PRINTED_LINE_COUNT), lines.size())));
    }
    return new Result(
        classes,
        failureCount,
        failureCount == 0 ? "" : "\n=== FAILED, see %s\n%s".formatted(outputDirectory, report));
  }

  static String getJdkProgram(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  /** Sends SIGTERM first, so that a shard's shutdown hooks can save its cluster's logs. */
  private static void stopProcessTree(Process process) throws InterruptedException {
    List<ProcessHandle> descendants =
        process.isAlive() ? process.descendants().toList() : List.of();
    process.destroy();
    process.waitFor(Duration.ofSeconds(20));
    process.destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  private void dumpThreads(Process process) throws IOException, InterruptedException {
    Process jcmd =
        new ProcessBuilder(
                getJdkProgram("jcmd"),
                String.valueOf(process.pid()),
                "Thread.dump_to_file",
                outputDirectory.resolve("threads.txt").toString())
            .start();
    jcmd.waitFor(Duration.ofSeconds(30));
    jcmd.destroyForcibly();
  }

  /** Replaces malformed bytes, which tests may print. */
  private String readOutputFile(String name) throws IOException {
    Path file = outputDirectory.resolve(name);
    return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
  }
}
