package io.yardmaster.query.dispatch;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.Page;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a stage without exchanges: one fragment per node, each with its first page inline.
 *
 * <p>A fragment that fails or is slow gets <i>replacements</i>, which read the same tablets at the
 * same versions on other replicas. Either the fragment or all its replacements reach the output,
 * whichever has its first pages first, so every tablet counts exactly once.
 *
 * <p>Confined to its {@link FragmentGroup}.
 */
final class ScanExecution {
  private static final Duration SLOW_NODE_PENALTY = Duration.ofSeconds(2);

  private record OpenStream(RemoteFragment fragment, Page firstPage) {}

  private final DispatchServices services;
  private final Stage stage;
  private final FragmentGroup group;
  private final StageOutput output;
  private final boolean hedgingEnabled;
  private List<Attempt> rootAttempts = List.of();
  private int answeredRootCount;
  private long medianLatencyNanos;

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
  }

  void start() {
    rootAttempts = createAttempts(TabletScan.listTablets(stage.partitions()), null, LongSet.of());
    rootAttempts.forEach(Attempt::start);
    group.startChecks(this::hedgeStragglers);
    finishIfAnswered();
  }

  private List<Attempt> createAttempts(
      List<TabletScan> tablets, @Nullable Attempt parent, LongSet slowNodeIds) {
    List<Attempt> attempts = new ArrayList<>();
    for (NodeScan scan :
        services.selector().assignTablets(tablets, group.getContext(), slowNodeIds)) {
      attempts.add(new Attempt(group.createFragment(scan), parent, slowNodeIds));
    }
    return attempts;
  }

  /** While most fragments are unanswered, it is the query that is slow, and not a node. */
  private void hedgeStragglers() {
    if (hedgingEnabled && answeredRootCount >= rootAttempts.size() / 2) {
      long minAgeNanos =
          Math.max(services.hedgePolicy().getDelay().toNanos() / 2, 2 * medianLatencyNanos);
      rootAttempts.forEach(attempt -> attempt.hedgeIfOlderThan(minAgeNanos));
    }
  }

  private void acceptStreams(List<OpenStream> streams, long latencyNanos) {
    for (OpenStream stream : streams) {
      stream.fragment().setFailureHandler(group::fail);
      output.addStream(stream.fragment(), stream.firstPage());
    }
    if (++answeredRootCount == rootAttempts.size() / 2) {
      medianLatencyNanos = latencyNanos;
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

    /** The nodes on which an ancestor still reads these tablets. */
    private final LongSet slowNodeIds;

    private final long startNanos = services.eventLoop().nanoTime();
    private List<Attempt> replacements = List.of();
    private List<OpenStream> answer = List.of();
    private boolean hedged;
    private boolean failed;

    Attempt(RemoteFragment fragment, @Nullable Attempt parent, LongSet slowNodeIds) {
      this.fragment = fragment;
      this.parent = parent;
      this.slowNodeIds = slowNodeIds;
    }

    void start() {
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
      LongSet excludedNodeIds = new LongArraySet(slowNodeIds);
      excludedNodeIds.add(fragment.getScan().nodeId());
      try {
        replacements = createAttempts(fragment.getScan().tablets(), this, excludedNodeIds);
      } catch (YardmasterException _) {
        return; // A tablet has no other replica, so the slow fragment is its only source.
      }
      services.hedgeCounter().increment();
      replacements.forEach(Attempt::start);
    }

    private void handleFirstPage(Page page) {
      services.hedgePolicy().recordLatency(getAgeNanos());
      cancelReplacements();
      complete(List.of(new OpenStream(fragment, page)));
    }

    private void handleFailure(YardmasterException failure) {
      // Other queries may have filled the node's memory, which justifies one retry.
      boolean isRetryable =
          failure.getCode() == ErrorCode.UNAVAILABLE
              || (failure.getCode() == ErrorCode.MEMORY_LIMIT && parent == null);
      if (!isRetryable || !answer.isEmpty()) {
        group.fail(failure);
        return;
      }
      failed = true;
      if (replacements.isEmpty()) {
        retry();
      }
    }

    /** Terminates, because each failure has ruled out at least one replica. */
    private void retry() {
      try {
        replacements = createAttempts(fragment.getScan().tablets(), this, slowNodeIds);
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
        services.ranking().penalizeNode(fragment.getScan().nodeId(), SLOW_NODE_PENALTY);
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
