package io.yardmaster.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The operating-system process of a member, which may have been started by an earlier command.
 * Thread-safe.
 */
public final class MemberProcess {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(30);

  private final Member member;
  private volatile @Nullable Process child;

  MemberProcess(Member member) {
    this.member = member;
  }

  void start(ProcessBuilder builder) {
    for (int port : member.listBoundPorts()) {
      // A process that was just killed releases its sockets a moment after its command line.
      if (!Polling.waitUntil(Duration.ofSeconds(2), () -> PortReservation.isPortFree(port))) {
        throw new ClusterException("Cannot start %s: port %d is in use".formatted(member, port));
      }
    }
    try {
      Process process =
          builder
              .directory(member.clusterDirectory().toFile())
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(member.logFile().toFile()))
              .start();
      child = process;
      Files.writeString(member.pidFile(), process.pid() + "\n");
    } catch (IOException e) {
      throw new ClusterException("Cannot start " + member, e);
    }
  }

  /** Returns the process if it is running or paused. */
  public Optional<ProcessHandle> findHandle() {
    Process process = child;
    if (process != null && process.isAlive()) {
      return Optional.of(process.toHandle());
    }
    try {
      // The command line tells the member from a zombie, and from a process that reuses its pid.
      return ProcessHandle.of(Long.parseLong(Files.readString(member.pidFile()).strip()))
          .filter(
              handle ->
                  handle.info().commandLine().orElse("").endsWith(member.configFile().toString()));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new ClusterException("Cannot read " + member.pidFile(), e);
    }
  }

  public boolean isRunning() {
    return findHandle().isPresent();
  }

  /** Returns whether the process is stopped by a signal; false without Linux's /proc. */
  boolean isPaused() {
    Optional<ProcessHandle> handle = findHandle();
    try {
      return handle.isPresent()
          && Files.readString(Path.of("/proc/%d/status".formatted(handle.get().pid())))
              .contains("\nState:\tT");
    } catch (IOException _) {
      return false;
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    findHandle().ifPresent(ProcessHandle::destroyForcibly);
    Polling.requireWithin(EXIT_TIMEOUT, member + " to exit", () -> !isRunning());
  }

  /**
   * Sends SIGSTOP and, with Linux's /proc, waits for the stop. All threads keep running until the
   * one that receives the signal is scheduled.
   */
  public void pause() {
    sendSignal("STOP", List.of(this));
    if (Files.exists(Path.of("/proc/self/status"))) {
      Polling.requireWithin(PAUSE_TIMEOUT, member + " to stop", () -> isPaused() || !isRunning());
    }
  }

  public void resume() {
    sendSignal("CONT", List.of(this));
  }

  /** Sends SIGTERM, to paused processes too, and SIGKILL to those that do not exit in time. */
  public static void terminateAll(List<MemberProcess> processes) {
    sendSignal("TERM", processes);
    sendSignal("CONT", processes);
    if (!Polling.waitUntil(
        EXIT_TIMEOUT, () -> processes.stream().noneMatch(MemberProcess::isRunning))) {
      killAll(processes);
    }
  }

  /** Sends SIGKILL to all processes at once and waits for their exit. */
  public static void killAll(List<MemberProcess> processes) {
    sendSignal("KILL", processes);
    processes.forEach(MemberProcess::kill);
  }

  /** Throws if the process has exited, quoting the end of its log. */
  public void requireRunning() {
    if (isRunning()) {
      return;
    }
    try {
      String lastLine =
          new String(Files.readAllBytes(member.logFile()), UTF_8)
              .lines()
              .filter(line -> !line.isBlank() && !Character.isWhitespace(line.charAt(0)))
              .reduce("no output", (_, line) -> line);
      throw new ClusterException(
          "%s has exited: %s (see %s)".formatted(member, lastLine, member.logFile()));
    } catch (IOException e) {
      throw new ClusterException(member + " is not running, and its log is unreadable", e);
    }
  }

  private static void sendSignal(String signal, List<MemberProcess> processes) {
    String pids =
        processes.stream()
            .flatMap(process -> process.findHandle().stream())
            .map(handle -> Long.toString(handle.pid()))
            .collect(Collectors.joining(" "));
    if (pids.isEmpty()) {
      return;
    }
    try {
      // The exit status is ignored: kill fails only if a process has exited meanwhile.
      new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pids).start().onExit().join();
    } catch (IOException e) {
      throw new ClusterException("Cannot send SIG%s to %s".formatted(signal, pids), e);
    }
  }
}
