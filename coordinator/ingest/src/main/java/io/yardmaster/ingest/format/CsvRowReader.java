package io.yardmaster.ingest.format;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.InputFormat.Csv;
import io.yardmaster.ingest.format.InputFormat.QuoteHandling;
import io.yardmaster.ingest.format.InputFormat.Quoting;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one CSV body. Input that has two plausible meanings is rejected, never guessed at. */
final class CsvRowReader {
  static final Text NULL_TEXT = Text.of("\\N");
  private static final Text DOUBLE_QUOTE = Text.of("\"");
  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is('\uFEFF');
  private static final int MAX_HEADER_NAME_BYTES = 256;
  private static final String COMMON_SEPARATORS = ",;|\t";

  private final Csv format;
  private final Text separator;
  private final InputFields fields;
  private final RowConsumer consumer;
  private final LineReader lines;
  private final @Nullable QuotedRecordParser quotedParser;
  private final TextRow row;

  /** The current record's values, in the order of the file. */
  private final List<@Nullable Text> values = new ArrayList<>();

  /** The index in {@code fields} of each value. */
  private int[] fieldIndexes;

  /** The normalized names in the header rows, which concatenated files repeat. */
  private final List<List<String>> headerRows = new ArrayList<>();

  /** Whether a skipped line has a text for each field. */
  private boolean mayHaveSkippedHeader;

  CsvRowReader(Csv format, InputStream input, InputFields fields, RowConsumer consumer) {
    this.format = format;
    separator = Text.of(format.columnSeparator());
    this.fields = fields;
    this.consumer = consumer;
    lines = new LineReader(input, format.lineDelimiter());
    Quoting quoting = format.quoting();
    quotedParser =
        quoting == null
            ? null
            : new QuotedRecordParser(format.columnSeparator(), quoting, fields.getCount());
    row = new TextRow(fields.getCount());
    fieldIndexes = new int[fields.getCount()];
    Arrays.setAll(fieldIndexes, index -> index);
  }

  void readRows() throws IOException {
    long recordCount = 0;
    for (Text line = lines.readLine(); line != null; line = lines.readLine()) {
      long lineNumber = lines.getLineNumber();
      row.setAbsorbedLineCount(0);
      try {
        if (lineNumber <= format.skippedLineCount()) {
          checkSkippedLine(line);
        } else if (line.getLength() == 0
            && hasSingleTextField()
            && recordCount >= format.headerRowCount()) {
          recordCount++;
          throw new InvalidRowException(
              "the line is empty, and may be an empty string; remove it, write \"\" with the header enclose:\", or set max_filter_ratio");
        } else if (!isBlank(line)) {
          recordCount++;
          boolean quoted = quotedParser != null && quotedParser.containsQuote(line);
          if (quoted) {
            // The record's further lines would overwrite this one.
            line = line.copy();
            splitQuotedRecord(requireNonNull(quotedParser), line.toString());
          } else {
            splitAtSeparators(line);
          }
          lines.checkEncoding();
          if (recordCount > format.headerRowCount()) {
            fillRow(line, quoted, recordCount == 1);
            consumer.acceptRow(lineNumber, row);
          } else {
            if (recordCount == 1) {
              fieldIndexes = mapHeader(line);
              declareDeleteMarkers();
            }
            addHeaderRow();
          }
        }
      } catch (InvalidRowException e) {
        if (recordCount <= format.headerRowCount()) {
          throw new YardmasterException(
              ErrorCode.INVALID_DATA, "Line %d: %s".formatted(lineNumber, e.getReason()), e);
        }
        MultilineRecords.requireSingleRow(lineNumber, row.getAbsorbedLineCount(), e.getReason());
        consumer.rejectRow(lineNumber, e.getReason(), line.toString());
      }
    }
  }

  private boolean hasSingleTextField() {
    return fieldIndexes.length == 1
        && fields.targets().get(fieldIndexes[0]) == InputFields.Target.TEXT_COLUMN;
  }

  private boolean isBlank(Text line) {
    return line.getLength() == 0
        || (fieldIndexes.length > 1 && line.isBlank() && line.indexOf(separator, 0) < 0);
  }

  private void splitQuotedRecord(QuotedRecordParser parser, String line)
      throws IOException, InvalidRowException {
    values.clear();
    try {
      if (!parser.parseRecord(line, values)) {
        parseMultilineRecord(parser, line);
      }
    } catch (InvalidRowException e) {
      lines.checkEncoding();
      throw e;
    }
  }

