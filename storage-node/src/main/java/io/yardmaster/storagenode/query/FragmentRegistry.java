package io.yardmaster.storagenode.query;

import io.yardmaster.protocol.CancelQueryRequest;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.RequestException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The running fragments, and what the node remembers of failed and cancelled ones. Thread-safe. A
 * fragment calls it while holding its own lock, so it never calls a fragment while holding this
 * one.
 */
final class FragmentRegistry {
  private static final long CANCELLATION_RETENTION_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int MAX_CANCELLATION_COUNT = 200_000;
  private static final int MAX_FAILURE_COUNT = 1024;

  /** {@code fragmentId} is {@link #ALL_FRAGMENTS} or an int. */
  private record Cancellation(long queryId, long fragmentId) {
    static final long ALL_FRAGMENTS = Long.MAX_VALUE;
  }

  private final int maxConcurrentFragments;
  private final Map<FragmentId, Fragment> running = new HashMap<>();

  /** The latest failures, oldest first, so that a consumer that fetches later learns the cause. */
  private final SequencedMap<FragmentId, RequestException> failures = new LinkedHashMap<>();

  /** When each cancellation arrived, oldest first. */
  private final SequencedMap<Cancellation, Long> cancellationNanos = new LinkedHashMap<>();

  FragmentRegistry(int maxConcurrentFragments) {
    this.maxConcurrentFragments = maxConcurrentFragments;
  }

  /** Gives {@code fragment} a slot, or throws the refusal of rule Q5. */
  synchronized void addFragment(Fragment fragment) {
    FragmentId id = fragment.getId();
    if (isCancelled(id)) {
      throw createCancelledException(id);
    }
    if (running.containsKey(id)) {
      throw new RequestException(Status.FRAGMENT_EXISTS, "The fragment is already running: " + id);
    }
    if (running.size() >= maxConcurrentFragments) {
      throw new RequestException(
          Status.BUSY, "The node runs max_concurrent_fragments=" + maxConcurrentFragments);
    }
    failures.remove(id);
    running.put(id, fragment);
  }

  synchronized void removeFragment(FragmentId id, @Nullable RequestException failure) {
    running.remove(id);
    if (failure != null) {
      failures.put(id, failure);
      if (failures.size() > MAX_FAILURE_COUNT) {
        failures.pollFirstEntry();
      }
    }
  }

  synchronized List<Fragment> listFragments() {
    return List.copyOf(running.values());
  }

  /** The result fails only with a {@link RequestException}. */
  CompletableFuture<FragmentReply> fetchPage(FetchPageRequest request) {
    FragmentId id = new FragmentId(request.getQueryId(), request.getFragmentId());
    Fragment fragment;
    synchronized (this) {
      fragment = running.get(id);
      if (fragment == null) {
        return CompletableFuture.failedFuture(explainAbsence(id));
      }
    }
    return fragment.fetchPage(request);
  }

  void cancelFragments(CancelQueryRequest request) {
    for (Fragment fragment : recordCancellations(request)) {
      fragment.fail(createCancelledException(fragment.getId()));
    }
  }

  void expireFragments(long nowNanos) {
    listFragments().forEach(fragment -> fragment.checkTimeout(nowNanos));
    synchronized (this) {
      while (!cancellationNanos.isEmpty()
          && nowNanos - cancellationNanos.sequencedValues().getFirst()
              > CANCELLATION_RETENTION_NANOS) {
        cancellationNanos.pollFirstEntry();
      }
    }
  }

  /** Returns the running fragments that {@code request} cancels. */
  private synchronized List<Fragment> recordCancellations(CancelQueryRequest request) {
    List<? extends Number> fragmentIds =
        request.getAll() ? List.of(Cancellation.ALL_FRAGMENTS) : request.getFragmentIdsList();
    if (fragmentIds.size() > MAX_CANCELLATION_COUNT - cancellationNanos.size()) {
      throw new RequestException(
          Status.BUSY, "More than %d cancellations in a minute".formatted(MAX_CANCELLATION_COUNT));
    }
    long nowNanos = System.nanoTime();
    for (Number fragmentId : fragmentIds) {
      cancellationNanos.putLast(
          new Cancellation(request.getQueryId(), fragmentId.longValue()), nowNanos);
    }
    return running.values().stream()
        .filter(
            fragment ->
                fragment.getId().queryId() == request.getQueryId() && isCancelled(fragment.getId()))
        .toList();
  }

  private boolean isCancelled(FragmentId id) {
    return cancellationNanos.containsKey(new Cancellation(id.queryId(), id.fragmentId()))
        || cancellationNanos.containsKey(
            new Cancellation(id.queryId(), Cancellation.ALL_FRAGMENTS));
  }

  private RequestException explainAbsence(FragmentId id) {
    RequestException failure = failures.get(id);
    if (failure != null) {
      return failure;
    }
    return isCancelled(id)
        ? createCancelledException(id)
        : new RequestException(Status.FRAGMENT_NOT_FOUND, "No fragment has " + id);
  }

  private static RequestException createCancelledException(FragmentId id) {
    return new RequestException(Status.CANCELLED, "The fragment was cancelled: " + id);
  }
}
