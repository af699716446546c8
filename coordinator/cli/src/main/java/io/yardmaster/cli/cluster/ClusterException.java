package io.yardmaster.cli.cluster;

/** An operation on a local cluster failed; the message names the cause in one line. */
public final class ClusterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ClusterException(String message) {
    super(message);
  }

  public ClusterException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
