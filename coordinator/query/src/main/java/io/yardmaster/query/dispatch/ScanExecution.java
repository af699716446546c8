package io.yardmaster.query.dispatch;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.Counter;
import io.yardmaster.admission.Permit;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.Page;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a stage without exchanges: one fragment per node unless {@link ScanSplitter} makes more,
 * each with its first page inline.
 *
 * <p>A fragment that fails or is slow gets <i>replacements</i>, which read the same tablets at the
 * same versions on other replicas. Either the fragment or all its replacements reach the output,
 * whichever has its first pages first, so every tablet counts exactly once.
 *
 * <p>Confined to its {@link FragmentGroup}.
 */
final class ScanExecution {
  private static final Duration SLOW_NODE_PENALTY = Duration.ofSeconds(2);

  /** Nodes keep a replaced version for 10 minutes by default, unless a fragment has opened it. */
  private static final Duration MAX_PACING_TIME = Duration.ofMinutes(5);

  private record OpenStream(RemoteFragment fragment, Page firstPage) {}

  private final DispatchServices services;
  private final Stage stage;
  private final FragmentGroup group;
  private final StageOutput output;
  private final boolean hedgingEnabled;
  private final long pacingDeadlineNanos;
  private List<Attempt> rootAttempts = List.of();
  private int startedRootCount;
  private int answeredRootCount;

  /** The highest latency among the first half of the answers: the median, unless they are paced. */
  private long typicalLatencyNanos;

  ScanExecution(
      DispatchServices services,
      Stage stage,
      FragmentGroup group,
      StageOutput output,
      boolean hedgingEnabled) {
    this.services = services;
    this.stage = stage;
    this.group = group;
    this.output = output;
    this.hedgingEnabled = hedgingEnabled;
    this.pacingDeadlineNanos = services.eventLoop().nanoTime() + MAX_PACING_TIME.toNanos();
  }

  void start() {
    List<NodeScan> scans = assignTablets(TabletScan.listTablets(stage.partitions()), LongSet.of());
    rootAttempts = createAttempts(services.splitter().splitScans(scans, group), null, LongSet.of());
    output.setFragmentsPerNode(Math.ceilDiv(rootAttempts.size(), Math.max(1, scans.size())));
    startRoots();
    group.startChecks(this::hedgeStragglers);
    finishIfAnswered();
  }

  /**
   * A paced stage queues one fragment at a time, so that stages take turns. That fragment also
   * starts after the queue's timeout, because nodes keep the query's versions only for a limited
   * time.
   */
  private void startRoots() {
    Supplier<Permit> permits = group.getContext().fragmentPermits();
    if (permits == null || services.eventLoop().nanoTime() - pacingDeadlineNanos > 0) {
      while (startedRootCount < rootAttempts.size()) {
        rootAttempts.get(startedRootCount++).startWithNodePermit();
      }
    } else if (startedRootCount < rootAttempts.size()) {
      Attempt next = rootAttempts.get(startedRootCount);
      next.fragment.runWhenGranted(
          permits.get(),
          () -> {
            startedRootCount++;
            next.start();
            startRoots();
          });
    }
  }

  private List<NodeScan> assignTablets(List<TabletScan> tablets, LongSet excludedNodeIds) {
    return services.selector().assignTablets(tablets, group.getContext(), excludedNodeIds);
  }

  private List<Attempt> createAttempts(
      List<NodeScan> scans, @Nullable Attempt parent, LongSet excludedNodeIds) {
    List<Attempt> attempts = new ArrayList<>();
    for (NodeScan scan : scans) {
      attempts.add(new Attempt(group.createFragment(scan), parent, excludedNodeIds));
    }
    return attempts;
  }

  /** While most fragments are unanswered, it is the query that is slow, and not a node. */
  private void hedgeStragglers() {
    if (hedgingEnabled && answeredRootCount >= startedRootCount / 2) {
      long minAgeNanos =
          Math.max(services.hedgePolicy().getDelay().toNanos() / 2, 2 * typicalLatencyNanos);
      rootAttempts
          .subList(0, startedRootCount)
          .forEach(attempt -> attempt.hedgeIfOlderThan(minAgeNanos));
    }
  }

  private void acceptStreams(List<OpenStream> streams, long latencyNanos) {
    for (OpenStream stream : streams) {
      stream.fragment().setFailureHandler(group::fail);
      output.addStream(stream.fragment(), stream.firstPage());
    }
    if (++answeredRootCount <= rootAttempts.size() / 2) {
      typicalLatencyNanos = Math.max(typicalLatencyNanos, latencyNanos);
    }
    finishIfAnswered();
  }

  private void finishIfAnswered() {
    if (answeredRootCount == rootAttempts.size()) {
      output.finishAddingStreams();
    }
  }

  /** One fragment, and the tree of its replacements. */
  private final class Attempt {
    private final RemoteFragment fragment;
    private final @Nullable Attempt parent;

    /** The nodes on which an ancestor is slow or ran out of memory. */
    private final LongSet excludedNodeIds;

    private long startNanos;
    private List<Attempt> replacements = List.of();
    private List<OpenStream> answer = List.of();
    private boolean hedged;
    private boolean failed;

