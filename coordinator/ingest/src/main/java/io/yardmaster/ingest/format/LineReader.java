package io.yardmaster.ingest.format;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream at a delimiter of any length, which no CSV library does. With the delimiter LF it
 * accepts CRLF too, and it drops a byte order mark at the start of a record, where a concatenated
 * file has one.
 */
final class LineReader {
  private static final int INITIAL_BUFFER_BYTES = 1024;
  private static final int STREAMING_BUFFER_BYTES = 64 * 1024;

  private static final Text BYTE_ORDER_MARK = Text.of("\uFEFF");

  private final InputStream input;
  private final String delimiter;
  private final Text delimiterBytes;
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private int position;
  private int limit;
  private long lineNumber;
  private String terminator = "";
  private boolean wellFormed = true;

  LineReader(InputStream input, String delimiter) {
    this.input = input;
    this.delimiter = delimiter;
    delimiterBytes = Text.of(delimiter);
  }

  /**
   * Returns the next line without its terminator, or null at the end of the input. It is valid
   * until the next call.
   */
  @Nullable Text readLine() throws IOException {
    Text line = readContinuationLine();
    return line != null && line.startsWith(BYTE_ORDER_MARK)
        ? line.slice(BYTE_ORDER_MARK.getLength(), line.getLength())
        : line;
  }

  /** Like {@link #readLine}, but for a line within quotes, all of which is data. */
  @Nullable Text readContinuationLine() throws IOException {
    int searchedBytes = 0;
    while (true) {
      int end = new Text(buffer, 0, limit).indexOf(delimiterBytes, position + searchedBytes);
      if (end >= 0) {
        return consumeLine(end, end + delimiterBytes.getLength());
      }
      searchedBytes = Math.max(0, limit - position - delimiterBytes.getLength() + 1);
      if (!fillBuffer()) {
        return position == limit ? null : consumeLine(limit, limit);
      }
    }
  }

  /** Returns the number of the last line read, counted from 1. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns what ended the last line, which is data if the line ends within quotes. */
  String getTerminator() {
    return terminator;
  }

  /** Throws if a line since the previous call was not UTF-8. */
  void checkEncoding() throws InvalidRowException {
    if (!wellFormed) {
      wellFormed = true;
      throw new InvalidRowException(
          "the text is not valid UTF-8; convert it to UTF-8, or set the header compress_type if"
              + " the body is compressed");
    }
  }

  private Text consumeLine(int end, int nextPosition) {
    boolean crlf = end > position && buffer[end - 1] == '\r' && delimiter.equals("\n");
    int length = end - position - (crlf ? 1 : 0);
    Text line = new Text(buffer, position, length);
    wellFormed &= line.isWellFormed();
    terminator = crlf ? "\r\n" : delimiter;
    position = nextPosition;
    lineNumber++;
    return line;
  }

  private boolean fillBuffer() throws IOException {
    if (limit == buffer.length) {
      int unreadBytes = limit - position;
      if (unreadBytes >= TextRow.MAX_BYTES) {
        throw new YardmasterException(
            ErrorCode.LIMIT_EXCEEDED,
            "Line %d exceeds maxRowBytes=%d; check the header line_delimiter"
                .formatted(lineNumber + 1, TextRow.MAX_BYTES));
      }
      boolean grow = position == 0 || buffer.length < STREAMING_BUFFER_BYTES;
      byte[] destination = grow ? new byte[buffer.length * 2] : buffer;
      System.arraycopy(buffer, position, destination, 0, unreadBytes);
      buffer = destination;
      position = 0;
      limit = unreadBytes;
    }
    int byteCount = input.read(buffer, limit, buffer.length - limit);
    limit += Math.max(byteCount, 0);
    return byteCount >= 0;
  }
}
