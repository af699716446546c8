package io.yardmaster.query.spill;

import io.yardmaster.admission.SpillFile;
import io.yardmaster.admission.WorkerThreads;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.MemoryReservation;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the workspaces of one query share.
 *
 * @param cancellationCheck runs during long computations, and throws to stop them
 * @param bufferBytes see {@link Workspace#getBufferBytes}
 * @param workerStarter see {@link WorkerThreads#tryStartTasks}
 */
public record WorkspaceContext(
    Runnable cancellationCheck,
    long bufferBytes,
    Supplier<MemoryReservation> reservations,
    Supplier<SpillFile> spillFiles,
    Function<List<Consumer<Runnable>>, List<Thread>> workerStarter) {
  /** Returns a context whose operators never spill, and use only the calling thread. */
  public static WorkspaceContext createUnlimited(Runnable cancellationCheck) {
    return new WorkspaceContext(
        cancellationCheck,
        Long.MAX_VALUE,
        new MemoryPool("no limit", Long.MAX_VALUE)::createReservation,
        () -> {
          throw new IllegalStateException("An unlimited buffer cannot spill");
        },
        _ -> List.of());
  }
}
