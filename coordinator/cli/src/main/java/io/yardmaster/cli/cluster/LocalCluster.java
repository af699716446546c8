package io.yardmaster.cli.cluster;

import io.yardmaster.cli.cluster.CoordinatorClient.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, observes and stops the processes of a {@link ClusterDirectory}. Thread-safe. */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  /** What happens to the members when this JVM exits. */
  public enum Lifetime {
    /** They keep running, in their own sessions, where a terminal's signals do not reach them. */
    DETACHED,
    /** They are killed. */
    ATTACHED
  }

  private final ClusterDirectory directory;
  private final Lifetime lifetime;
  private final Map<Member, MemberProcess> processes = new ConcurrentHashMap<>();
  private final ReadinessCheck readinessCheck = new ReadinessCheck(this);
  private @Nullable MemberCommands commands;

  public LocalCluster(ClusterDirectory directory, Lifetime lifetime) {
    this.directory = directory;
    this.lifetime = lifetime;
    if (lifetime == Lifetime.ATTACHED) {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(() -> MemberProcess.killAll(List.copyOf(processes.values()))));
    }
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public List<Member> getCoordinators() {
    return directory.listMembers(MemberKind.COORDINATOR);
  }

  public List<Member> getNodes() {
    return directory.listMembers(MemberKind.STORAGE_NODE);
  }

  public List<Member> getMembers() {
    return Stream.concat(getCoordinators().stream(), getNodes().stream()).toList();
  }

  public MemberProcess getProcess(Member member) {
    return processes.computeIfAbsent(member, MemberProcess::new);
  }

  /** Starts the members that are not running, and returns when loads and queries work. */
  public void start() {
    getMembers().forEach(this::startMember);
    readinessCheck.waitUntilReady(START_TIMEOUT);
  }

  /** Returns whether {@link #start} got as far as adding the nodes, before which no data exists. */
  public boolean hasAddedNodes() {
    return readinessCheck.hasAddedNodes();
  }

  /** Starts {@code member} unless it is running, and does not wait for it. */
  public void startMember(Member member) {
    startMember(member, Map.of());
  }

  /** Like {@link #startMember(Member)}, with additional environment variables. */
  public synchronized void startMember(Member member, Map<String, String> environment) {
    if (getProcess(member).isRunning()) {
      return;
    }
    ProcessBuilder builder = buildCommand(member);
    builder.environment().putAll(environment);
    if (lifetime == Lifetime.DETACHED && Files.isExecutable(SETSID)) {
      builder.command().addFirst(SETSID.toString());
    }
    getProcess(member).start(builder);
  }

  /** Asks all coordinators at once, so that silent ones cost one timeout in all. */
  public Map<Member, Health> fetchHealth() {
    Map<Member, CompletableFuture<Health>> requests = new LinkedHashMap<>();
    for (Member member : getCoordinators()) {
      requests.put(
          member,
          CompletableFuture.supplyAsync(
              () ->
                  getProcess(member).isRunning() && !getProcess(member).isPaused()
                      ? member.client().fetchHealth()
                      : Health.UNAVAILABLE,
              Thread::startVirtualThread));
    }
    Map<Member, Health> health = new LinkedHashMap<>();
    requests.forEach((member, request) -> health.put(member, request.join()));
    return health;
  }

  /** Returns the master once exactly one coordinator claims that role. */
  public Member waitForMaster() {
    List<Member> masters = new ArrayList<>();
    Polling.requireWithin(
        START_TIMEOUT,
        "a master in " + directory.path(),
        () -> {
          masters.clear();
          fetchHealth()
              .forEach(
                  (member, health) -> {
                    if (health.isMaster()) {
                      masters.add(member);
                    }
                  });
          return masters.size() == 1;
        });
    return masters.getFirst();
  }

  /** Stops all members and keeps their data. */
  public void stop() {
    MemberProcess.terminateAll(getMembers().stream().map(this::getProcess).toList());
  }

  /** Sends SIGKILL to all members at once. */
  public void kill() {
    MemberProcess.killAll(getMembers().stream().map(this::getProcess).toList());
  }

  /** Kills all members and deletes the whole directory, which must be a temporary one. */
  public void destroy() {
    kill();
    Directories.deleteTree(directory.path());
  }

  private ProcessBuilder buildCommand(Member member) {
    try {
      if (commands == null) {
        commands = new MemberCommands(directory.path(), directory.spec());
      }
      return commands.buildCommand(member);
    } catch (IOException e) {
      throw new ClusterException("Cannot prepare the files of " + member, e);
    }
  }
}
