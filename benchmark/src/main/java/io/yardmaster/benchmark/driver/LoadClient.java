package io.yardmaster.benchmark.driver;

import java.util.function.Consumer;

/** Sends attempts of one load from one event loop to one coordinator. */
@FunctionalInterface
interface LoadClient {
  /** Must be called on the event loop, which also runs {@code callback}, exactly once. */
  void sendAttempt(Consumer<LoadReply> callback);
}
