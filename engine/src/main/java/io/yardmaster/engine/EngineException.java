package io.yardmaster.engine;

import io.yardmaster.protocol.Status;
import java.util.Objects;

/** A failure that the storage protocol has a status for. Callers branch on {@link #getStatus}. */
public class EngineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Status status;

  public EngineException(Status status, String message) {
    super(message);
    this.status = status;
  }

  /** A plan, type or literal is malformed. */
  public static EngineException invalidArgument(String message) {
    return new EngineException(Status.INVALID_ARGUMENT, message);
  }

  /** Encoded rows do not fit their types. */
  public static EngineException invalidData(String message) {
    return new EngineException(Status.INVALID_DATA, message);
  }

  /** A valid expression has no result for some row. */
  public static EngineException evaluationError(String message) {
    return new EngineException(Status.EVALUATION_ERROR, message);
  }

  public Status getStatus() {
    return status;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
