package io.yardmaster.planner;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.EngineException;

/**
 * Gives the failures of the engine, which knows only the storage protocol's statuses, an error
 * code.
 */
public final class EngineErrors {
  private EngineErrors() {}

  public static YardmasterException translateFailure(EngineException failure) {
    ErrorCode code =
        switch (failure.getStatus()) {
          case EVALUATION_ERROR -> ErrorCode.EVALUATION_ERROR;
          case MEMORY_LIMIT -> ErrorCode.MEMORY_LIMIT;
          case INVALID_ARGUMENT -> ErrorCode.INVALID_ARGUMENT;
          default -> ErrorCode.INTERNAL_ERROR;
        };
    return new YardmasterException(code, failure.getMessage(), failure);
  }
}
