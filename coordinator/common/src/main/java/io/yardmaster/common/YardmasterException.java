package io.yardmaster.common;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An error for a user or a peer. Callers branch on the code; the message names the values. */
public class YardmasterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public YardmasterException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public YardmasterException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  /** Unwraps the failure of a future. Any other exception type becomes an internal error. */
  public static YardmasterException from(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return from(cause);
    }
    return failure instanceof YardmasterException exception
        ? exception
        : new YardmasterException(ErrorCode.INTERNAL_ERROR, failure.toString(), failure);
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
