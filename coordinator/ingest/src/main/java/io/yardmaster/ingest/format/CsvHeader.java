package io.yardmaster.ingest.format;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.primitives.Ints;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.CsvRecord.QuoteMode;
import io.yardmaster.ingest.format.InputFormat.Csv;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the skipped lines and header rows of a CSV body. It keeps them from hiding rows, and keeps
 * a header from being loaded as a row.
 */
final class CsvHeader {
  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is('\uFEFF');
  private static final CharMatcher NAME_PADDING = CharMatcher.anyOf("\" ");

  private final Csv format;
  private final InputFields fields;
  private final RowConsumer consumer;
  private final LineReader lines;
  private final CsvRecord record;

  /** Null until a name is looked up. */
  private @Nullable ToIntFunction<String> nameIndex;

  /** The index in {@code fields} of each value. */
  private int[] fieldIndexes;

  /** The normalized names in the header rows, which concatenated files repeat. */
  private final List<List<String>> headerRows = new ArrayList<>();

  /** The first character of each name in {@link #headerRows}. */
  private final BitSet initials = new BitSet(0);

  /** Whether a skipped line has a text for each field. */
  private boolean mayHaveSkippedHeader;

  /** Why the last skipped line that is not empty may be data, or null. */
  private @Nullable String skippedDataError;

  CsvHeader(
      Csv format, InputFields fields, RowConsumer consumer, LineReader lines, CsvRecord record) {
    this.format = format;
    this.fields = fields;
    this.consumer = consumer;
    this.lines = lines;
    this.record = record;
    fieldIndexes = IntStream.range(0, fields.getCount()).toArray();
  }

  int[] getFieldIndexes() {
    return fieldIndexes;
  }

  /** Examines the current line, which {@code skip_lines} covers. */
  void skipLine() throws IOException, InvalidRowException {
    lines.checkEncoding();
    record.parseRecord(QuoteMode.DATA);
    if (record.hasUnquotedLineBreak() && !hasQuotedLineBreak()) {
      throw new InvalidRowException(
          "the skipped line contains CR or LF; " + record.suggestLineDelimiter());
    }
    checkSeparator();
    List<@Nullable String> values = record.decodeValues();
    boolean hasAllFields = record.getValueCount() == fields.getCount();
    mayHaveSkippedHeader |=
        hasAllFields && values.stream().allMatch(value -> value != null && !value.isEmpty());
    if (namesAllFields(values)) {
      if (!Arrays.equals(findFieldIndexes(values), fieldIndexes)) {
        throw new InvalidRowException(
            "the skipped line lists the columns in another order than %s; set format:csv_with_names"
                .formatted(abbreviateText(fields.names().toString())));
      }
      addHeaderRow(values);
    }
    if (hasAllFields && format.headerRowCount() == 0) {
      declareDeleteMarkers(values);
    }
    if (lines.getLength() > 0) {
      String reason = findSkippedData();
      skippedDataError =
          reason == null ? null : "Line %d: %s".formatted(lines.getLineNumber(), reason);
    }
  }

  /** Throws if the skipped lines end with rows. Call it unless a header row follows them. */
  void checkSkippedLines() {
    if (skippedDataError != null) {
      throw new YardmasterException(ErrorCode.INVALID_DATA, skippedDataError);
    }
  }

  /** Reads the current record as the row of names. */
  void readNames() throws InvalidRowException {
    List<@Nullable String> values = record.decodeValues();
    fieldIndexes = mapNames(values);
    record.setExpectedValueCount(fieldIndexes.length);
    checkHeaderRow("the header row", "format:csv");
    declareDeleteMarkers(values);
    addHeaderRow(values);
  }

  /** Reads the current record as the row of types. */
  void readTypes() throws InvalidRowException {
    checkHeaderRow("the row of types", "format:csv_with_names");
    addHeaderRow(record.decodeValues());
  }

  /** Throws if the current record, which has the expected number of values, is a header. */
  void checkDataRow(boolean isFirstRecord) throws InvalidRowException {
    if (isFirstRecord && namesAllFields(record.decodeValues())) {
      throw new InvalidRowException(
          "the row holds the column names; set the header format:csv_with_names");
    }
    if (headerRows.isEmpty() || !mayRepeatNames()) {
      return;
    }
    List<String> texts = record.decodeValues().stream().map(CsvHeader::normalizeValue).toList();
    for (List<String> names : headerRows) {
      if (texts.equals(names)) {
        throw new InvalidRowException(
            "the row repeats the header row; load each file separately, or set max_filter_ratio");
      }
      // The later rows have that order too, so filtering this one would not help.
      if (names.contains(texts.getLast())
          && ImmutableMultiset.copyOf(texts).equals(ImmutableMultiset.copyOf(names))) {
        throw new YardmasterException(
            ErrorCode.INVALID_DATA,
            "Line %d: the row repeats the header row in another order; load each file separately"
                .formatted(lines.getLineNumber()));
      }
    }
  }

