package io.yardmaster.ingest.stream;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.yardmaster.ingest.format.Compression;
import io.yardmaster.ingest.format.InputFormat;
import io.yardmaster.ingest.format.InputFormat.QuoteHandling;
import io.yardmaster.ingest.format.InputFormat.Quoting;
import io.yardmaster.ingest.format.JsonPath;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the headers that describe the syntax of a body. */
record FormatHeaders(HeaderReader headers) {
  /** Each step takes several hundred bytes of heap, for as long as its load is open. */
  private static final int MAX_PATH_STEP_COUNT = 16_384;

  private static final CharMatcher STEP_STARTS = CharMatcher.anyOf("$.[");
  private static final ObjectReader PATH_LIST_READER =
      new ObjectMapper().readerForArrayOf(String.class);
  private static final ImmutableMap<String, Function<FormatHeaders, InputFormat>> FORMATS =
      ImmutableMap.of(
          "csv", format -> format.readCsv(0),
          "csv_with_names", format -> format.readCsv(1),
          "csv_with_names_and_types", format -> format.readCsv(2),
          "json", FormatHeaders::readJson);

  /** The Spark connector 25.1.0 compresses its body only with the value {@code gzip}. */
  private static final ImmutableMap<String, Compression> COMPRESSIONS =
      ImmutableMap.<String, Compression>builder()
          .putAll(
              Maps.uniqueIndex(
                  EnumSet.allOf(Compression.class), value -> Ascii.toLowerCase(value.name())))
          .put("gzip", Compression.GZ)
          .buildOrThrow();

  private static final ImmutableMap<String, Compression> CONTENT_ENCODINGS =
      ImmutableMap.of("gzip", Compression.GZ, "deflate", Compression.DEFLATE);

  InputFormat readFormat() {
    return headers
        .findChoice("format", FORMATS)
        .map(reader -> reader.apply(this))
        .orElseGet(() -> readCsv(0));
  }

  /** Some clients put a charset in Content-Encoding, so its other values are ignored. */
  Compression readCompression() {
    return headers
        .findChoice("compress_type", COMPRESSIONS)
        .or(
            () ->
                headers
                    .findText("content-encoding")
                    .flatMap(name -> Optional.ofNullable(CONTENT_ENCODINGS.get(name))))
        .orElse(Compression.PLAIN);
  }

  private InputFormat readCsv(int headerRowCount) {
    for (String name : List.of("jsonpaths", "json_root")) {
      if (headers.findText(name).isPresent()) {
        throw headers.createError(name, "format:json with it");
      }
    }
    String separator = headers.findDelimiter("column_separator").orElse("\t");
    String lineDelimiter = headers.findDelimiter("line_delimiter").orElse("\n");
    Quoting quoting = headers.findCharacter("enclose").map(this::readQuoting).orElse(null);
    if (separator.contains(lineDelimiter)
        || (quoting != null
            && CharMatcher.anyOf("\r\n" + quoting.enclose()).matchesAnyOf(separator))) {
      throw headers.createError("column_separator", "no line break or enclose character in it");
    }
    return new InputFormat.Csv(
        separator,
        lineDelimiter,
        quoting,
        readQuoteHandling(quoting),
        headers.findInteger("skip_lines", 0).orElse(0),
        headerRowCount);
  }

  /** Double quotes that remain after {@code enclose:"} has been applied are data. */
  private QuoteHandling readQuoteHandling(@Nullable Quoting quoting) {
    boolean areRemoved = quoting != null && quoting.enclose() == '"';
    return headers
        .findFlag("trim_double_quotes")
        .map(trim -> trim && !areRemoved ? QuoteHandling.TRIM : QuoteHandling.KEEP)
        .orElse(QuoteHandling.REJECT);
  }

  private Quoting readQuoting(char enclose) {
    if (headers.findText("escape").filter("none"::equals).isPresent()) {
      return new Quoting(enclose, null, true);
    }
    Optional<Character> escape = headers.findCharacter("escape");
    char character = escape.orElse('\\');
    // A doubled quote is always understood, so it needs no escape character.
    return new Quoting(enclose, character == enclose ? null : character, escape.isPresent());
  }

  private InputFormat readJson() {
    if (headers.findInteger("skip_lines", 0).orElse(0) > 0) {
      throw headers.createError("skip_lines", "a CSV format with it");
    }
    for (String name : List.of("jsonpaths", "json_root")) {
      HeaderReader.checkLimit(
          "The number of path steps in the header " + name,
          STEP_STARTS.countIn(headers.findText(name).orElse("")),
          MAX_PATH_STEP_COUNT);
    }
    String delimiter = headers.findDelimiter("line_delimiter").orElse("\n");
    return new InputFormat.Json(
        headers.findFlag("read_json_by_line").orElse(!delimiter.isBlank()) ? delimiter : null,
        headers.isTrue("strip_outer_array"),
        headers.findText("json_root").map(JsonPath::parse).orElse(JsonPath.ROOT),
        headers
            .findValue("jsonpaths", "an array such as [\"$.id\"]", FormatHeaders::parsePaths)
            .orElse(List.of()));
  }

  private static @Nullable List<JsonPath> parsePaths(String text) {
    try {
      String[] paths = PATH_LIST_READER.readValue(text);
      return paths == null
          ? null
          : Arrays.stream(paths).map(String::valueOf).map(JsonPath::parse).toList();
    } catch (JsonProcessingException _) {
      return null;
    }
  }
}
