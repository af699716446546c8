package io.yardmaster.cluster;

import io.yardmaster.metadata.replay.VersionChange;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Passes each change event of one coordinator to all its listeners. Thread-safe. */
public final class ChangeFeed implements ChangeListener {
  private final List<ChangeListener> listeners = new CopyOnWriteArrayList<>();

  public void addListener(ChangeListener listener) {
    listeners.add(listener);
  }

  @Override
  public void onWrite(List<WrittenChunk> chunks) {
    listeners.forEach(listener -> listener.onWrite(chunks));
  }

  @Override
  public void onVisible(List<VersionChange> changes) {
    listeners.forEach(listener -> listener.onVisible(changes));
  }
}
