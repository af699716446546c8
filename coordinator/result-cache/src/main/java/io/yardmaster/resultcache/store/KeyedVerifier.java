package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.yardmaster.admission.Reservation;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.resultcache.keyed.Arrangement;
import io.yardmaster.resultcache.keyed.KeyedState;
import io.yardmaster.resultcache.keyed.KeyedView;
import io.yardmaster.resultcache.view.ViewState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * One check of a keyed view for {@link EntryVerifier}. It compares a random arrangement with a scan
 * by their checksums, and a random outer view with a new pass over the arrangements.
 */
final class KeyedVerifier {
  private final KeyedEntry entry;
  private final KeyedServices services;
  private final ArrangementStore arrangements;
  private final RandomGenerator random;
  private final int sourceIndex;
  private final int partitionIndex;

  /** Every source of {@code entry} must have a partition. */
  KeyedVerifier(KeyedEntry entry, KeyedServices services, ArrangementStore arrangements) {
    this.entry = entry;
    this.services = services;
    this.arrangements = arrangements;
    random = services.environment.random();
    sourceIndex = random.nextInt(entry.getView().sources().size());
    partitionIndex = random.nextInt(getSource().partitionIds().size());
  }

  /** Returns the rows that the scan and the pass read. */
  long estimateRowCount(MetadataImage image) {
    return entry.getView().existsIn(image)
        ? getPartition(image).rowCount() + entry.getCosts().countSharedRows(image)
        : 0;
  }

  /** Returns the partition that is scanned, or throws if it has been dropped. */
  Partition getPartition(MetadataImage image) {
    return image.getPartition(getSource().partitionIds().get(partitionIndex));
  }

  /** Throws if a table or a partition has been dropped. */
  boolean hasCurrentColumns(MetadataImage image) {
    return entry.getView().sources().stream()
        .allMatch(
            source ->
                EntryVerifier.hasCurrentColumns(
                    image, source.partitionIds().getFirst(), source.layout().columns()));
  }

  /** Returns whether both are consistent. The future fails if they cannot be compared. */
  CompletableFuture<Boolean> verifyView(MetadataImage image, ViewScanner scanner) {
    ArrangementScan scan =
        new ArrangementScan(services, getSource().layout(), getPartition(image), scanner, _ -> {});
    return entry
        .readState(image)
        .thenComposeAsync(
            state -> {
              long checksum = computeChecksum(state);
              return verifyOuterView(state)
                  .thenCompose(
                      isConsistent ->
                          scan.scanChecksum()
                              .thenApply(scanned -> isConsistent && scanned == checksum));
            },
            services.environment.buildExecutor());
  }

  private long computeChecksum(KeyedState state) {
    Arrangement rows = state.inputs().arrangements().get(sourceIndex).get(partitionIndex);
    return rows.runs().stream().mapToLong(run -> run.computeChecksum(getSource().layout())).sum();
  }

  private CompletableFuture<Boolean> verifyOuterView(KeyedState state) {
    List<ViewState> states = List.copyOf(state.outerStates().values());
    if (states.isEmpty()) {
      return completedFuture(true);
    }
    ViewState stored = states.get(random.nextInt(states.size()));
    return new KeyedBuild(entry.getView(), List.of(stored.getDefinition()), services, arrangements)
        .buildOuterViews(state.inputs())
        .thenApply(
            built -> areConsistent(stored, Iterables.getOnlyElement(built.outerStates().values())));
  }

  private boolean areConsistent(ViewState stored, ViewState built) {
    Reservation memory = new Reservation(services.entries.mergeMemory());
    memory.growTo(stored.estimateWorkingBytes() + built.estimateWorkingBytes());
    try {
      return stored.isConsistentWith(built);
    } finally {
      memory.release();
    }
  }

  private KeyedView.Source getSource() {
    return entry.getView().sources().get(sourceIndex);
  }
}
