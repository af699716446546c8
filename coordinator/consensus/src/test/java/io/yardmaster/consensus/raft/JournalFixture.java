package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Ordering;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.MetadataJournal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of {@link TestMember}s, and the lines that it has acknowledged. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class JournalFixture {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(40);

  /** Long enough for several elections. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(2);

  @TempDir Path directory;
  final List<TestMember> members = new CopyOnWriteArrayList<>();
  final Set<String> acknowledgedLines = ConcurrentHashMap.newKeySet();
  Settings settings =
      Settings.DEFAULTS
          .with(ConsensusSettings.READ_BARRIER_TIMEOUT, "2s")
          .with(ConsensusSettings.VOTER_REPLACEMENT_DELAY, "2s");
  private final AtomicInteger lineCount = new AtomicInteger();

  /** Bootstraps and starts the voters, and returns the leader. */
  @CanIgnoreReturnValue
  TestMember startCluster(int voterCount) {
    List<String> addresses =
        IntStream.range(0, voterCount).mapToObj(_ -> createMember().address).toList();
    settings = settings.with(ConsensusSettings.PEERS, String.join(",", addresses));
    for (TestMember member : members) {
      member.putSetting(ConsensusSettings.PEERS, String.join(",", addresses));
      JournalAdministration.bootstrap(member.dataDirectory, addresses);
      member.start();
    }
    return waitForLeader();
  }

  TestMember startNewMember(MemberRole role) {
    String leaderAddress = waitForLeader().address;
    TestMember member = createMember();
    member.putSetting(ConsensusSettings.PEERS, leaderAddress);
    member.putSetting(ConsensusSettings.OBSERVER, String.valueOf(role == MemberRole.OBSERVER));
    member.start();
    return member;
  }

  Optional<TestMember> findLeader() {
    return members.stream()
        .filter(member -> member.hasState(JournalStatus.State.LEADER))
        .max(Comparator.comparingLong(member -> member.getJournal().getStatus().term()));
  }

  TestMember waitForLeader() {
    return waitForValue("a leader", this::findLeader);
  }

  List<TestMember> listOthers(TestMember member) {
    return members.stream().filter(other -> !other.equals(member)).toList();
  }

  void isolateMember(TestMember member) {
    for (TestMember other : listOthers(member)) {
      member.blockCallsTo(other);
      other.blockCallsTo(member);
    }
  }

  void healNetwork() {
    members.forEach(TestMember::healNetwork);
  }

  /** Appends new lines until {@code count} more are acknowledged. */
  void appendLines(int count) {
    int expectedCount = acknowledgedLines.size() + count;
    waitUntil(
        "lines are acknowledged",
        () -> {
          tryAppendLines(
              waitForLeader(), Math.min(5_000, expectedCount - acknowledgedLines.size()));
          return acknowledgedLines.size() >= expectedCount;
        });
  }

  void appendUntilNextSnapshot(TestMember member) {
    List<Path> oldSnapshots = listSnapshots(member);
    appendLines(settings.get(ConsensusSettings.SNAPSHOT_ENTRY_COUNT));
    waitUntil(
        "a new snapshot replaces the old",
        () -> {
          List<Path> snapshots = listSnapshots(member);
          return snapshots.size() == 1 && !snapshots.equals(oldSnapshots);
        });
  }

  void tryAppendLines(TestMember member, int count) {
    IntStream.range(0, count)
        .mapToObj(_ -> "line " + lineCount.incrementAndGet())
        .map(line -> member.appendLine(line).thenRun(() -> acknowledgedLines.add(line)))
        .toList()
        .forEach(JournalFixture::hasSucceeded);
  }

  /** Repeats {@code operation} on the current leader until it succeeds. */
  void runOnLeader(Function<MetadataJournal<?>, CompletableFuture<Void>> operation) {
    waitUntil(
        "the operation succeeds",
        () -> hasSucceeded(operation.apply(waitForLeader().getJournal())));
  }

  /** Asserts that the first successful read on each running member has every acknowledged line. */
  void assertNothingLost() {
    for (TestMember member : members) {
      if (member.isRunning()) {
        Set<String> expectedLines = new HashSet<>(acknowledgedLines);
        assertLinesContain(
            waitForValue("a read on " + member.address, () -> tryReadLines(member)), expectedLines);
      }
    }
  }

  static void assertLinesContain(List<String> lines, Set<String> expectedLines) {
    Set<String> distinctLines = new HashSet<>(lines);
    assertThat(distinctLines.size()).as("distinct line count").isEqualTo(lines.size());
    assertThat(Sets.difference(expectedLines, distinctLines)).as("missing lines").isEmpty();
  }

  void assertNoLeaderIsElected() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    waitUntil(
        "the observation ends",
        () -> {
          assertThat(findLeader()).isEmpty();
          return stopwatch.elapsed().compareTo(OBSERVATION_PERIOD) > 0;
        });
  }

  void waitForDetail(TestMember member, String expectedText) {
    waitUntil(
        "the status says: " + expectedText,
        () -> member.getJournal().getStatus().detail().contains(expectedText));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    waitForValue(description, () -> Optional.of(true).filter(_ -> condition.getAsBoolean()));
  }

  @CanIgnoreReturnValue
  <T> T waitForValue(String description, Supplier<Optional<T>> supplier) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (stopwatch.elapsed().compareTo(WAIT_TIMEOUT) < 0) {
      Optional<T> value = supplier.get();
      if (value.isPresent()) {
        return value.get();
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    throw new AssertionError(
        "Timed out waiting for: %s; members=%s".formatted(description, members));
  }

  static List<Path> listSnapshots(TestMember member) {
    return listFiles(member.journalDirectory.snapshotsDirectory(), "snapshot_*");
  }

  static List<Path> listFiles(Path directory, String glob) {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      return Ordering.<Path>natural().sortedCopy(files);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Optional<List<String>> tryReadLines(TestMember member) {
    return member.readLines().handle((lines, _) -> Optional.ofNullable(lines)).join();
  }

  @CanIgnoreReturnValue
  static boolean hasSucceeded(CompletableFuture<?> future) {
    return future.handle((_, failure) -> failure == null).join();
  }

  @AfterEach
  void stopCluster() {
    members.forEach(TestMember::kill);
    members.forEach(member -> assertThat(member.getFatalError()).isNotDone());
  }

  private TestMember createMember() {
    members.add(new TestMember(directory.resolve("member-" + members.size()), settings));
    return members.getLast();
  }
}
