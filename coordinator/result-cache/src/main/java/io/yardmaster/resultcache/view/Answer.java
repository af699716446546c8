package io.yardmaster.resultcache.view;

import io.yardmaster.engine.vector.Batch;
import java.util.List;

/** What the states of one partition say about a query. */
public sealed interface Answer {
  /** The rows that one fragment over all tablets of the partition would return. */
  record Rows(Batch rows) implements Answer {}

  /**
   * Retractions have used up the reserve of some states. {@code views} have their fingerprints and
   * may have larger reserves; new scans of them can answer.
   */
  record Rebuild(List<ViewDefinition> views) implements Answer {}

  /** The rows lie beyond what the views keep, so a new scan of them would not help. */
  record Unavailable() implements Answer {}
}
