package io.yardmaster.storagenode.log;

/** Stored bytes are missing or fail their checksum (T3). */
public final class DamagedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedDataException(String message) {
    super(message);
  }

  public DamagedDataException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
