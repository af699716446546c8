package io.yardmaster.query.cache;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.store.CacheRead;
import io.yardmaster.resultcache.store.EntryDefinition;
import io.yardmaster.resultcache.store.EntryState;
import io.yardmaster.resultcache.store.MaintainedDefinition;
import io.yardmaster.resultcache.store.PartitionTablets;
import io.yardmaster.resultcache.store.ScanRate;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The progress of one partition of a {@link CachedStage}. */
final class PartitionRead {
  final PartitionScan scan;
  final PartitionTablets tablets;

  /** The maintained views that may still answer. */
  List<ViewLookup> candidates;

  /** Null while the cache has nothing for the partition. */
  @Nullable CacheRead read;

  /** The values of {@link #read}, once they have been awaited. */
  @Nullable List<EntryState> states;

  PartitionRead(PartitionScan scan, ScanRate rate, List<ViewLookup> candidates) {
    this.scan = scan;
    this.tablets = new PartitionTablets(scan.partition(), scan.buckets(), rate);
    this.candidates = candidates;
  }

  PartitionSource getSource() {
    if (read == null) {
      return PartitionSource.SCANNED;
    }
    if (read.awaitsBuild()) {
      return PartitionSource.BUILT;
    }
    return requireNonNull(states).getFirst() instanceof EntryState.SingleVersion
        ? PartitionSource.SINGLE_VERSION
        : PartitionSource.MAINTAINED;
  }

  /** Requires a read of one of {@link #candidates}. */
  ViewLookup getLookup() {
    return candidates.get(requireNonNull(read).candidateIndex());
  }

  List<ViewState> getViewStates() {
    return Lists.transform(requireNonNull(states), EntryState::getViewState);
  }

  List<List<EntryDefinition>> listCandidateDefinitions() {
    return Lists.transform(
        candidates, lookup -> Lists.transform(lookup.getViews(), MaintainedDefinition::new));
  }

  /** Waits for the states of {@link #read}, and discards it if one could not be computed. */
  void awaitStates(RequestControl control) {
    if (read != null && states == null) {
      List<EntryState> values = new ArrayList<>(read.states().size());
      read.states().forEach(state -> control.awaitResult(state).ifPresent(values::add));
      states = values;
      if (values.size() < read.states().size()) {
        discardRead();
      }
    }
  }

  void discardRead() {
    read = null;
    states = null;
  }

  /** Discards the read, and leaves only the candidates that are more specific than its own. */
  void skipCandidate() {
    int index = requireNonNull(read).candidateIndex();
    candidates = candidates.subList(index + 1, candidates.size());
    discardRead();
  }
}
