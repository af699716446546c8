package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.InputFormat.Csv;
import io.yardmaster.ingest.format.InputFormat.Quoting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The grammar of CSV: splits the record at the current line into values, in the order of the file.
 *
 * <p>A quote is syntax only at the start of a value. Within quotes, a doubled quote is one quote,
 * and the escape character makes a following quote or escape character data. An unquoted {@code \N}
 * is NULL.
 */
final class CsvRecord {
  /** How {@link #parseRecord} reads the {@code enclose} character. */
  enum QuoteMode {
    DATA,
    SINGLE_LINE,
    MULTIPLE_LINES
  }

  static final CharMatcher LINE_BREAKS = CharMatcher.anyOf("\r\n");

  private static final long NULL_SPELLING = '\\' | 'N' << Byte.SIZE;
  static final CharMatcher COMMON_SEPARATORS = CharMatcher.anyOf(",;|\t");

  private final Csv format;
  private final LineReader lines;
  private final TextBuffer text;
  private final DelimiterFinder separators;
  private final boolean separatorHasLineBreak;
  private final @Nullable BytePattern quote;
  private final @Nullable BytePattern escape;

  /** Excess values share the last cell, so that a line of separators takes little memory. */
  private final long[] cells;

  private int valueCount;
  private boolean hasQuotedValue;
  private boolean hasOuterLineBreak;
  private boolean hasAmbiguousEscape;

  /** The end of the last quoted value after unescaping. */
  private int quotedValueEnd;

  private long firstLineNumber;

  /** Only for a record of several lines. */
  private @Nullable String firstLine;

  private int possibleRowCount;
  private int expectedValueCount;

  /** The values are stored in {@code text}. Those after {@code maxValueCount} are only counted. */
  CsvRecord(Csv format, LineReader lines, TextBuffer text, int maxValueCount) {
    this.format = format;
    this.lines = lines;
    this.text = text;
    separators = new DelimiterFinder(format.columnSeparator());
    separatorHasLineBreak = LINE_BREAKS.matchesAnyOf(format.columnSeparator());
    Quoting quoting = format.quoting();
    Character escapeCharacter = quoting == null ? null : quoting.escape();
    quote = quoting == null ? null : BytePattern.of(String.valueOf(quoting.enclose()));
    escape = escapeCharacter == null ? null : BytePattern.of(escapeCharacter.toString());
    cells = new long[maxValueCount + 1];
    expectedValueCount = maxValueCount;
  }

  int getValueCount() {
    return valueCount;
  }

  void setExpectedValueCount(int valueCount) {
    expectedValueCount = valueCount;
  }

  long getCell(int valueIndex) {
    return cells[valueIndex];
  }

  /** Returns the first byte of a value, or -1 if it is empty or NULL. */
  int getFirstByte(int valueIndex) {
    long cell = cells[valueIndex];
    return Cells.getLength(cell) == 0 ? -1 : Byte.toUnsignedInt(text.bytes[Cells.getOffset(cell)]);
  }

  /** Returns the values, with null for NULL and without the excess ones. */
  List<@Nullable String> decodeValues() {
    List<@Nullable String> values = new ArrayList<>();
    for (int index = 0; index < Math.min(valueCount, cells.length - 1); index++) {
      values.add(Cells.decodeValue(cells[index], text.bytes));
    }
    return values;
  }

  /** Returns whether the record contains CR or LF, and has no quoted value. */
  boolean hasUnquotedLineBreak() {
    return !hasQuotedValue
        && !separatorHasLineBreak
        && findEither(text.bytes, 0, text.length, Words.repeatByte('\n'), Words.repeatByte('\r'))
            < text.length;
  }

  /** Returns whether the record has nothing but separators. */
  boolean hasOnlyEmptyValues() {
    return text.length == (valueCount - 1) * separators.getLength();
  }

  /** Returns whether the record starts or ends with CR or LF, which is then outside quotes. */
  boolean hasOuterLineBreak() {
    return hasOuterLineBreak && !separatorHasLineBreak;
  }

  /** Returns the first line of the record, as the body has it. */
  String getFirstLine() {
    return firstLine == null ? lines.decodeLine() : firstLine;
  }

