package io.yardmaster.ingest.format;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.CsvRecord.QuoteMode;
import io.yardmaster.ingest.format.InputFormat.Csv;
import io.yardmaster.ingest.format.InputFormat.QuoteHandling;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads one CSV body. Input that has two plausible meanings is rejected, never guessed at. */
final class CsvRowReader {
  /** The high bytes of Latin, Greek, Cyrillic, Hebrew and Arabic letters in UTF-16. */
  private static final CharMatcher UTF16_HIGH_BYTES = CharMatcher.inRange('\0', '\6');

  /** In UTF-16LE, the first NUL may be that of the first line delimiter. */
  private static final int ENCODING_SAMPLE_LINE_COUNT = 2;

  private static final int MIN_ENCODING_SAMPLE_LENGTH = 3;

  private final Csv format;
  private final InputFields fields;
  private final RowConsumer consumer;
  private final LineReader lines;
  private final TextRow row;
  private final CsvRecord record;
  private final CsvHeader header;
  private final boolean handlesDoubleQuotes;
  private final boolean endsLinesAtBreak;
  private final boolean hasControlDelimiter;

  /** Counts the header rows, but not the skipped lines. */
  private long recordCount;

  CsvRowReader(Csv format, InputStream input, InputFields fields, RowConsumer consumer) {
    this.format = format;
    this.fields = fields;
    this.consumer = consumer;
    lines = new LineReader(input, format.lineDelimiter());
    row = new TextRow(fields.getCount());
    record = new CsvRecord(format, lines, row.text, fields.getCount());
    header = new CsvHeader(format, fields, consumer, lines, record);
    handlesDoubleQuotes =
        format.quoteHandling() == QuoteHandling.TRIM
            || (format.quoteHandling() == QuoteHandling.REJECT && format.quoting() == null);
    endsLinesAtBreak = CsvRecord.LINE_BREAKS.matchesAllOf(format.lineDelimiter());
    hasControlDelimiter =
        CharMatcher.javaIsoControl()
            .and(CharMatcher.noneOf("\t\r\n"))
            .matchesAnyOf(format.lineDelimiter());
  }

  void readRows() throws IOException {
    while (lines.readLine()) {
      readRecord();
      record.releaseRecord();
    }
    if (recordCount == 0) {
      header.checkSkippedLines();
    }
  }

  void readRecords(Iterable<ByteBuffer> records) throws IOException {
    for (ByteBuffer bytes : records) {
      if (lines.openRecord(bytes, consumer)) {
        readRows();
      }
    }
  }

  private void readRecord() throws IOException {
    long lineNumber = lines.getLineNumber();
    if (lineNumber <= ENCODING_SAMPLE_LINE_COUNT && !lines.readsRecords()) {
      checkWideEncoding();
    }
    record.startRecord();
    try {
      if (lineNumber <= format.skippedLineCount()) {
        header.skipLine();
      } else if (lines.getLength() == 0
          && hasSingleTextField()
          && recordCount >= format.headerRowCount()) {
        countRecord();
        throw new InvalidRowException(
            "the line is empty, and may be an empty string; remove it, write \"\" with the header enclose:\", or set max_filter_ratio");
      } else if (!isBlankLine()) {
        countRecord();
        record.parseRecord(QuoteMode.MULTIPLE_LINES);
        lines.checkEncoding();
        if (recordCount > format.headerRowCount()) {
          fillRow();
          consumer.acceptRow(lineNumber, row);
        } else if (recordCount == 1) {
          header.readNames();
        } else {
          header.readTypes();
        }
      }
    } catch (InvalidRowException e) {
      if (recordCount <= format.headerRowCount()) {
        throw new YardmasterException(
            ErrorCode.INVALID_DATA, "Line %d: %s".formatted(lineNumber, e.getReason()), e);
      }
      MultilineRecords.requireSingleRow(lineNumber, record.getAbsorbedLineCount(), e.getReason());
      consumer.rejectRow(lineNumber, e.getReason(), record.getFirstLine());
    }
  }

  private void countRecord() {
    if (recordCount++ == 0 && format.headerRowCount() == 0) {
      header.checkSkippedLines();
    }
  }

