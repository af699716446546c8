package io.yardmaster.testing.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The faults of single members. Each method starts one at once. */
public final class FaultInjector {
  private static final Duration SLOW_PAUSE = Duration.ofMillis(400);
  private static final Duration SLOW_RUN = Duration.ofMillis(100);
  private static final int CORRUPTED_BYTE_COUNT = 3;

  private final LocalCluster cluster;

  public FaultInjector(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Sends SIGKILL; the end of the fault starts the member again. */
  public Fault killMember(Member member) {
    cluster.getProcess(member).kill();
    return () -> cluster.startMember(member);
  }

  public Fault pauseMember(Member member) {
    cluster.getProcess(member).pause();
    return cluster.getProcess(member)::resume;
  }

  /** Lets the member run for a fifth of the time, in pauses too short for a failure detector. */
  public Fault slowMember(Member member) {
    AtomicBoolean active = new AtomicBoolean(true);
    CompletableFuture<Void> cycles =
        CompletableFuture.runAsync(
            () -> {
              while (active.get()) {
                try (Fault _ = pauseMember(member)) {
                  Polling.sleep(SLOW_PAUSE);
                }
                Polling.sleep(SLOW_RUN);
              }
            },
            Thread::startVirtualThread);
    return () -> {
      active.set(false);
      cycles.join();
    };
  }

  /** Kills the member, which returns with an empty disk. */
  public Fault wipeDisk(Member member) {
    Fault fault = killMember(member);
    Directories.deleteTree(member.dataDirectory());
    return fault;
  }

  /** Restarts the member to copy its disk. The end of the fault restarts it from that copy. */
  public Fault rollBackDisk(Member member) {
    Path copy = member.dataDirectory().resolveSibling(member.name() + ".old");
    try (Fault _ = killMember(member)) {
      Directories.copyTree(member.dataDirectory(), copy);
    }
    return () -> {
      try (Fault _ = wipeDisk(member)) {
        Files.move(copy, member.dataDirectory());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  /** Kills the member, which returns with a few flipped bits and may then refuse to run. */
  public Fault corruptDisk(Member member, RandomGenerator random) {
    Fault fault = killMember(member);
    List<Path> files =
        Directories.listTree(member.dataDirectory()).stream().filter(Files::isRegularFile).toList();
    for (int count = 0; count < CORRUPTED_BYTE_COUNT && !files.isEmpty(); count++) {
      flipRandomBit(files.get(random.nextInt(files.size())), random);
    }
    return fault;
  }

  /** Makes every write to a file fail, through the file size limit. The member may exit. */
  public Fault fillDisk(Member member) {
    limitFileSize(member, "0");
    return () -> limitFileSize(member, "unlimited");
  }

  /** Restarts the member with a wall clock that is off by {@code skew}. Needs libfaketime. */
  public Fault skewClock(Member member, Duration skew) {
    cluster.getProcess(member).kill();
    cluster.startMember(
        member,
        Map.of(
            "LD_PRELOAD",
            findFaketimeLibrary()
                .orElseThrow(
                    () -> new ClusterException("Skewing a clock needs the package libfaketime"))
                .toString(),
            "FAKETIME",
            "%+d".formatted(skew.toSeconds()),
            // Without these two, the JVM's timed waits return at once or never.
            "FAKETIME_DONT_FAKE_MONOTONIC",
            "1",
            "FAKETIME_FORCE_MONOTONIC_FIX",
            "0"));
    return () -> killMember(member).close();
  }

  /** Prefers the file that the environment variable {@code YARDMASTER_FAKETIME_LIBRARY} names. */
  public static Optional<Path> findFaketimeLibrary() {
    String configuredPath = System.getenv("YARDMASTER_FAKETIME_LIBRARY");
    if (configuredPath != null) {
      return Optional.of(Path.of(configuredPath)).filter(Files::exists);
    }
    return Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib64", "lib")
        .map(directory -> Path.of("/usr", directory, "faketime/libfaketimeMT.so.1"))
        .filter(Files::exists)
        .findFirst();
  }

  /** Skips zero bytes, of which a preallocated file mostly consists. */
  private static void flipRandomBit(Path file, RandomGenerator random) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      int[] positions =
          IntStream.range(0, bytes.length).filter(position -> bytes[position] != 0).toArray();
      if (positions.length > 0) {
        bytes[positions[random.nextInt(positions.length)]] ^=
            (byte) (1 << random.nextInt(Byte.SIZE));
        Files.write(file, bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void limitFileSize(Member member, String limit) {
    cluster
        .getProcess(member)
        .findHandle()
        .ifPresent(
            process -> {
              try {
                Process prlimit =
                    new ProcessBuilder(
                            "prlimit", "--pid=" + process.pid(), "--fsize=" + limit + ":")
                        .start();
                if (prlimit.onExit().join().exitValue() != 0 && process.isAlive()) {
                  throw new ClusterException(
                      "prlimit failed for %s: %s"
                          .formatted(member, prlimit.errorReader(UTF_8).readLine()));
                }
              } catch (IOException e) {
                throw new ClusterException("Filling a disk needs prlimit from util-linux", e);
              }
            });
  }
}
