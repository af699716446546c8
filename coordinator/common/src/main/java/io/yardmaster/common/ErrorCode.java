package io.yardmaster.common;

/** The cause of a {@link YardmasterException}. Codes are sent and stored by name. */
public enum ErrorCode {
  INVALID_ARGUMENT,
  INVALID_SETTING,
  INVALID_DATA,
  SYNTAX_ERROR,
  NOT_SUPPORTED,
  /** Input is past a documented limit of size or nesting. */
  LIMIT_EXCEEDED,

  AUTHENTICATION_FAILED,
  /** The password was not checked, because too many logins have failed. */
  LOGIN_THROTTLED,
  ACCESS_DENIED,

  NO_DATABASE_SELECTED,
  DATABASE_NOT_FOUND,
  DATABASE_EXISTS,
  TABLE_NOT_FOUND,
  TABLE_EXISTS,
  PARTITION_NOT_FOUND,
  PARTITION_EXISTS,
  COLUMN_NOT_FOUND,
  COLUMN_EXISTS,
  /** A user, role, node or other object without a code of its own. */
  OBJECT_NOT_FOUND,
  OBJECT_EXISTS,

  AMBIGUOUS_COLUMN,
  DUPLICATE_ALIAS,
  FUNCTION_NOT_FOUND,
  VARIABLE_NOT_FOUND,
  TYPE_MISMATCH,
  INVALID_GROUPING,
  /** An expression failed at run time, such as an overflow. */
  EVALUATION_ERROR,

  LABEL_EXISTS,

  TRANSACTION_ABORTED,
  INVALID_TRANSACTION_STATE,
  /** The state that the request was based on has changed. */
  CONFLICT,

  OVERLOADED,
  MEMORY_LIMIT,
  TIMEOUT,
  CANCELLED,
  /** A peer or node cannot be reached, or a coordinator is not ready. */
  UNAVAILABLE,
  /** A tablet lacks a replica majority, or a replica at the required version. */
  REPLICA_UNAVAILABLE,
  NOT_MASTER,
  /** The request may or may not take effect. */
  OUTCOME_UNKNOWN,

  CORRUPT_DATA,
  INTERNAL_ERROR;

  /** Returns whether background work should be repeated unchanged after this error. */
  public boolean isTransient() {
    return switch (this) {
      case CONFLICT,
          OVERLOADED,
          MEMORY_LIMIT,
          TIMEOUT,
          CANCELLED,
          UNAVAILABLE,
          REPLICA_UNAVAILABLE,
          NOT_MASTER,
          OUTCOME_UNKNOWN ->
          true;
      default -> false;
    };
  }
}
