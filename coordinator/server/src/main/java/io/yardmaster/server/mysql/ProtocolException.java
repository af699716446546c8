package io.yardmaster.server.mysql;

import io.yardmaster.common.ErrorCode;

/** An error of the protocol itself, which has a MySQL error number but no {@link ErrorCode}. */
final class ProtocolException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final MysqlError error;

  ProtocolException(MysqlError error, String message) {
    super(message);
    this.error = error;
  }

  MysqlError getError() {
    return error;
  }
}
