package io.yardmaster.cluster;

import io.yardmaster.metadata.replay.VersionChange;
import java.util.List;

/**
 * Observes the changes of partitions' contents. It is called on the threads of loads and of the
 * journal, so it must return at once and never throw.
 */
public interface ChangeListener {
  /** Called when this coordinator sends {@code chunks} to the nodes, before their commit. */
  default void onWrite(List<WrittenChunk> chunks) {}

  /**
   * Called after a journal entry has made versions visible, before its image is published. The
   * versions that a snapshot skips are not reported.
   */
  default void onVisible(List<VersionChange> changes) {}
}
