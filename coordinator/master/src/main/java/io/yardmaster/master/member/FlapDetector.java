package io.yardmaster.master.member;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the coordinators that fail and pass their peers' probes in turn. Each change moves their
 * tables, and leaves gaps in the deltas, so such a coordinator is suspended: it owns no tables.
 */
final class FlapDetector {
  private static final Duration WINDOW = Duration.ofSeconds(30);
  private static final Duration SUSPENSION = Duration.ofMinutes(5);

  /** One pause or restart fails only one probe of each peer. */
  private static final int MIN_FAILURES_OF_ONE_PEER = 2;

  /** A slow coordinator also sees its healthy peers fail. */
  private static final int MIN_PEER_COUNT = 2;

  private record Failure(String reporterAddress, String address, long nanoTime) {}

  private final Deque<Failure> failures = new ArrayDeque<>();
  private final Map<String, Long> suspensionEndNanosByAddress = new HashMap<>();

  /**
   * Records that a healthy coordinator has failed a probe, and returns whether that suspends it. At
   * most a sixth of {@code memberCount}, or one, are suspended, because overload makes all of them
   * flap.
   */
  boolean recordFailure(String reporterAddress, String address, int memberCount, long nanoTime) {
    failures.removeIf(failure -> nanoTime - failure.nanoTime() > WINDOW.toNanos());
    suspensionEndNanosByAddress.values().removeIf(endNanos -> nanoTime - endNanos >= 0);
    if (isSuspended(reporterAddress, nanoTime) || isSuspended(address, nanoTime)) {
      return false;
    }
    failures.add(new Failure(reporterAddress, address, nanoTime));
    List<String> reporters =
        failures.stream()
            .filter(failure -> failure.address().equals(address))
            .map(Failure::reporterAddress)
            .toList();
    if (reporters.stream().filter(reporterAddress::equals).count() < MIN_FAILURES_OF_ONE_PEER
        || reporters.stream().distinct().count() < MIN_PEER_COUNT
        || 2 * countUnrelatedFailures(address, nanoTime) >= reporters.size()
        || suspensionEndNanosByAddress.size() >= Math.max(1, memberCount / 6)) {
      return false;
    }
    suspensionEndNanosByAddress.put(address, nanoTime + SUSPENSION.toNanos());
    return true;
  }

  /** While the others also fail each other's probes, they are no better owners. */
  private long countUnrelatedFailures(String address, long nanoTime) {
    return failures.stream()
        .filter(
            failure ->
                Stream.of(failure.address(), failure.reporterAddress())
                    .noneMatch(member -> member.equals(address) || isSuspended(member, nanoTime)))
        .count();
  }

  boolean isSuspended(String address, long nanoTime) {
    Long endNanos = suspensionEndNanosByAddress.get(address);
    return endNanos != null && nanoTime - endNanos < 0;
  }
}
