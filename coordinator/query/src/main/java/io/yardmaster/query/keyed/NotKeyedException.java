package io.yardmaster.query.keyed;

import org.jspecify.annotations.Nullable;

/** Ends one attempt to plan a keyed view. */
final class NotKeyedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code reason} is for EXPLAIN, and null if the plan does not even resemble a keyed view. */
  NotKeyedException(@Nullable String reason) {
    super(reason, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
