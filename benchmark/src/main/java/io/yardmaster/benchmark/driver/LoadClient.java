package io.yardmaster.benchmark.driver;

import io.yardmaster.benchmark.workload.Load;
import java.util.function.Consumer;

/** Sends attempts of loads from one event loop to one coordinator. */
@FunctionalInterface
interface LoadClient {
  /** Must be called on the event loop, which also runs {@code callback}, exactly once. */
  void sendLoad(Load load, Consumer<LoadReply> callback);
}
