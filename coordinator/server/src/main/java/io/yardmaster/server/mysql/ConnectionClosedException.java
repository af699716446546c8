package io.yardmaster.server.mysql;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;

/** Ends a connection's thread once nothing more can be read from or written to the client. */
final class ConnectionClosedException extends YardmasterException {
  private static final long serialVersionUID = 1;

  ConnectionClosedException(String reason) {
    super(ErrorCode.CANCELLED, reason);
  }
}