  private void splitAtSeparators(Text line) {
    values.clear();
    int start = 0;
    while (start <= line.getLength()) {
      int separatorIndex = line.indexOf(separator, start);
      int end = separatorIndex < 0 ? line.getLength() : separatorIndex;
      Text value = line.slice(start, end);
      // Excess values are only counted, so that a line of separators takes little memory.
      values.add(
          values.size() >= fields.getCount() || value.contentEquals(NULL_TEXT) ? null : value);
      start = end + separator.getLength();
    }
  }

  /** A failure ends the load: the record may have absorbed good rows, so it cannot be filtered. */
  private void parseMultilineRecord(QuotedRecordParser parser, String firstLine)
      throws IOException {
    long firstLineNumber = lines.getLineNumber();
    StringBuilder record = new StringBuilder(firstLine);
    int possibleRowCount = hasAllSeparators(firstLine) ? 1 : 0;
    String reason = "a quote is never closed; set escape:none if a backslash before it is data";
    try {
      while (record.length() <= TextRow.MAX_BYTES) {
        String terminator = lines.getTerminator();
        Text nextLine = lines.readContinuationLine();
        if (nextLine == null) {
          break;
        }
        String line = nextLine.toString();
        record.append(terminator).append(line);
        possibleRowCount += hasAllSeparators(line) ? 1 : 0;
        if (parser.closesQuote(line)) {
          row.setAbsorbedLineCount(
              possibleRowCount > 1 ? lines.getLineNumber() - firstLineNumber : 0);
          if (parser.parseRecord(record.toString(), values)) {
            return;
          }
          break;
        }
      }
    } catch (InvalidRowException e) {
      reason = e.getReason();
    }
    throw new YardmasterException(
        ErrorCode.INVALID_DATA,
        "Lines %d to %d: %s".formatted(firstLineNumber, lines.getLineNumber(), reason));
  }

  private boolean hasAllSeparators(String line) {
    return Iterables.size(Splitter.on(format.columnSeparator()).split(line)) >= fieldIndexes.length;
  }

  private void fillRow(Text line, boolean quoted, boolean firstRecord) throws InvalidRowException {
    checkFieldCount(line);
    if (firstRecord && namesAllFields()) {
      throw new InvalidRowException(
          "the row holds the column names; set the header format:csv_with_names");
    }
    checkRepeatedHeader();
    row.clear();
    int emptyCount = 0;
    for (int i = 0; i < fieldIndexes.length; i++) {
      Text value = values.get(i);
      if (value != null && value.getLength() == 0) {
        emptyCount++;
      }
      row.setValue(fieldIndexes[i], value == null ? null : handleQuotes(value, i));
    }
    // Spreadsheets write an empty row like this, but so would a program a row of empty strings.
    if (emptyCount == fieldIndexes.length && !quoted) {
      throw new InvalidRowException(
          "every field is empty; remove the row, write NULL as \\N, or set max_filter_ratio");
    }
  }

  private Text handleQuotes(Text text, int valueIndex) throws InvalidRowException {
    if (!text.startsWith(DOUBLE_QUOTE)) {
      return text;
    }
    String value = text.toString();
    boolean quoted = value.length() > 1 && value.endsWith("\"");
    // An unclosed quote is the start of a quoted field that a separator or a line break has split.
    if (format.quoteHandling() == QuoteHandling.REJECT
        && quotedParser == null
        && (quoted || CharMatcher.is('"').countIn(value) % 2 == 1)) {
      throw new InvalidRowException(
          ("column %s has the quoted value %s; set the header enclose:\" to remove the quotes, or"
                  + " trim_double_quotes:false to store them")
              .formatted(fields.names().get(fieldIndexes[valueIndex]), abbreviateText(value)));
    }
    return quoted && format.quoteHandling() == QuoteHandling.TRIM
        ? text.slice(1, text.getLength() - 1)
        : text;
  }

  private void checkFieldCount(Text line) throws InvalidRowException {
    if (values.size() != fieldIndexes.length) {
      throw new InvalidRowException(
          "the row has %d columns, expected %d; %s"
              .formatted(values.size(), fieldIndexes.length, suggestHeader(line)));
    }
  }

  private String suggestHeader(Text text) {
    String line = text.toString();
    if (line.indexOf('\r') >= 0) {
      return "set the header line_delimiter:\\r if lines end with CR";
    }
    if (line.startsWith("{") || line.startsWith("[")) {
      return "set the header format:json if the body is JSON";
    }
    if (values.size() == 1) {
      int index = CharMatcher.anyOf(COMMON_SEPARATORS).indexIn(line);
      if (index >= 0) {
        return "set the header column_separator:"
            + line.substring(index, index + 1).replace("\t", "\\t")
            + " if that separates the columns, or skip_lines for a title";
      }
    }
    if (quotedParser == null && line.indexOf('"') >= 0) {
      return "set the header enclose:\" if fields are quoted";
    }
    if (values.size() == fieldIndexes.length + 1 && line.endsWith(format.columnSeparator())) {
      return "if lines end with a separator, list the fields and a placeholder in the header columns";
    }
    return "list the file's fields in the header columns, or check column_separator and skip_lines";
  }

