package io.yardmaster.storagenode.runtime;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Creates a node's threads. An uncaught exception goes to the JVM's default handler, unless the
 * node is being closed, when operations on its closed files are expected to fail.
 */
public final class NodeThreads implements AutoCloseable {
  private final ExecutorService unboundedPool = Executors.newCachedThreadPool(this::createThread);
  private final ExecutorService serialExecutor =
      Executors.newSingleThreadExecutor(this::createThread);
  private final List<BackgroundTask> tasks = new CopyOnWriteArrayList<>();
  private volatile boolean closing;

  /** Returns an executor that starts each task at once. Its users bound their own task counts. */
  public Executor getUnboundedPool() {
    return unboundedPool;
  }

  /** Returns an executor that runs one task at a time. */
  public Executor getSerialExecutor() {
    return serialExecutor;
  }

  /** Returns a task that has not started yet. */
  public BackgroundTask createTask(String name, BackgroundTask.Step step) {
    BackgroundTask task = new BackgroundTask(name, step, this::createThread);
    tasks.add(task);
    return task;
  }

  /** Waits for the background tasks, but not for the executors. */
  @Override
  public void close() {
    closing = true;
    try {
      for (BackgroundTask task : tasks) {
        task.stop();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    unboundedPool.shutdown();
    serialExecutor.shutdown();
  }

  private Thread createThread(Runnable body) {
    return Thread.ofPlatform()
        .name("storage-node")
        .daemon(false)
        .uncaughtExceptionHandler(this::handleFailure)
        .unstarted(body);
  }

  private void handleFailure(Thread thread, Throwable failure) {
    if (!closing) {
      thread.getThreadGroup().uncaughtException(thread, failure);
    }
  }
}
