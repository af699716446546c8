package io.yardmaster.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class MemberProcessTest {
  private static final int PAUSE_COUNT = 10;

  /** A process handles SIGSTOP when it is next scheduled, which a low priority delays. */
  @Test
  void isStoppedWhenPauseReturnsOnBusyMachine(@TempDir Path path) {
    AtomicBoolean spinning = new AtomicBoolean(true);
    try (PortReservation ports = PortReservation.reservePorts(PortPlan.countPorts(1))) {
      ClusterSpec spec =
          new ClusterSpec(
              new MemberGroup(1),
              0,
              new MemberGroup(1),
              PortPlan.fromBasePort(ports.getBasePort()));
      MemberProcess process =
          new MemberProcess(
              ClusterDirectory.create(path, spec).listMembers(MemberKind.STORAGE_NODE).getFirst());
      process.start(new ProcessBuilder("nice", "sh", "-c", "while :; do :; done"));
      try {
        for (int index = 0; index < Runtime.getRuntime().availableProcessors(); index++) {
          Thread.ofPlatform().daemon().start(() -> spinWhile(spinning));
        }
        for (int index = 0; index < PAUSE_COUNT; index++) {
          process.pause();
          assertThat(process.isPaused()).as("pause %d", index).isTrue();
          process.resume();
          assertThat(process.isPaused()).isFalse();
        }
      } finally {
        spinning.set(false);
        process.kill();
      }
    }
  }

  private static void spinWhile(AtomicBoolean spinning) {
    while (spinning.get()) {
      Thread.onSpinWait();
    }
  }
}
