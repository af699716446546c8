package io.yardmaster.resultcache.store;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.yardmaster.admission.Reservation;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.resultcache.keyed.KeyedInputs;
import io.yardmaster.resultcache.keyed.KeyedState;
import io.yardmaster.resultcache.keyed.KeyedView;
import io.yardmaster.resultcache.keyed.OuterViewBuild;
import io.yardmaster.resultcache.view.ViewDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Computes one {@link KeyedState}: first its missing arrangements, and then its outer views. */
final class KeyedBuild {
  private final KeyedView view;
  private final List<ViewDefinition> definitions;
  private final KeyedServices services;
  private final ArrangementStore arrangements;
  private final AtomicLong spentNanos = new AtomicLong();

  // Guarded by this.
  private final Reservation memory;

  KeyedBuild(
      KeyedView view,
      List<ViewDefinition> definitions,
      KeyedServices services,
      ArrangementStore arrangements) {
    this.view = view;
    this.definitions = definitions;
    this.services = services;
    this.arrangements = arrangements;
    memory = new Reservation(services.entries.mergeMemory());
  }

  /** Returns whether {@code failure} concerns only the outer views, which have too many groups. */
  static boolean isOversized(Throwable failure) {
    return Throwables.getRootCause(failure) instanceof OuterViewBuild.OversizedViewException;
  }

  long getSpentNanos() {
    return spentNanos.get();
  }

  /** The state has the versions of {@code image}, so that waiting queries only move it forward. */
  CompletableFuture<KeyedState> computeState(MetadataImage image) {
    return arrangements
        .buildInputs(view, spentNanos::addAndGet)
        .thenCompose(_ -> arrangements.readInputs(view, image, null))
        .thenCompose(this::buildOuterViews);
  }

  CompletableFuture<KeyedState> buildOuterViews(KeyedInputs inputs) {
    if (inputs.hasTooFewKeys()) {
      return KeyedServices.createFailure("The key of a keyed view has too few distinct values");
    }
    OuterViewBuild build =
        new OuterViewBuild(
            inputs,
            definitions,
            services.workingMemory,
            services.entries.mergeMemory().getLimit() / 6);
    return services
        .runSteps(
            build.getStepCount(),
            step -> {
              build.runStep(step);
              reserveMemory(build.getRetainedBytes());
            },
            spentNanos::addAndGet)
        .thenApply(
            _ ->
                new KeyedState(
                    inputs,
                    Maps.uniqueIndex(
                        build.finishStates(), state -> state.getDefinition().getFingerprint())))
        .whenComplete((_, _) -> releaseMemory());
  }

  private synchronized void reserveMemory(long byteCount) {
    memory.growTo(byteCount);
  }

  private synchronized void releaseMemory() {
    memory.release();
  }
}