    Attempt(RemoteFragment fragment, @Nullable Attempt parent, LongSet excludedNodeIds) {
      this.fragment = fragment;
      this.parent = parent;
      this.excludedNodeIds = excludedNodeIds;
    }

    /** The wait for the permit counts as latency, so a fragment is also hedged in its queue. */
    void startWithNodePermit() {
      NodePermits permits = group.getContext().nodePermits();
      if (permits == null) {
        start();
        return;
      }
      startNanos = services.eventLoop().nanoTime();
      Permit permit = permits.requestPermit(fragment.getScan().nodeId());
      fragment.runWhenGranted(
          permit,
          () -> {
            if (!permit.isGranted()) {
              throw YardmasterException.from(permit.getGrant().exceptionNow());
            }
            sendFragment();
          });
    }

    void start() {
      startNanos = services.eventLoop().nanoTime();
      sendFragment();
    }

    private void sendFragment() {
      fragment.setFailureHandler(this::handleFailure);
      fragment.startForCoordinator(
          stage.planFactory().createPlan(fragment.getScan(), List.of()),
          RemoteFragment.getBufferBytes(rootAttempts.size()),
          this::handleFirstPage);
    }

    void hedgeIfOlderThan(long minAgeNanos) {
      if (!answer.isEmpty()) {
        return;
      }
      replacements.forEach(replacement -> replacement.hedgeIfOlderThan(minAgeNanos));
      if (failed
          || hedged
          || getAgeNanos() < minAgeNanos
          || !services.hedgePolicy().tryAcquireHedge()) {
        return;
      }
      hedged = true;
      tryOtherNodes(services.hedgeCounter());
    }

    private void handleFirstPage(Page page) {
      if (group.getContext().nodePermits() != null) {
        fragment.releasePermit(); // Little of its scan remains, and that waits for the client.
      }
      services.hedgePolicy().recordLatency(getAgeNanos());
      cancelReplacements();
      complete(List.of(new OpenStream(fragment, page)));
    }

    private void handleFailure(YardmasterException failure) {
      if (!answer.isEmpty()) {
        group.fail(failure);
        return;
      }
      failed = true;
      if (failure.getCode() == ErrorCode.UNAVAILABLE) {
        if (replacements.isEmpty()) {
          retry();
        }
      } else if (failure.getCode() == ErrorCode.MEMORY_LIMIT && output.getFragmentsPerNode() > 1) {
        // Each fragment has its own hash tables, so the stage starts again with one per node.
        group.getContext().failures().recordExhaustedMemory();
        group.fail(
            new YardmasterException(
                ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()), failure));
      } else if (failure.getCode() != ErrorCode.MEMORY_LIMIT || !tryRecoverFromMemoryLimit()) {
        group.fail(failure);
      }
    }

    /** Other queries may have filled the node's memory, which justifies one try on other nodes. */
    private boolean tryRecoverFromMemoryLimit() {
      if (parent == null) {
        return !replacements.isEmpty() || tryOtherNodes(services.retryCounter());
      }
      for (Attempt ancestor = parent; ancestor != null; ancestor = ancestor.parent) {
        if (!ancestor.failed) {
          ancestor.cancelReplacements();
          return true;
        }
      }
      return false;
    }

    /** Starts replacements, unless this fragment is the only source of some tablet. */
    @CanIgnoreReturnValue
    private boolean tryOtherNodes(Counter counter) {
      LongSet nodeIds = new LongArraySet(excludedNodeIds);
      nodeIds.add(fragment.getScan().nodeId());
      try {
        replacements = createReplacements(nodeIds);
      } catch (YardmasterException _) {
        return false;
      }
      counter.increment();
      replacements.forEach(Attempt::start);
      return true;
    }

    /** Terminates, because each failure has ruled out at least one replica. */
    private void retry() {
      try {
        replacements = createReplacements(excludedNodeIds);
      } catch (YardmasterException refusal) {
        if (parent == null) {
          throw refusal;
        }
        parent.handleReplacementRefusal();
        return;
      }
      services.retryCounter().increment();
      replacements.forEach(Attempt::start);
    }

    private List<Attempt> createReplacements(LongSet avoidedNodeIds) {
      return createAttempts(
          assignTablets(fragment.getScan().tablets(), avoidedNodeIds), this, avoidedNodeIds);
    }

    private void handleReplacementRefusal() {
      cancelReplacements();
      if (failed) {
        retry();
      }
    }

    private void handleReplacementAnswer() {
      if (replacements.stream().anyMatch(replacement -> replacement.answer.isEmpty())) {
        return;
      }
      if (!failed) {
        services.hedgePolicy().recordLatency(getAgeNanos());
        services.topology().penalizeNode(fragment.getScan().nodeId(), SLOW_NODE_PENALTY);
        fragment.cancel();
      }
      complete(replacements.stream().flatMap(replacement -> replacement.answer.stream()).toList());
    }

    private void complete(List<OpenStream> streams) {
      answer = streams;
      if (parent == null) {
        acceptStreams(streams, getAgeNanos());
      } else {
        parent.handleReplacementAnswer();
      }
    }

    private void cancelReplacements() {
      for (Attempt replacement : replacements) {
        replacement.fragment.cancel();
        replacement.cancelReplacements();
      }
      replacements = List.of();
    }

    private long getAgeNanos() {
      return services.eventLoop().nanoTime() - startNanos;
    }
  }
}