  /** See {@link TextRow#getAbsorbedLineCount}. */
  long getAbsorbedLineCount() {
    return possibleRowCount > 1 ? lines.getLineNumber() - firstLineNumber : 0;
  }

  /** Call it after each move to a new line. */
  void startRecord() {
    firstLineNumber = lines.getLineNumber();
  }

  /** Forgets the record. Call it before each move to a new line. */
  void releaseRecord() {
    firstLine = null;
    possibleRowCount = 0;
    text.releaseText();
  }

  /** An error after the first line ends the load, as the record may have absorbed valid rows. */
  void parseRecord(QuoteMode quoteMode) throws IOException, InvalidRowException {
    text.length = 0;
    text.appendBytes(lines.getBytes(), lines.getStart(), lines.getLength());
    hasQuotedValue = false;
    hasAmbiguousEscape = false;
    hasOuterLineBreak = text.length > 0 && isLineBreak(text.bytes[0]);
    try {
      splitValues(quoteMode == QuoteMode.DATA ? null : quote, quoteMode);
      if (hasAmbiguousEscape) {
        throw new InvalidRowException(
            "a quoted field contains \\\\; set the header escape:\\ if that means one backslash,"
                + " or escape:none if it means two");
      }
    } catch (InvalidRowException e) {
      if (firstLine != null && !lines.readsRecords()) {
        throw new YardmasterException(
            ErrorCode.INVALID_DATA,
            "Lines %d to %d: %s".formatted(firstLineNumber, lines.getLineNumber(), e.getReason()),
            e);
      }
      lines.checkEncoding();
      throw e;
    }
    hasOuterLineBreak |= lines.getLength() > 0 && isLineBreak(lines.getBytes()[lines.getEnd() - 1]);
  }

  private void splitValues(@Nullable BytePattern openingQuote, QuoteMode quoteMode)
      throws IOException, InvalidRowException {
    separators.reset();
    byte[] bytes = text.bytes;
    int end = text.length;
    int count = 0;
    for (int start = 0; start <= end; count++) {
      long cell;
      int valueEnd;
      if (openingQuote != null && openingQuote.matchesAt(bytes, start, end)) {
        int valueStart = start + openingQuote.getLength();
        valueEnd = parseQuotedValue(openingQuote, valueStart, count, quoteMode);
        cell = Cells.createCell(Cells.TEXT, valueStart, quotedValueEnd - valueStart);
        bytes = text.bytes;
        end = text.length;
      } else {
        valueEnd = separators.findNext(bytes, start, end);
        int length = valueEnd - start;
        long differenceFromNull =
            ((Words.readWord(bytes, start) & 0xFFFF) ^ NULL_SPELLING) | (length ^ 2);
        cell =
            differenceFromNull == 0 ? Cells.NULL_CELL : Cells.createCell(Cells.TEXT, start, length);
      }
      cells[Math.min(count, cells.length - 1)] = cell;
      start = valueEnd + separators.getLength();
    }
    valueCount = count;
  }

  /** Unescapes the value at {@code start} in place, and returns the index after its last quote. */
  private int parseQuotedValue(BytePattern quote, int start, int valueIndex, QuoteMode quoteMode)
      throws IOException, InvalidRowException {
    hasQuotedValue = true;
    long quoteByte = quote.repeatFirstByte();
    long escapeByte = escape == null ? quoteByte : escape.repeatFirstByte();
    int index = start;
    // The bytes from runStart to index are data, and belong at outputIndex.
    int runStart = start;
    int outputIndex = start;
    while (true) {
      byte[] bytes = text.bytes;
      int end = text.length;
      index = findEither(bytes, index, end, quoteByte, escapeByte);
      if (index == end) {
        appendNextLine(quoteMode);
        continue;
      }
      BytePattern prefix = quote.matchesAt(bytes, index, end) ? quote : escape;
      if (prefix == null || !prefix.matchesAt(bytes, index, end)) {
        index++;
        continue;
      }
      int nextIndex = index + prefix.getLength();
      boolean isDoubled = prefix.matchesAt(bytes, nextIndex, end);
      boolean isEscape = !prefix.equals(quote);
      if (isEscape && !isDoubled && !quote.matchesAt(bytes, nextIndex, end)) {
        index = nextIndex;
        continue;
      }
      if (outputIndex != runStart) {
        System.arraycopy(bytes, runStart, bytes, outputIndex, index - runStart);
      }
      outputIndex += index - runStart;
      if (!isEscape && !isDoubled) {
        if (nextIndex < end && !separators.matchesAt(bytes, nextIndex, end)) {
          throw createTrailingTextError(bytes[nextIndex]);
        }
        quotedValueEnd = outputIndex;
        return nextIndex;
      }
      hasAmbiguousEscape |=
          isEscape
              && isDoubled
              && valueIndex < cells.length - 1
              && !requireNonNull(format.quoting()).explicitEscape();
      runStart = nextIndex;
      index = nextIndex + (isDoubled ? prefix : quote).getLength();
    }
  }

