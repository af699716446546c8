package io.yardmaster.query.spill;

import com.google.common.base.Throwables;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import io.yardmaster.admission.WorkerQueue;
import io.yardmaster.engine.vector.Batch;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs an algorithm on several worker threads, each with the rows of one hash partition. The
 * query's thread distributes the input, and then returns the outputs as they come.
 */
public final class ParallelEvaluation {
  /** About as many as one thread can supply with rows. */
  private static final int WORKER_COUNT = 4;

  private static final int QUEUE_CAPACITY = 32;

  /** Reads all of its input before it returns a row. Its output has no order. */
  public interface Algorithm extends BiFunction<Iterator<Batch>, Workspace, Iterator<Batch>> {}

  private final Algorithm algorithm;
  private final List<PageQueue> inputs =
      Stream.generate(PageQueue::new).limit(WORKER_COUNT).toList();
  private final PageQueue output = new PageQueue();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  private ParallelEvaluation(Algorithm algorithm) {
    this.algorithm = algorithm;
  }

  /**
   * Applies {@code algorithm}, for which rows that differ in {@code keyColumns} are independent. It
   * uses only the calling thread if there are no keys, few rows or no free workers.
   */
  public static Iterator<Batch> applyAlgorithm(
      Algorithm algorithm, Iterator<Batch> input, List<Integer> keyColumns, Workspace workspace) {
    if (keyColumns.isEmpty()) {
      return algorithm.apply(input, workspace);
    }
    BufferedInput rows = new BufferedInput(input, workspace.getBufferBytes() / 8, workspace);
    if (rows.isWithinLimit()) {
      return algorithm.apply(rows, workspace);
    }
    ParallelEvaluation evaluation = new ParallelEvaluation(algorithm);
    if (!evaluation.tryStartWorkers(workspace)) {
      return algorithm.apply(rows, workspace);
    }
    evaluation.distributeRows(
        rows, new HashPartitioner(keyColumns, WORKER_COUNT, /* seed= */ 0), workspace);
    return evaluation.output.iterateRows(WORKER_COUNT, workspace);
  }

  private boolean tryStartWorkers(Workspace workspace) {
    return workspace.tryStartWorkers(
        Lists.transform(inputs, input -> own -> runWorker(input, own)));
  }

  private void distributeRows(
      Iterator<Batch> rows, HashPartitioner partitioner, Workspace workspace) {
    rows.forEachRemaining(
        batch ->
            partitioner.splitBatch(
                batch, (part, index) -> inputs.get(index).addRows(part, workspace)));
    inputs.forEach(input -> input.addPage(Optional.empty(), workspace));
  }

  private void runWorker(PageQueue input, Workspace workspace) {
    try {
      algorithm
          .apply(input.iterateRows(/* producerCount= */ 1, workspace), workspace)
          .forEachRemaining(rows -> output.addRows(rows, workspace));
      output.addPage(Optional.empty(), workspace);
    } catch (RuntimeException | Error e) {
      firstFailure.compareAndSet(null, e);
    }
  }

  private void checkRunning(Workspace workspace) {
    workspace.checkRunning();
    Throwable failure = firstFailure.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
    }
  }

  /** Each producer ends with an empty element. Every caller passes its own thread's workspace. */
  private final class PageQueue {
    private final WorkerQueue<Optional<ReservedPage>> pages = new WorkerQueue<>(QUEUE_CAPACITY);

    void addRows(Batch rows, Workspace workspace) {
      PageFile.splitIntoPages(
          rows,
          workspace.getBufferBytes(),
          page -> addPage(Optional.of(ReservedPage.copyOf(page, workspace)), workspace));
    }

    void addPage(Optional<ReservedPage> page, Workspace workspace) {
      pages.putElement(page, () -> checkRunning(workspace));
    }

    Iterator<Batch> iterateRows(int producerCount, Workspace workspace) {
      return new AbstractIterator<>() {
        private int endCount;

        @Override
        protected @Nullable Batch computeNext() {
          for (; endCount < producerCount; endCount++) {
            Optional<ReservedPage> page = pages.takeElement(() -> checkRunning(workspace));
            if (page.isPresent()) {
              return page.get().takeRows();
            }
          }
          return endOfData();
        }
      };
    }
  }
}
