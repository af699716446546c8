package io.yardmaster.master.scale;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The time that an action took. The thread's CPU time stays meaningful on a busy machine. */
public record Cost(double elapsedMillis, double cpuMillis) {
  /** The measured code. */
  public interface Action {
    void run() throws IOException;
  }

  public static Cost measureAction(Action action) throws IOException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = System.nanoTime();
    long startCpuNanos = threads.getCurrentThreadCpuTime();
    action.run();
    return new Cost(
        (System.nanoTime() - startNanos) / 1e6,
        (threads.getCurrentThreadCpuTime() - startCpuNanos) / 1e6);
  }

  /** Returns the heap in use after a full collection. */
  static double measureHeapMegabytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6;
  }

  @Override
  public String toString() {
    return "%.0f ms (%.0f ms of CPU)".formatted(elapsedMillis, cpuMillis);
  }
}