  private InvalidRowException createTrailingTextError(int nextByte) {
    return new InvalidRowException(
        "a closing quote is followed by more text; "
            + (isLineBreak(nextByte)
                ? suggestLineDelimiter()
                : "check the headers column_separator and enclose, and set escape:none if a backslash before a quote is data"));
  }

  private static int findEither(byte[] bytes, int start, int end, long first, long second) {
    for (int index = start; index < end; index += Long.BYTES) {
      long word = Words.readWord(bytes, index);
      long lanes = Words.matchFirstEqual(word, first) | Words.matchFirstEqual(word, second);
      if (lanes != 0) {
        return Math.min(index + Words.findFirstLane(lanes), end);
      }
    }
    return end;
  }

  private void appendNextLine(QuoteMode quoteMode) throws IOException, InvalidRowException {
    if (quoteMode == QuoteMode.MULTIPLE_LINES && firstLine == null) {
      firstLine = lines.decodeLine();
      countPossibleRow();
    }
    String terminator = lines.getTerminator();
    if (firstLine == null || text.length > TextRow.MAX_BYTES || !lines.readContinuationLine()) {
      throw new InvalidRowException(
          "a quote is never closed; set escape:none if a backslash before it is data");
    }
    text.appendBytes(terminator.getBytes(UTF_8));
    text.appendBytes(lines.getBytes(), lines.getStart(), lines.getLength());
    countPossibleRow();
  }

  private void countPossibleRow() {
    separators.reset();
    int count = 0;
    for (int start = lines.getStart(); start <= lines.getEnd(); count++) {
      start = separators.findNext(lines.getBytes(), start, lines.getEnd()) + separators.getLength();
    }
    separators.reset();
    possibleRowCount += count >= expectedValueCount ? 1 : 0;
  }

  /** Throws unless the record has the expected number of values. */
  void checkValueCount() throws InvalidRowException {
    if (valueCount != expectedValueCount) {
      throw new InvalidRowException(
          "the row has %d columns, expected %d; %s"
              .formatted(valueCount, expectedValueCount, suggestHeader()));
    }
  }

  /** Returns which request header may explain that the record has other values than expected. */
  String suggestHeader() {
    String line = getFirstLine();
    if (line.indexOf('\r') >= 0 || line.indexOf('\n') >= 0) {
      return suggestLineDelimiter();
    }
    if (line.startsWith("{") || line.startsWith("[")) {
      return "set the header format:json if the body is JSON";
    }
    int index = valueCount == 1 ? COMMON_SEPARATORS.indexIn(line) : -1;
    if (index >= 0) {
      return "set the header column_separator:"
          + line.substring(index, index + 1).replace("\t", "\\t")
          + " if that separates the columns, or skip_lines for a title";
    }
    if (quote == null && line.indexOf('"') >= 0) {
      return "set the header enclose:\" if fields are quoted";
    }
    if (valueCount == expectedValueCount + 1 && line.endsWith(format.columnSeparator())) {
      return "if lines end with a separator, list the fields and a placeholder in the header columns";
    }
    return "list the file's fields in the header columns, or check column_separator and skip_lines";
  }

  String suggestLineDelimiter() {
    return getFirstLine().indexOf('\n') >= 0
        ? "remove the header line_delimiter if lines end with LF or CRLF"
        : "set the header line_delimiter:\\r if lines end with CR";
  }

  private static boolean isLineBreak(int character) {
    return character == '\n' || character == '\r';
  }
}
