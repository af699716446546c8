package io.yardmaster.cluster;

import io.yardmaster.metadata.MetadataImage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * The last image of each recent state of the catalog and the accounts. A plan that a peer has made
 * and authorized at one image is equally valid at any later image of the same state. Thread-safe.
 */
final class CatalogHistory {
  private static final int MAX_STATE_COUNT = 16;

  /** An older image would retain much that the newest one has replaced. */
  private static final long MAX_AGE_IN_ENTRIES = 2_000;

  private record State(long firstJournalIndex, MetadataImage lastImage) {}

  /** Guarded by this; the oldest first. */
  private final Deque<State> states = new ArrayDeque<>();

  /** Replay leaves the objects that it does not change, so identity is a sufficient test. */
  @SuppressWarnings("ReferenceEquality")
  synchronized void addImage(MetadataImage image) {
    State last = states.peekLast();
    boolean isSameState =
        last != null
            && last.lastImage().catalog() == image.catalog()
            && last.lastImage().accounts() == image.accounts();
    states.addLast(
        new State(
            isSameState ? states.removeLast().firstJournalIndex() : image.journalIndex(), image));
    while (states.size() > MAX_STATE_COUNT
        || states.getFirst().lastImage().journalIndex()
            < image.journalIndex() - MAX_AGE_IN_ENTRIES) {
      states.removeFirst();
    }
  }

  /** See {@link MetadataView#findImageWithCatalogOf}. */
  synchronized Optional<MetadataImage> findImage(long journalIndex) {
    for (State state : states.reversed()) {
      if (state.firstJournalIndex() <= journalIndex) {
        return Optional.of(state.lastImage()).filter(image -> image.journalIndex() >= journalIndex);
      }
    }
    return Optional.empty();
  }
}
