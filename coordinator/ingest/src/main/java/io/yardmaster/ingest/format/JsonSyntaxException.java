package io.yardmaster.ingest.format;

import java.io.IOException;

/** Text is no JSON, or exceeds a limit. It has no stack trace, as a load may filter many lines. */
final class JsonSyntaxException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean exceedsLimit;

  JsonSyntaxException(String message, boolean exceedsLimit) {
    super(message);
    this.exceedsLimit = exceedsLimit;
  }

  static JsonSyntaxException createRowLimitError() {
    return new JsonSyntaxException(
        "the row exceeds maxRowBytes=" + TextRow.MAX_BYTES, /* exceedsLimit= */ true);
  }

  /** Returns whether the text was valid as far as it was read. */
  boolean exceedsLimit() {
    return exceedsLimit;
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
