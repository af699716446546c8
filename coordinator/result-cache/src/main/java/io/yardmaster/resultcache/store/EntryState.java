package io.yardmaster.resultcache.store;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.resultcache.view.ViewState;

/** The contents of an entry at one version. Immutable. */
public sealed interface EntryState {
  record Maintained(ViewState view) implements EntryState {}

  /** The result of a fragment. */
  record SingleVersion(Batch rows) implements EntryState {}

  default long getRetainedBytes() {
    return switch (this) {
      case Maintained(ViewState view) -> view.getRetainedBytes();
      case SingleVersion(Batch rows) -> rows.getRetainedBytes();
    };
  }

  /** Returns the bytes that only this state retains beside {@code other} of the same entry. */
  default long getUnsharedBytes(EntryState other) {
    return this instanceof Maintained(ViewState view)
        ? view.getUnsharedBytes(other.getViewState())
        : getRetainedBytes();
  }

  /** Requires a state of a {@link MaintainedDefinition}. */
  default ViewState getViewState() {
    return ((Maintained) this).view();
  }
}
