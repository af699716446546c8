package io.yardmaster.consensus.raft;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Executors with one thread and a bounded queue (S12). */
final class SerialExecutors {
  private SerialExecutors() {}

  /**
   * Returns an executor that throws {@code OVERLOADED}, naming {@code taskKind}, when it is full.
   */
  static ExecutorService createBounded(Thread.Builder thread, int maxQueuedTasks, String taskKind) {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(maxQueuedTasks),
        thread.factory(),
        (_, _) -> {
          throw new YardmasterException(
              ErrorCode.OVERLOADED,
              "The journal is closed, or %d %s are queued".formatted(maxQueuedTasks, taskKind));
        });
  }
}
