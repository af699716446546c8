package io.yardmaster.acceptance.issues;

import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Threads that repeat a request until {@link #close}, or until its connection fails. */
final class RepeatedRequests implements AutoCloseable {
  private final ExecutorService executor = Executors.newCachedThreadPool();

  RepeatedRequests(int threadCount, Duration interval, Runnable request) {
    for (int index = 0; index < threadCount; index++) {
      executor.execute(
          () -> {
            while (!executor.isShutdown()) {
              request.run();
              Polling.sleep(interval);
            }
          });
    }
  }

  /** Waits for the requests in flight. */
  @Override
  public void close() {
    executor.close();
  }
}