  /** UTF-16 and UTF-32 are often valid UTF-8 too, in which about every other byte is NUL. */
  private void checkWideEncoding() {
    String line = lines.decodeLine().replace(format.columnSeparator(), "");
    if (line.length() >= MIN_ENCODING_SAMPLE_LENGTH
        && line.indexOf('\0') >= 0
        && 2 * UTF16_HIGH_BYTES.countIn(line) >= line.length()) {
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "Line %d: the text is not valid UTF-8, and its NUL bytes suggest UTF-16 or UTF-32; convert it to UTF-8"
              .formatted(lines.getLineNumber()));
    }
  }

  private boolean hasSingleTextField() {
    int[] fieldIndexes = header.getFieldIndexes();
    return fieldIndexes.length == 1
        && fields.targets().get(fieldIndexes[0]) == InputFields.Target.TEXT_COLUMN;
  }

  private boolean isBlankLine() {
    if (lines.getLength() == 0) {
      return true;
    }
    if (header.getFieldIndexes().length == 1 || lines.getBytes()[lines.getStart()] > ' ') {
      return false;
    }
    String line = lines.decodeLine();
    return line.isBlank() && !line.contains(format.columnSeparator());
  }

  private void fillRow() throws InvalidRowException {
    record.checkValueCount();
    header.checkDataRow(/* isFirstRecord= */ recordCount == 1 && !lines.readsRecords());
    checkLineBreaks();
    int[] fieldIndexes = header.getFieldIndexes();
    long[] cells = row.cells;
    byte[] bytes = row.text.bytes;
    for (int index = 0; index < fieldIndexes.length; index++) {
      long cell = record.getCell(index);
      if (handlesDoubleQuotes && bytes[Cells.getOffset(cell)] == '"' && Cells.getLength(cell) > 0) {
        cell = handleDoubleQuotes(cell, fieldIndexes[index]);
      }
      cells[fieldIndexes[index]] = cell;
    }
    // Spreadsheets write an empty row like this, but so would a program a row of empty strings.
    if (record.hasOnlyEmptyValues()) {
      throw new InvalidRowException(
          "every field is empty; remove the row, write NULL as \\N, or set max_filter_ratio");
    }
    row.presentCount = fieldIndexes.length;
    row.length = row.text.length;
    row.absorbedLineCount = record.getAbsorbedLineCount();
  }

  /**
   * With a wrong line delimiter, a record of several fields either has too many values, or is one
   * row beside a part of its line break. A record of one field can be any number of rows. Another
   * delimiter than a line break is credible once it has occurred. A control character is chosen
   * because values have line breaks, and connectors send none in a batch of one row.
   */
  private void checkLineBreaks() throws InvalidRowException {
    if ((endsLinesAtBreak || lines.lacksDelimiter())
        && (record.getValueCount() == 1
            ? record.hasOuterLineBreak() || record.hasUnquotedLineBreak()
            : record.hasOuterLineBreak() && !hasControlDelimiter)) {
      throw new InvalidRowException(
          "the row has CR or LF outside quotes; %s, or quote the value with the header enclose"
              .formatted(record.suggestLineDelimiter()));
    }
  }

  private long handleDoubleQuotes(long cell, int fieldIndex) throws InvalidRowException {
    int offset = Cells.getOffset(cell);
    int length = Cells.getLength(cell);
    boolean quoted = length > 1 && row.text.bytes[offset + length - 1] == '"';
    if (format.quoteHandling() == QuoteHandling.TRIM) {
      return quoted ? Cells.createCell(Cells.TEXT, offset + 1, length - 2) : cell;
    }
    String value = requireNonNull(Cells.decodeValue(cell, row.text.bytes));
    // An unclosed quote is the start of a quoted field that a separator or a line break has split.
    if (quoted || CharMatcher.is('"').countIn(value) % 2 == 1) {
      throw new InvalidRowException(
          ("column %s has the quoted value %s; set the header enclose:\" to remove the quotes, or"
                  + " trim_double_quotes:false to store them")
              .formatted(fields.names().get(fieldIndex), abbreviateText(value)));
    }
    return cell;
  }
}
