package io.yardmaster.storagenode.runtime;

import java.time.Instant;

/** Writes the node's few diagnostics to standard error. */
public final class NodeLog {
  private NodeLog() {}

  public static void logMessage(String message) {
    System.err.println(Instant.now() + " " + message);
  }

  public static void logFailure(String message, Throwable failure) {
    logMessage(message);
    failure.printStackTrace();
  }
}
