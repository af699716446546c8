package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * A cursor over the lines of a stream, at a delimiter of any length. With the delimiter LF it
 * accepts CRLF too, and it drops a byte order mark at the start of a record, where a concatenated
 * file has one.
 */
final class LineReader {
  static final BytePattern BYTE_ORDER_MARK = BytePattern.of("\uFEFF");

  private final InputBuffer input = new InputBuffer();
  private final String delimiter;
  private final boolean acceptsCrlf;
  private final BytePattern delimiterBytes;
  private int start;
  private int end;
  private long lineNumber;
  private boolean endsWithCr;
  private boolean hasDelimiter;
  private boolean isTruncated;
  private boolean readsRecords;
  private boolean wellFormed = true;

  /** The union of the words of the current line, and of a few after it. */
  private long seenBits;

  LineReader(InputStream stream, String delimiter) {
    input.setInput(stream);
    this.delimiter = delimiter;
    acceptsCrlf = delimiter.equals("\n");
    delimiterBytes = BytePattern.of(delimiter);
  }

  /**
   * Makes {@code record} the whole input. Its lines all get the next line number. Returns false if
   * {@code consumer} was told that it is too large.
   */
  boolean openRecord(ByteBuffer record, RowConsumer consumer) {
    readsRecords = true;
    lineNumber++;
    wellFormed = true;
    hasDelimiter = false;
    int length = record.remaining();
    if (length >= TextRow.MAX_BYTES) {
      consumer.rejectRow(lineNumber, "the record exceeds maxRowBytes=" + TextRow.MAX_BYTES, "");
      return false;
    }
    byte[] bytes =
        input.bytes.length >= length + Words.PADDING_BYTES
            ? input.bytes
            : new byte[2 * length + Words.PADDING_BYTES];
    record.get(record.position(), bytes, 0, length);
    input.setContent(bytes, 0, length);
    return true;
  }

  /** Makes all of the open record the current line, whatever delimiters it has. */
  void readWholeRecord() {
    seenBits = Words.HIGH_BITS;
    consumeBytes(input.limit, 0);
    skipByteOrderMark();
  }

  /** Returns whether the input comes from {@link #openRecord}. */
  boolean readsRecords() {
    return readsRecords;
  }

  /** Moves to the next line, and returns false at the end of the input. */
  boolean readLine() throws IOException {
    boolean hasLine = readLinePrefix();
    checkLength();
    return hasLine;
  }

  /** Like {@link #readLine}, but for a line within quotes, all of which is data. */
  boolean readContinuationLine() throws IOException {
    boolean hasLine = readFragment();
    checkLength();
    return hasLine;
  }

  /** Like {@link #readLine}, but {@linkplain #isTruncated truncates} a line above the row limit. */
  boolean readLinePrefix() throws IOException {
    if (!readFragment()) {
      return false;
    }
    skipByteOrderMark();
    return true;
  }

  private void skipByteOrderMark() {
    if (BYTE_ORDER_MARK.matchesAt(input.bytes, start, end)) {
      start += BYTE_ORDER_MARK.getLength();
    }
  }

  boolean isTruncated() {
    return isTruncated;
  }

  /** Returns all of the current line, which the caller must consume and check for UTF-8. */
  InputStream openLine() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] oneByte = new byte[1];
        return read(oneByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(oneByte[0]);
      }

      @Override
      public int read(byte[] destination, int offset, int length) throws IOException {
        while (start == end) {
          if (!isTruncated || !readFragment()) {
            wellFormed = true;
            return -1;
          }
        }
        int byteCount = Math.min(length, end - start);
        System.arraycopy(input.bytes, start, destination, offset, byteCount);
        start += byteCount;
        return byteCount;
      }
    };
  }

  /** Returns a padded array that has the line, without its terminator, until the next one. */
  byte[] getBytes() {
    return input.bytes;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  int getLength() {
    return end - start;
  }

  String decodeLine() {
    return new String(input.bytes, start, end - start, UTF_8);
  }

  /** Returns the number of the current line, counted from 1. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns what ended the line, which is data if the line ends within quotes. */
  String getTerminator() {
    return endsWithCr ? "\r\n" : delimiter;
  }

  /** Returns whether the current line is the whole input, in which the delimiter never occurs. */
  boolean lacksDelimiter() {
    return !hasDelimiter;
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

  private void checkLength() {
    if (isTruncated) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "Line %d exceeds maxRowBytes=%d; check the header line_delimiter"
              .formatted(lineNumber, TextRow.MAX_BYTES));
    }
  }

  /** Moves to the next line, or to the next part of a truncated one. */
  private boolean readFragment() throws IOException {
    lineNumber += (isTruncated || readsRecords) ? 0 : 1;
    isTruncated = false;
    seenBits = 0;
    int searchedBytes = 0;
    while (true) {
      int index = findDelimiter(input.position + searchedBytes);
      if (index < input.limit) {
        hasDelimiter = true;
        consumeBytes(index - input.position, delimiterBytes.getLength());
        return true;
      }
      int unreadBytes = input.limit - input.position;
      searchedBytes = Math.max(0, unreadBytes - delimiterBytes.getLength() + 1);
      if (unreadBytes >= TextRow.MAX_BYTES) {
        isTruncated = true;
        consumeBytes(searchedBytes, 0);
        return true;
      }
      if (!input.fillBuffer()) {
        if (unreadBytes == 0) {
          lineNumber -= readsRecords ? 0 : 1;
          return false;
        }
        consumeBytes(unreadBytes, 0);
        return true;
      }
    }
  }

  /** Returns the index of the first delimiter from {@code from}, or the buffer's limit. */
  private int findDelimiter(int from) {
    byte[] bytes = input.bytes;
    int limit = input.limit;
    long firstByte = delimiterBytes.repeatFirstByte();
    long bits = seenBits;
    int index = from;
    while (index < limit) {
      long word = Words.readWord(bytes, index);
      bits |= word;
      long lanes = Words.matchFirstEqual(word, firstByte);
      if (lanes == 0) {
        index += Long.BYTES;
        continue;
      }
      index += Words.findFirstLane(lanes);
      if (delimiterBytes.matchesAt(bytes, index, limit)) {
        break;
      }
      index++;
    }
    seenBits = bits;
    return Math.min(index, limit);
  }

  private void consumeBytes(int lineLength, int delimiterLength) {
    byte[] bytes = input.bytes;
    start = input.position;
    end = start + lineLength;
    input.position = end + delimiterLength;
    endsWithCr = acceptsCrlf && !isTruncated && lineLength > 0 && bytes[end - 1] == '\r';
    end -= endsWithCr ? 1 : 0;
    wellFormed &= (seenBits & Words.HIGH_BITS) == 0 || isWellFormed(bytes, start, end);
  }

  /** Validates only the runs of non-ASCII bytes, each of which has only whole characters. */
  private static boolean isWellFormed(byte[] bytes, int start, int end) {
    for (int index = Words.findHighBit(bytes, start, end, /* isSet= */ true); index < end; ) {
      int runEnd = Words.findHighBit(bytes, index, end, /* isSet= */ false);
      if (!Utf8.isWellFormed(bytes, index, runEnd - index)) {
        return false;
      }
      index = Words.findHighBit(bytes, runEnd, end, /* isSet= */ true);
    }
    return true;
  }
}
