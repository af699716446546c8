package io.yardmaster.ingest.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.format.InputFields.Target;
import io.yardmaster.ingest.format.RowConsumer;
import io.yardmaster.ingest.format.TextRow;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads bodies with the fields id and note. Headers are written as "name:value name:value". */
class InputFormatTest {
  private static final String COMMAS = "column_separator:,";
  private static final String QUOTED = COMMAS + " enclose:\"";
  private static final String NAMED = COMMAS + " format:csv_with_names";
  private static final String JSON = "format:json";
  private static final String LZ4_HEADER = "04224d18604082";
  private static final String LZ4_ROW = "040000803109610a";
  private static final String LZ4_END = "00000000";

  static Stream<Arguments> listValidBodies() {
    return Stream.of(
        arguments("", "1\ta\n2\t\\N", "1|a 2|null"),
        arguments(COMMAS, "\uFEFF1,é\r\n\r\n \r\n2,\r\n", "1|é 2|"),
        arguments("column_separator:\\x0102 line_delimiter:||", "1\u0001\u0002a\nb||", "1|a\nb"),
        arguments(QUOTED, "1,\"a,\"\"b\"\"\"\n\"2\",\"\\N\"", "1|a,\"b\" 2|\\N"),
        arguments(QUOTED, "1,\"a\r\n\n\"\"b\"\n2,5\" disk\n", "1|a\r\n\n\"b 2|5\" disk"),
        arguments(QUOTED + " escape:\\", "1,\"a\\\"b\\\\\"", "1|a\"b\\"),
        arguments(QUOTED, "\"a\nb\",12\" pipe\n2,c\n3,5\" nail", "a\nb|12\" pipe 2|c 3|5\" nail"),
        arguments(QUOTED, "\"a\n\",\"b\n\"\"\n\"\n2,c", "a\n|b\n\"\n 2|c"),
        arguments(QUOTED + " escape:none", "1,\"C:\\\"", "1|C:\\"),
        arguments("column_separator::: enclose:'", "'1'::'a::\uE000\nb'", "1|a::\uE000\nb"),
        arguments(QUOTED, "\uFEFF1,a\n\uFEFF2,\"b\n\uFEFFc\"", "1|a 2|b\n\uFEFFc"),
        arguments(COMMAS + " trim_double_quotes:true", "1,\"a\"", "1|a"),
        arguments(COMMAS + " trim_double_quotes:false", "1,\"a\"", "1|\"a\""),
        arguments(NAMED + " skip_lines:1", "Title\n\"Note\", ID\na,1", "1|a"),
        arguments(QUOTED + " line_delimiter:\\r\\n skip_lines:1", "\"a\nb\",c\r\n1,a\r\n", "1|a"),
        arguments(COMMAS + " line_delimiter:\\x02", "1,a\n", "1|a\n"),
        arguments(NAMED + "_and_types", "id\nint\n1", "1|missing"),
        arguments(JSON, "{\"ID\":1,\"other\":[2]}\n{\n\"id\":2,\"note\":null}", "1|missing 2|null"),
        arguments(
            JSON,
            "[{\"id\":12345678901234567890.10,\"note\":{\"a\":[1.0]}}]",
            "12345678901234567890.10|{\"a\":[1.0]}"),
        arguments(
            JSON + " json_root:$.rows jsonpaths:[\"$.a[1]\",\"$.a\"]",
            "{\"x\":{},\"rows\":[{\"a\":[1,2]}]}",
            "2|[1,2]"),
        arguments(JSON + " line_delimiter:;", "{\"id\":1};{\"id\":2}", "1|missing 2|missing"),
        arguments(JSON, "\uFEFF{\"id\":1}", "1|missing"),
        arguments(JSON + " compress_type:gz", "", ""));
  }

  @ParameterizedTest
  @MethodSource("listValidBodies")
  void readsRows(String headers, String body, String expectedRows) throws IOException {
    assertThat(readRows(headers, body.getBytes(UTF_8))).isEqualTo(expectedRows);
  }

