package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream at a delimiter of any length, which no CSV library does. With the delimiter LF it
 * accepts CRLF too, and it drops a leading byte order mark.
 */
final class LineReader {
  private static final int INITIAL_BUFFER_BYTES = 1024;
  private static final int STREAMING_BUFFER_BYTES = 64 * 1024;

  private final InputStream input;
  private final String delimiter;
  private final byte[] delimiterBytes;
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private int position;
  private int limit;
  private long lineNumber;
  private String terminator = "";
  private boolean wellFormed = true;

  LineReader(InputStream input, String delimiter) {
    this.input = input;
    this.delimiter = delimiter;
    delimiterBytes = delimiter.getBytes(UTF_8);
  }

  /** Returns the next line without its terminator, or null at the end of the input. */
  @Nullable String readLine() throws IOException {
    int searchedBytes = 0;
    while (true) {
      int end = findDelimiter(position + searchedBytes);
      if (end >= 0) {
        return consumeLine(end, end + delimiterBytes.length);
      }
      searchedBytes = Math.max(0, limit - position - delimiterBytes.length + 1);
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

  private int findDelimiter(int start) {
    byte firstByte = delimiterBytes[0];
    int length = delimiterBytes.length;
    for (int i = start; i <= limit - length; i++) {
      if (buffer[i] == firstByte
          && Arrays.equals(buffer, i, i + length, delimiterBytes, 0, length)) {
        return i;
      }
    }
    return -1;
  }

  private String consumeLine(int end, int nextPosition) {
    boolean crlf = end > position && buffer[end - 1] == '\r' && delimiter.equals("\n");
    int length = end - position - (crlf ? 1 : 0);
    String line = new String(buffer, position, length, UTF_8);
    wellFormed &= line.indexOf('\uFFFD') < 0 || Utf8.isWellFormed(buffer, position, length);
    terminator = crlf ? "\r\n" : delimiter;
    position = nextPosition;
    return ++lineNumber == 1 && line.startsWith("\uFEFF") ? line.substring(1) : line;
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
