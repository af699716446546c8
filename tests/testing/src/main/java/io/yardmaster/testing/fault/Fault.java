package io.yardmaster.testing.fault;

/** A fault that lasts until it is closed. */
public interface Fault extends AutoCloseable {
  /** Ends the fault, without waiting for the cluster to recover. */
  @Override
  void close();
}
