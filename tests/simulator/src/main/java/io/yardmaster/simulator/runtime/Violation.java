package io.yardmaster.simulator.runtime;

import com.google.common.base.CharMatcher;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A broken promise or safety rule, a failure to converge, or an unexpected exception. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  Violation(Rule rule, long timeNanos, String detail, @Nullable Throwable cause) {
    super(
        String.format(
            Locale.ROOT,
            "[%s] at %.6f s: %s",
            rule,
            timeNanos / 1e9,
            CharMatcher.whitespace().collapseFrom(detail, ' ')),
        cause);
  }
}
