package io.yardmaster.ingest.format;

/** Rejects one row. It has no stack trace, because a load may filter millions of rows. */
public final class InvalidRowException extends Exception {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_CODE_POINTS = 200;

  private final String reason;

  public InvalidRowException(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }

  public String getReason() {
    return reason;
  }

  /** Shortens input for use in a message. */
  public static String abbreviateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_QUOTED_CODE_POINTS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CODE_POINTS)) + "...";
  }
}
