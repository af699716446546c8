package io.yardmaster.ingest.format;

/** Receives the rows of an input, in order. It ends the reading by throwing. */
public interface RowConsumer {
  /** The reader reuses {@code row} after this call. */
  void acceptRow(long lineNumber, TextRow row);

  /** Reports a malformed row. The reader continues with the next one. */
  void rejectRow(long lineNumber, String reason, String rowText);
}