  /** Excludes nearly every row without decoding it. */
  private boolean mayRepeatNames() {
    for (int index = 0; index < fieldIndexes.length; index++) {
      int first = record.getFirstByte(index);
      if (first <= Ascii.MAX
          && Character.isLetterOrDigit(first)
          && !initials.get(Character.toLowerCase(first))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether quotes explain the line break of a skipped line, as in a wrapped cell. */
  private boolean hasQuotedLineBreak() throws IOException {
    try {
      record.parseRecord(QuoteMode.SINGLE_LINE);
      return !record.hasUnquotedLineBreak() && !lines.lacksDelimiter();
    } catch (InvalidRowException _) {
      return false;
    }
  }

  private @Nullable String findSkippedData() throws IOException {
    try {
      record.parseRecord(QuoteMode.SINGLE_LINE);
    } catch (InvalidRowException _) {
      return null;
    }
    if (lines.lacksDelimiter() && record.getValueCount() != fields.getCount()) {
      return "skip_lines skips the whole body, which has no line delimiter; check the header line_delimiter";
    }
    return resemblesData()
        ? "the skipped line is a valid row and names no column; lower skip_lines, or remove the line"
        : null;
  }

  private void checkHeaderRow(String description, String otherFormat) throws InvalidRowException {
    if (record.hasUnquotedLineBreak()) {
      throw new InvalidRowException(
          description + " contains CR or LF; " + record.suggestLineDelimiter());
    }
    checkSeparator();
    if (resemblesData()) {
      throw new InvalidRowException(
          "%s is a valid row and names no column; set the header %s if it is data, or else remove it"
              .formatted(description, otherFormat));
    }
  }

  /** With a single field, only a header shows that the file has further ones. */
  private void checkSeparator() throws InvalidRowException {
    if (fields.getCount() > 1 || record.getValueCount() > 1) {
      return;
    }
    String line = record.getFirstLine();
    if (CsvRecord.COMMON_SEPARATORS.matchesAnyOf(line)
        && Splitter.on(CsvRecord.COMMON_SEPARATORS)
            .splitToStream(line)
            .anyMatch(name -> findFieldIndex(name) >= 0)) {
      throw new InvalidRowException(
          "the line names the only field beside others; set the header column_separator, and list all fields in the header columns");
    }
  }

  private boolean resemblesData() {
    List<@Nullable String> values = record.decodeValues();
    if (record.getValueCount() != fieldIndexes.length
        || Arrays.stream(findFieldIndexes(values)).anyMatch(index -> index >= 0)
        || areColumnNumbers(values)) {
      return false;
    }
    @Nullable String[] valuesByField = new String[fields.getCount()];
    for (int index = 0; index < fieldIndexes.length; index++) {
      String value = values.get(index);
      valuesByField[fieldIndexes[index]] = value == null ? null : NAME_PADDING.trimFrom(value);
    }
    return consumer.hasTypedValues(Arrays.asList(valuesByField));
  }

  /** Data frames without names write 0,1,2 as their header, and pivot tables Country,2023,2024. */
  private static boolean areColumnNumbers(List<@Nullable String> values) {
    List<@Nullable Integer> numbers =
        values.stream()
            .<@Nullable Integer>map(value -> Ints.tryParse(requireNonNullElse(value, "")))
            .dropWhile(Objects::isNull)
            .toList();
    if (numbers.size() < 2) {
      return false;
    }
    int firstNumber = numbers.size() == values.size() ? 0 : requireNonNull(numbers.getFirst());
    return IntStream.range(0, numbers.size())
        .allMatch(index -> Objects.equals(numbers.get(index), firstNumber + index));
  }

  private void declareDeleteMarkers(List<@Nullable String> names) {
    for (int index = 0; index < fieldIndexes.length; index++) {
      if (InputFields.isDeleteMarker(NAME_PADDING.trimFrom(String.valueOf(names.get(index))))) {
        consumer.declareDeleteMarker(fieldIndexes[index]);
      }
    }
  }

  /** Maps by name. Only a client's own list of fields can rename a header's names by position. */
  private int[] mapNames(List<@Nullable String> names) throws InvalidRowException {
    if (fields.explicit() || record.getValueCount() > fields.getCount()) {
      record.checkValueCount();
    }
    int[] indexes = findFieldIndexes(names);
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
                abbreviateText(names.toString()),
                abbreviateText(fields.names().toString()),
                record.suggestHeader()));
  }

  /** A single name is a plausible value too, and so are numbered columns. */
  private void addHeaderRow(List<@Nullable String> values) {
    if (values.size() > 1
        && record.getValueCount() == fieldIndexes.length
        && !values.contains(null)) {
      List<String> names = values.stream().map(CsvHeader::normalizeValue).toList();
      if (names.stream().flatMapToInt(String::codePoints).anyMatch(Character::isLetter)) {
        headerRows.add(names);
        names.stream()
            .filter(name -> !name.isEmpty())
            .forEach(name -> initials.set(name.charAt(0)));
      }
    }
  }

  private static String normalizeValue(@Nullable String value) {
    return InputFields.normalizeName(
        BYTE_ORDER_MARK.trimLeadingFrom(requireNonNullElse(value, "\\N")));
  }

  private boolean namesAllFields(List<@Nullable String> values) {
    return record.getValueCount() == fields.getCount()
        && values.stream().allMatch(value -> value != null && findFieldIndex(value) >= 0)
        && areDistinctFields(findFieldIndexes(values));
  }

  private int[] findFieldIndexes(List<@Nullable String> names) {
    return names.stream().mapToInt(name -> name == null ? -1 : findFieldIndex(name)).toArray();
  }

  private int findFieldIndex(String name) {
    if (nameIndex == null) {
      nameIndex = fields.createNameIndex();
    }
    return nameIndex.applyAsInt(name);
  }

  private static boolean areDistinctFields(int[] indexes) {
    return Arrays.stream(indexes).filter(index -> index >= 0).distinct().count() == indexes.length;
  }
}
