package io.yardmaster.query.execution;

/** Ends an attempt whose plan can only be computed from views that the cache does not have. */
final class MissingViewsException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MissingViewsException() {
    super(null, null, false, false);
  }
}
