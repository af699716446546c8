package io.yardmaster.admission;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A bounded queue between the threads of one request. Each call runs its {@code cancellationCheck}
 * at once and while it blocks, so that no thread waits for one that has failed. Thread-safe.
 */
public final class WorkerQueue<T> {
  private static final long CHECK_INTERVAL_MILLIS = 50;

  private final BlockingQueue<T> elements;

  public WorkerQueue(int capacity) {
    elements = new ArrayBlockingQueue<>(capacity);
  }

  public void putElement(T element, Runnable cancellationCheck) {
    try {
      do {
        cancellationCheck.run();
      } while (!elements.offer(element, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
  }

  public T takeElement(Runnable cancellationCheck) {
    try {
      T element;
      do {
        cancellationCheck.run();
        element = elements.poll(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } while (element == null);
      return element;
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
  }

  private static YardmasterException translateInterrupt(InterruptedException interrupt) {
    Thread.currentThread().interrupt();
    return new YardmasterException(
        ErrorCode.CANCELLED, "Query execution was interrupted", interrupt);
  }
}
