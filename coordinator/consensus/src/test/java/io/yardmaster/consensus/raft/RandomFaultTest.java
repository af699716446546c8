package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.consensus.ConsensusSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes and reads continuously while members restart, lose disks and are cut off. */
class RandomFaultTest extends JournalFixture {
  private volatile boolean stopped;

  @Test
  void keepsAcknowledgedEntriesAndServesNoStaleRead() throws IOException {
    runFaults(1, 8);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5})
  @Tag("long")
  void keepsAcknowledgedEntriesThroughManyFaults(long seed) throws IOException {
    runFaults(seed, 100);
  }

  private void runFaults(long seed, int faultCount) throws IOException {
    settings = settings.with(ConsensusSettings.SNAPSHOT_ENTRY_COUNT, "200");
    startCluster(3);
    assertNothingLost();
    for (TestMember member : members) {
      member.backUpDisk();
    }
    List<CompletableFuture<Void>> clients = new ArrayList<>();
    for (TestMember member : members) {
      clients.add(startClient(() -> tryAppendLines(member, 5)));
      clients.add(
          startClient(
              () -> {
                Set<String> expectedLines = new HashSet<>(acknowledgedLines);
                tryReadLines(member).ifPresent(lines -> assertLinesContain(lines, expectedLines));
              }));
    }

    Random random = new Random(seed);
    try {
      for (int i = 0; i < faultCount; i++) {
        injectFault(random);
        assertNothingLost();
      }
    } finally {
      stopped = true;
    }

    clients.forEach(CompletableFuture::join);
    appendLines(1);
    assertThat(
            members.stream()
                .map(member -> waitForValue("a read", () -> tryReadLines(member)))
                .distinct()
                .count())
        .isOne();
  }

  private void injectFault(Random random) throws IOException {
    TestMember victim = random.nextBoolean() ? waitForLeader() : members.get(random.nextInt(3));
    TestMember bystander = listOthers(victim).get(random.nextInt(2));
    if (random.nextInt(3) == 0) {
      isolateMember(random.nextBoolean() ? victim : bystander);
      appendLines(random.nextInt(1, 500));
    }
    switch (random.nextInt(5)) {
      case 0 -> victim.wipeDisk();
      case 1 -> victim.restoreDisk();
      case 2 -> victim.backUpDisk();
      default -> {}
    }
    victim.kill();
    if (random.nextBoolean()) {
      victim.rebootMachine();
    }
    victim.start();
    if (random.nextBoolean()) {
      bystander.kill();
      bystander.start();
    }
    healNetwork();
    appendLines(10);
  }

  private CompletableFuture<Void> startClient(Runnable request) {
    return CompletableFuture.runAsync(
        () -> {
          while (!stopped) {
            request.run();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }
}
