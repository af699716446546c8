package io.yardmaster.admission;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The threads that queries may use besides their own, as far as they are free. Thread-safe. */
public final class WorkerThreads {
  private final Semaphore freeThreads;

  WorkerThreads(int threadCount) {
    freeThreads = new Semaphore(threadCount);
  }

  /**
   * Starts a thread for each of {@code tasks}, or for none. A task must often run its argument,
   * which yields to other requests, and throws at the request's deadline or after an interrupt.
   */
  public List<Thread> tryStartTasks(RequestControl request, List<Consumer<Runnable>> tasks) {
    Duration timeout = request.getRemainingTime();
    if (!freeThreads.tryAcquire(tasks.size())) {
      return List.of();
    }
    return tasks.stream().map(task -> startTask(task, request.createSibling(timeout))).toList();
  }

  private Thread startTask(Consumer<Runnable> task, RequestControl control) {
    return Thread.ofVirtual()
        .name("query-worker")
        .start(
            () -> {
              try {
                task.accept(control::checkRunning);
              } finally {
                freeThreads.release();
              }
            });
  }
}
