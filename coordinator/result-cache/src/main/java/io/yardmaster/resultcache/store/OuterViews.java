package io.yardmaster.resultcache.store;

import com.google.common.hash.HashCode;
import io.yardmaster.resultcache.view.ViewDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The outer views that a {@link KeyedEntry} knows, and the queue that has the state of each. The
 * entry's lock guards it.
 */
final class OuterViews {
  private static final int MAX_BUILT_VIEW_COUNT = 64;
  private static final int MAX_KNOWN_VIEW_COUNT = 512;

  /** What the entry knows of one outer view. */
  static final class OuterView {
    final long firstUseNanos;
    ViewDefinition definition;
    long lastUseNanos;
    boolean isRejected;

    /** False for a pane that has only been built in advance. */
    boolean isQueried;

    /** Has or builds the state. */
    @Nullable KeyedStateQueue queue;

    /** Builds the state that will replace that of {@link #queue}. No query waits for it. */
    @Nullable KeyedStateQueue refillQueue;

    private OuterView(ViewDefinition definition, long nowNanos) {
      this.definition = definition;
      firstUseNanos = nowNanos;
      lastUseNanos = nowNanos;
    }

    /** Makes {@code newQueue} build the first state, or else the one that replaces it. */
    void assignQueue(KeyedStateQueue newQueue) {
      if (queue == null) {
        queue = newQueue;
      } else {
        refillQueue = newQueue;
      }
    }

    void releaseState() {
      KeyedStateQueue oldQueue = queue;
      queue = null;
      if (oldQueue != null) {
        oldQueue.updateOuterStates(states -> states.remove(definition.getFingerprint()));
      }
    }
  }

  private final LongSupplier nanoClock;
  private final Map<HashCode, OuterView> viewsByFingerprint = new LinkedHashMap<>();

  OuterViews(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  OuterView findOrCreateView(ViewDefinition definition) {
    if (viewsByFingerprint.size() >= MAX_KNOWN_VIEW_COUNT) {
      viewsByFingerprint.values().removeIf(outer -> outer.queue == null && !outer.isRejected);
    }
    return viewsByFingerprint.computeIfAbsent(
        definition.getFingerprint(), _ -> new OuterView(definition, nanoClock.getAsLong()));
  }

  boolean hasCapacity(int newViewCount) {
    long builtCount =
        viewsByFingerprint.values().stream().filter(outer -> outer.queue != null).count();
    return builtCount + newViewCount <= MAX_BUILT_VIEW_COUNT;
  }

  /** See {@link KeyedEntry#replaceView}. */
  void replaceView(ViewDefinition definition, Set<KeyedStateQueue> readQueues) {
    OuterView outer = viewsByFingerprint.get(definition.getFingerprint());
    if (outer != null && outer.queue != null && readQueues.contains(outer.queue)) {
      outer.releaseState();
      outer.definition = definition;
      outer.queue = outer.refillQueue;
    }
  }

  /** Gives the built views these {@code definitions} for their next build, and returns them. */
  List<OuterView> updateDefinitions(List<ViewDefinition> definitions) {
    List<OuterView> views = new ArrayList<>();
    for (ViewDefinition definition : definitions) {
      OuterView outer = viewsByFingerprint.get(definition.getFingerprint());
      if (outer != null && outer.queue != null && !views.contains(outer)) {
        outer.definition = definition;
        views.add(outer);
      }
    }
    return views;
  }

  boolean hasRejectedView(List<ViewDefinition> definitions) {
    return definitions.stream()
        .map(definition -> viewsByFingerprint.get(definition.getFingerprint()))
        .anyMatch(outer -> outer != null && outer.isRejected);
  }

  void rejectViews(List<ViewDefinition> definitions) {
    for (ViewDefinition definition : definitions) {
      OuterView outer = viewsByFingerprint.get(definition.getFingerprint());
      if (outer != null) {
        outer.releaseState();
        outer.isRejected = true;
      }
    }
  }

  /** Returns the unbuilt successors of {@code panes}. */
  List<OuterView> findNextPanes(List<OuterView> panes) {
    return panes.stream()
        .flatMap(pane -> pane.definition.findNextPane().stream())
        .map(this::findOrCreateView)
        .filter(next -> next.queue == null && !next.isRejected && !panes.contains(next))
        .toList();
  }

  /**
   * Returns the unbuilt successors of all queried panes, or none if each was already known. A pane
   * that is dropped stays known, and so is not built in advance a second time.
   */
  List<OuterView> findPanesToPrefetch() {
    int knownCount = viewsByFingerprint.size();
    List<OuterView> panes =
        findNextPanes(
            viewsByFingerprint.values().stream()
                .filter(outer -> outer.isQueried && outer.queue != null)
                .toList());
    return viewsByFingerprint.size() > knownCount ? panes : List.of();
  }

  boolean isInQueue(HashCode fingerprint, KeyedStateQueue queue) {
    OuterView outer = viewsByFingerprint.get(fingerprint);
    return outer != null
        && outer.queue != null
        && (queue.equals(outer.queue) || queue.equals(outer.refillQueue));
  }

  /** Moves the views of {@code queue} to {@code successor}, and ends its refills. */
  void replaceQueue(KeyedStateQueue queue, @Nullable KeyedStateQueue successor) {
    for (OuterView outer : viewsByFingerprint.values()) {
      if (queue.equals(outer.queue)) {
        outer.queue = successor;
      }
      if (queue.equals(outer.refillQueue)) {
        outer.refillQueue = null;
      }
    }
  }

  void clearQueues() {
    for (OuterView outer : viewsByFingerprint.values()) {
      outer.queue = null;
      outer.refillQueue = null;
    }
  }

  /** Forgets the views that no query has used since {@code minUseNanos}, even rejected ones. */
  void removeIdleViews(long minUseNanos) {
    for (OuterView outer : List.copyOf(viewsByFingerprint.values())) {
      if (outer.lastUseNanos - minUseNanos < 0) {
        outer.releaseState();
        viewsByFingerprint.remove(outer.definition.getFingerprint());
      }
    }
  }
}