  private void declareDeleteMarkers() {
    for (int i = 0; i < fieldIndexes.length; i++) {
      if (InputFields.isDeleteMarker(
          CharMatcher.anyOf("\" ").trimFrom(String.valueOf(values.get(i))))) {
        consumer.declareDeleteMarker(fieldIndexes[i]);
      }
    }
  }

  /** Maps by name. Only a client's own list of fields can rename a header's names by position. */
  private int[] mapHeader(Text line) throws InvalidRowException {
    if (fields.explicit() || values.size() > fields.getCount()) {
      checkFieldCount(line);
    }
    int[] indexes = findFieldIndexes();
    if (areDistinctFields(indexes)) {
      return indexes;
    }
    if (fields.explicit()
        && IntStream.range(0, indexes.length).allMatch(i -> indexes[i] < 0 || indexes[i] == i)) {
      if (mayHaveSkippedHeader && Arrays.stream(indexes).allMatch(index -> index < 0)) {
        throw new InvalidRowException(
            "the header row names no field, and follows a skipped line that could be the header; remove skip_lines, or set format:csv and skip all lines before the data");
      }
      return fieldIndexes;
    }
    throw new InvalidRowException(
        "the header row names %s, expected distinct names from %s; %s"
            .formatted(
                abbreviateText(values.toString()),
                abbreviateText(fields.names().toString()),
                suggestHeader(line)));
  }

  private void checkSkippedLine(Text line) throws InvalidRowException {
    lines.checkEncoding();
    splitAtSeparators(line);
    mayHaveSkippedHeader |=
        values.size() == fields.getCount()
            && values.stream().allMatch(value -> value != null && value.getLength() > 0);
    if (line.toString().indexOf('\r') >= 0) {
      throw new InvalidRowException("the skipped line contains CR; " + suggestHeader(line));
    }
    if (namesAllFields() && !Arrays.equals(findFieldIndexes(), fieldIndexes)) {
      throw new InvalidRowException(
          "the skipped line lists the columns in another order than %s; set format:csv_with_names"
              .formatted(abbreviateText(fields.names().toString())));
    }
    if (namesAllFields()) {
      addHeaderRow();
    }
  }

  /** A single name is a plausible value too, and so are numbered columns. */
  private void addHeaderRow() {
    if (values.size() > 1 && values.size() == fieldIndexes.length && !values.contains(null)) {
      List<String> names = values.stream().map(CsvRowReader::normalizeValue).toList();
      if (names.stream().flatMapToInt(String::codePoints).anyMatch(Character::isLetter)) {
        headerRows.add(names);
      }
    }
  }

  private static String normalizeValue(@Nullable Text value) {
    return InputFields.normalizeName(
        BYTE_ORDER_MARK.trimLeadingFrom(requireNonNullElse(value, NULL_TEXT).toString()));
  }

  private void checkRepeatedHeader() throws InvalidRowException {
    Text lastValue = values.getLast();
    if (headerRows.isEmpty()
        || lastValue == null
        || lastValue.getLength() > MAX_HEADER_NAME_BYTES) {
      return;
    }
    String lastText = normalizeValue(lastValue);
    for (List<String> names : headerRows) {
      if (!names.contains(lastText)) {
        continue;
      }
      List<String> texts = values.stream().map(CsvRowReader::normalizeValue).toList();
      if (texts.equals(names)) {
        throw new InvalidRowException(
            "the row repeats the header row; load each file separately, or set max_filter_ratio");
      }
      // The later rows have that order too, so filtering this one would not help.
      if (ImmutableMultiset.copyOf(texts).equals(ImmutableMultiset.copyOf(names))) {
        throw new YardmasterException(
            ErrorCode.INVALID_DATA,
            "Line %d: the row repeats the header row in another order; load each file separately"
                .formatted(lines.getLineNumber()));
      }
    }
  }

  private boolean namesAllFields() {
    return values.size() == fields.getCount()
        && values.stream()
            .allMatch(value -> value != null && fields.findIndex(value.toString()) >= 0)
        && areDistinctFields(findFieldIndexes());
  }

  private int[] findFieldIndexes() {
    return values.stream()
        .mapToInt(name -> name == null ? -1 : fields.findIndex(name.toString()))
        .toArray();
  }

  private static boolean areDistinctFields(int[] indexes) {
    return Arrays.stream(indexes).filter(index -> index >= 0).distinct().count() == indexes.length;
  }
}