  static Stream<Arguments> listInvalidBodies() {
    return Stream.of(
        arguments(
            "",
            "1\ta\n2;b",
            "Line 2: the row has 1 columns, expected 2; set the header column_separator:;"),
        arguments(COMMAS, "1,\"a\"", "enclose:\""),
        arguments(COMMAS, "1,\"a,b\"", "enclose:\""),
        arguments(COMMAS, "1,a\r2,b\r", "line_delimiter:\\r"),
        arguments(COMMAS, "note,id\na,1", "format:csv_with_names"),
        arguments(COMMAS, "1,a\n,", "Line 2: every field is empty"),
        arguments(COMMAS + " skip_lines:1", "note,id\na,1", "in another order"),
        arguments(NAMED, "id,remark\n1,a", "expected distinct names from [id, note]"),
        arguments(QUOTED, "1,\"a\n2,b", "Lines 1 to 2: a quote is never closed"),
        arguments(QUOTED, "1,\"a\"b", "a closing quote is followed by more text"),
        arguments(QUOTED, "1,\"a\\\\b\"", "escape:none"),
        arguments(JSON, "{\"id\":1,\"ntoe\":\"a\"}", "column note is missing"),
        arguments(JSON, "{\"id\":1,\"Id\":2}", "several keys match column id"),
        arguments(JSON, "{\"rows\":[]}", "json_root"),
        arguments(JSON, "[{\"id\":1},\n{\"id\":2}", "Line 2: invalid JSON"),
        arguments(JSON, "{\"id\":" + "[".repeat(200), "nesting depth"),
        arguments(JSON + " jsonpaths:[\"$.a[*]\"]", "", "Unsupported JSON path"),
        arguments(
            JSON + " read_json_by_line:true",
            "{\"id\":1}\n{bad",
            "Line 2: invalid JSON with read_json_by_line"),
        arguments("format:parquet", "", "Unsupported header format:parquet"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidBodies")
  void namesCauseOfRejection(String headers, String body, String expectedMessage) {
    assertThatThrownBy(() -> readRows(headers, body.getBytes(UTF_8)))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,note", "Number,Remark"})
  void takesNoDataRowForSkippedHeader(String header) throws IOException {
    InputFields fields = createFields(/* explicit= */ true);
    String headers = NAMED + " skip_lines:1";

    assertThatThrownBy(() -> readRows(headers, (header + "\n1,a\n2,b").getBytes(UTF_8), fields))
        .hasMessageContaining("skip_lines");
    assertThat(readRows(headers, ("Title,\n" + header + "\n1,a").getBytes(UTF_8), fields))
        .isEqualTo("1|a");
  }

  @Test
  void rejectsEmptyLineOnlyIfItCouldBeTheTextOfASingleField() throws IOException {
    byte[] body = "1\n\n2".getBytes(UTF_8);
    InputFields text = new InputFields(List.of("note"), false, List.of(Target.TEXT_COLUMN));
    InputFields number = new InputFields(List.of("id"), false, List.of(Target.OTHER));

    assertThatThrownBy(() -> readRows("", body, text))
        .hasMessageContaining("Line 2: the line is empty");
    assertThat(readRows(QUOTED, "\"\"\n".getBytes(UTF_8), text)).isEqualTo("|missing");
    assertThat(readRows("", body, number)).isEqualTo("1|missing 2|missing");
  }

  @Test
  void rejectsOtherEncodingsAndOversizedLines() {
    assertThatThrownBy(() -> readRows("", new byte[] {'1', '\t', (byte) 0xE9}))
        .hasMessageContaining("not valid UTF-8");
    assertThatThrownBy(() -> readRows("", new byte[TextRow.MAX_BYTES + 1]))
        .hasMessageContaining("maxRowBytes");
  }

  static Stream<Arguments> listWrongLineDelimiters() {
    String crlf = " line_delimiter:\\r\\n";
    return Stream.of(
        arguments(2, COMMAS + crlf + " skip_lines:1", "id,note\n1,a\n2,b\n"),
        arguments(2, COMMAS + " skip_lines:1", "id,note|1,a|2,b"),
        arguments(2, COMMAS + " line_delimiter:| skip_lines:1", "id,note\n1,a\n"),
        arguments(2, QUOTED + crlf + " skip_lines:1", "\"id\",note\n1,a\n"),
        arguments(1, "line_delimiter:\\x02", "IE1\nIE2"),
        arguments(2, COMMAS + crlf, "1,a\n"),
        arguments(2, COMMAS + " line_delimiter:|", "1,a\n"),
        arguments(2, COMMAS + " line_delimiter:\\r", "1,a\r\n2,b"),
        arguments(2, COMMAS, "1,a\r\r\n2,b\r\r\n"),
        arguments(2, QUOTED, "1,\"a\"\r2,b"),
        arguments(1, "", "IE1\rIE2\rIE3"),
        arguments(1, crlf, "IE1\nIE2"),
        arguments(1, "line_delimiter:|", "IE1\nIE2"),
        arguments(1, NAMED, "code\rIE1\rIE2"));
  }

  @ParameterizedTest
  @MethodSource("listWrongLineDelimiters")
  void refusesBodyWithAnotherLineDelimiter(int fieldCount, String headers, String body) {
    InputFields fields =
        new InputFields(
            List.of("id", "note").subList(0, fieldCount),
            /* explicit= */ true,
            Collections.nCopies(fieldCount, Target.TEXT_COLUMN));

    assertThatThrownBy(() -> readRows(headers, body.getBytes(UTF_8), fields))
        .hasMessageContaining("line_delimiter");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
  void refusesWideEncodingWithoutByteOrderMark(String charset) {
    for (String body : List.of("1,a\n2,b", "Москва,Тверь")) {
      assertThatThrownBy(() -> readRows(COMMAS, body.getBytes(Charset.forName(charset))), body)
          .hasMessageContaining("UTF-16");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"skip_lines:1", "format:csv_with_names"})
  void refusesSingleFieldIfHeaderHasAnotherSeparator(String headers) {
    InputFields fields = new InputFields(List.of("note"), true, List.of(Target.TEXT_COLUMN));

    assertThatThrownBy(() -> readRows(headers, "id;note\n1;a".getBytes(UTF_8), fields))
        .hasMessageContaining("column_separator");
  }

  @Test
  void countsStringsOfJsonColumnsOnceTowardsRowLimit() throws IOException {
    InputFields fields =
        new InputFields(
            List.of("a", "b", "c", "d"), true, Collections.nCopies(4, Target.JSON_COLUMN));
    String value = "\"é" + "x".repeat(900_000) + "é\"";
    String body = "{\"a\":%1$s,\"b\":%1$s,\"c\":%1$s,\"d\":%1$s}".formatted(value);

    assertThat(readRows(JSON, body.getBytes(UTF_8), fields)).hasSize(2 * value.length() + 1);
  }

  @Test
  void streamsJsonLineThatExceedsTheRowLimit() throws IOException {
    String row = "{\"id\":1,\"note\":\"" + "é".repeat(40) + "\"}";
    String array = "[" + (row + ",").repeat(99_999) + row + "]";
    String headers = JSON + " read_json_by_line:true strip_outer_array:true";

    assertThat(readRows(headers, (array + "\r\n{\"id\":2}").getBytes(UTF_8)))
        .isEqualTo(("1|" + "é".repeat(40) + " ").repeat(100_000) + "2|missing");
    assertThatThrownBy(() -> readRows(headers, (array + "\n" + array + "]").getBytes(UTF_8)))
        .hasMessageStartingWith("Line 2: invalid JSON: found ']'");
  }

  @ParameterizedTest
  @CsvSource({"gz, gz", "gzip, gz", "bz2, bzip2", "lz4, lz4-framed", "deflate, deflate"})
  void readsCompressedBodyAndRejectsItTruncated(String type, String compressorName)
      throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (OutputStream output =
        new CompressorStreamFactory().createCompressorOutputStream(compressorName, body)) {
      output.write("1\ta\n2\tb\n".getBytes(UTF_8));
    }
    byte[] truncated = Arrays.copyOf(body.toByteArray(), body.size() - 3);

    assertThat(readRows("compress_type:" + type, body.toByteArray())).isEqualTo("1|a 2|b");
    assertThat(
            readRows("compress_type:" + type, Bytes.concat(body.toByteArray(), body.toByteArray())))
        .isEqualTo("1|a 2|b 1|a 2|b");
    assertThatThrownBy(() -> readRows("compress_type:" + type, truncated))
        .isInstanceOf(IOException.class);
  }

  @Test
  void readsLz4RowsAfterEmptyBlock() throws IOException {
    assertThat(readLz4(LZ4_HEADER + LZ4_ROW + "0100000000".repeat(2) + LZ4_ROW + LZ4_END))
        .isEqualTo("1|a 1|a");
  }

  @Test
  void readsLz4RowsAfterEmptyUncompressedBlock() throws IOException {
    String block = "00000080";

    assertThat(readLz4(LZ4_HEADER + block + LZ4_ROW + block + block + LZ4_ROW + block + LZ4_END))
        .isEqualTo("1|a 1|a");
  }

  @Test
  void skipsEmptyAndSkippableLz4Frames() throws IOException {
    String skippableFrame = "502a4d1802000000ffff";

    assertThat(
            readLz4(
                skippableFrame
                    + (LZ4_HEADER + LZ4_END).repeat(50_000)
                    + LZ4_HEADER
                    + LZ4_ROW
                    + LZ4_END
                    + skippableFrame))
        .isEqualTo("1|a");
  }

  @Test
  void rejectsEveryTruncationOfLaterLz4Frame() {
    String frame = LZ4_HEADER + LZ4_ROW + LZ4_END;
    for (int length = 2; length < frame.length(); length += 2) {
      String body = frame + frame.substring(0, length);
      assertThatThrownBy(() -> readLz4(body), "body=%s", body).isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void limitsTheHeaderOfEachGzipMember(int earlierMemberCount) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (int member = 0; member < earlierMemberCount; member++) {
      writeGzipMember(body, 60_000);
    }
    assertThat(readRows("compress_type:gz", body.toByteArray()))
        .hasSize(Math.max(0, 4 * earlierMemberCount - 1));

    writeGzipMember(body, 100_000);

    assertThatThrownBy(() -> readRows("compress_type:gz", body.toByteArray()))
        .hasMessageContaining("maxHeaderBytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"id\":\"\u00E9\"}", "{\"\u00E9\":1}", "{\"other\":[\"\u00E9\"]}"})
  void namesTheLineOfMalformedUtf8InJson(String document) {
    byte[] body = ("{\"id\":1}\n" + document).getBytes(ISO_8859_1);

    assertThatThrownBy(() -> readRows(JSON, body))
        .hasMessageContainingAll("Line 2", "not valid UTF-8");
  }

  private static void writeGzipMember(OutputStream body, int nameLength) throws IOException {
    GzipParameters parameters = new GzipParameters();
    parameters.setFileName("n".repeat(nameLength));
    try (OutputStream member = new GzipCompressorOutputStream(body, parameters)) {
      member.write("1\ta\n".getBytes(UTF_8));
    }
  }

  private static String readLz4(String hexBody) throws IOException {
    return readRows("compress_type:lz4", HexFormat.of().parseHex(hexBody));
  }

  private static String readRows(String headers, byte[] body) throws IOException {
    return readRows(headers, body, createFields(/* explicit= */ false));
  }

  private static InputFields createFields(boolean explicit) {
    return new InputFields(
        List.of("id", "note"), explicit, List.of(Target.OTHER, Target.TEXT_COLUMN));
  }

  /** Delivers the body three bytes at a time, so that delimiters and characters are split. */
  private static String readRows(String headers, byte[] body, InputFields fields)
      throws IOException {
    FormatHeaders format =
        new FormatHeaders(
            new HeaderReader(
                Splitter.on(' ')
                    .omitEmptyStrings()
                    .withKeyValueSeparator(Splitter.on(':').limit(2))
                    .split(headers)));
    InputStream input =
        new ByteArrayInputStream(body) {
          @Override
          public synchronized int read(byte[] destination, int offset, int length) {
            return super.read(destination, offset, Math.min(length, 3));
          }
        };
    StringJoiner rows = new StringJoiner(" ");
    RowConsumer consumer =
        new RowConsumer() {
          @Override
          public void acceptRow(long lineNumber, TextRow row) {
            rows.add(
                row.getValue(0)
                    + "|"
                    + (fields.names().size() > 1 && row.isPresent(1)
                        ? row.getValue(1)
                        : "missing"));
          }

          @Override
          public void rejectRow(long lineNumber, String reason, String rowText) {
            throw new IllegalArgumentException("Line " + lineNumber + ": " + reason);
          }
        };
    format
        .readFormat()
        .readRows(format.readCompression().decompressStream(input), fields, consumer);
    return rows.toString();
  }
}
