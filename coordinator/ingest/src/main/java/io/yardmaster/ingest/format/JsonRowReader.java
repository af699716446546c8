package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.InputFormat.Json;
import io.yardmaster.ingest.format.JsonPath.Index;
import io.yardmaster.ingest.format.JsonPath.Member;
import io.yardmaster.ingest.format.JsonPath.Step;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.List;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Finds the rows in one JSON body. It streams, so an outer array can have any size. */
final class JsonRowReader {
  /**
   * A table of canonical keys would retain every key of every load. Without one, Jackson parses
   * only characters, and would silently replace malformed bytes.
   */
  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(TextRow.MAX_BYTES)
                  .maxNestingDepth(100)
                  .build())
          .build();

  private final Json format;
  private final RowConsumer consumer;
  private final JsonFieldExtractor extractor;
  private final boolean arraysHoldRows;

  /** The current line if the body is read by line, otherwise 0. */
  private long currentLineNumber;

  /** The current line, until all of it is known to be valid JSON. */
  private @Nullable String uncheckedLine;

  private long rowCount;

  JsonRowReader(Json format, InputFields fields, RowConsumer consumer) {
    if (!format.paths().isEmpty() && format.paths().size() != fields.getCount()) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "The header jsonpaths has %d paths, expected one for each of %s; name them in columns"
              .formatted(format.paths().size(), fields.names()));
    }
    this.format = format;
    this.consumer = consumer;
    extractor = new JsonFieldExtractor(fields, format.paths(), consumer);
    // An array can be a row itself only if the paths index into it.
    arraysHoldRows =
        format.stripOuterArray()
            || format.paths().stream().noneMatch(path -> startsWithIndex(path.steps()));
  }

  void readRows(InputStream input) throws IOException {
    String lineDelimiter = format.lineDelimiter();
    if (lineDelimiter != null) {
      readLines(new LineReader(input, lineDelimiter));
      return;
    }
    // NUL is invalid anywhere in JSON, so a malformed byte becomes a syntax error with its line.
    CharsetDecoder decoder =
        UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\0");
    try (JsonParser parser =
        FACTORY.createParser(
            new InputStreamReader(BOMInputStream.builder().setInputStream(input).get(), decoder))) {
      try {
        readDocuments(parser);
      } catch (JsonProcessingException e) {
        throw createSyntaxError(parser.currentLocation().getLineNr(), e);
      }
    }
  }

  private void readLines(LineReader lines) throws IOException {
    for (Text line = lines.readLine(); line != null; line = lines.readLine()) {
      currentLineNumber = lines.getLineNumber();
      uncheckedLine = line.toString();
      try (JsonParser parser = FACTORY.createParser(uncheckedLine)) {
        lines.checkEncoding();
        readDocuments(parser);
      } catch (InvalidRowException e) {
        consumer.rejectRow(currentLineNumber, e.getReason(), line.toString());
      } catch (JsonProcessingException e) {
        if (uncheckedLine == null) {
          // A later row exceeds a limit, and the line's earlier rows are accepted already.
          throw createSyntaxError(currentLineNumber, e);
        }
        consumer.rejectRow(
            currentLineNumber,
            "invalid JSON with read_json_by_line:true: " + describeError(e),
            line.toString());
      }
    }
  }

  private void readDocuments(JsonParser parser) throws IOException {
    List<Step> root = format.root().steps();
    while (parser.nextToken() != null) {
      if (!root.isEmpty() && !startsWithIndex(root) && parser.isExpectedStartArrayToken()) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          readDocument(parser, root);
        }
      } else {
        readDocument(parser, root);
      }
    }
  }

  private void readDocument(JsonParser parser, List<Step> root) throws IOException {
    if (!followPath(parser, root)) {
      checkRestOfLine(parser);
      consumer.rejectRow(getLineNumber(parser), "the JSON document has no value at json_root", "");
    }
  }

  /** Consumes the current value, reads the rows at {@code path}, and returns whether it exists. */
  private boolean followPath(JsonParser parser, List<Step> path) throws IOException {
    if (path.isEmpty()) {
      if (arraysHoldRows && parser.isExpectedStartArrayToken()) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          readRow(parser);
        }
      } else {
        readRow(parser);
      }
      return true;
    }
    boolean found = false;
    long previousRowCount = rowCount;
    String deleteMarker = null;
    if (parser.currentToken().isStructStart()) {
      for (int i = 0; !parser.nextToken().isStructEnd(); i++) {
        Step step = new Index(i);
        if (parser.currentToken() == JsonToken.FIELD_NAME) {
          step = new Member(parser.currentName());
          parser.nextToken();
        }
        if (step.equals(path.getFirst())) {
          found |= followPath(parser, path.subList(1, path.size()));
        } else {
          if (step instanceof Member(String key) && JsonFieldExtractor.marksDeletion(key, parser)) {
            deleteMarker = key;
          }
          parser.skipChildren();
        }
      }
    }
    if (deleteMarker != null) {
      consumer.markLastRowsDeleted(rowCount - previousRowCount, deleteMarker);
    }
    return found;
  }

  private void readRow(JsonParser parser) throws IOException {
    long lineNumber = getLineNumber(parser);
    rowCount++;
    try {
      TextRow row = extractor.extractRow(parser);
      checkRestOfLine(parser);
      consumer.acceptRow(lineNumber, row);
    } catch (InvalidRowException e) {
      checkRestOfLine(parser);
      consumer.rejectRow(lineNumber, e.getReason(), extractor.describeRow());
    }
  }

  /**
   * Throws before a malformed line passes on its first row, so that it can be filtered as a whole.
   * The usual line ends with that row, and is parsed only once.
   */
  private void checkRestOfLine(JsonParser parser) throws IOException {
    String line = uncheckedLine;
    if (line != null
        && (!parser.getParsingContext().inRoot()
            || parser.currentLocation().getCharOffset() != line.length())) {
      try (JsonParser lookAhead = FACTORY.createParser(line)) {
        while (lookAhead.nextToken() != null) {
          lookAhead.skipChildren();
        }
      }
    }
    uncheckedLine = null;
  }

  private long getLineNumber(JsonParser parser) {
    return currentLineNumber > 0 ? currentLineNumber : parser.currentTokenLocation().getLineNr();
  }

  private static boolean startsWithIndex(List<Step> path) {
    return !path.isEmpty() && path.getFirst() instanceof Index;
  }

  /** Leaves out Jackson's advice on its own options, which a client cannot set. */
  private static String describeError(JsonProcessingException error) {
    String message = error.getOriginalMessage();
    return message.contains("code 0)")
        ? "the text is not valid UTF-8, or has an unescaped NUL"
        : message.replaceFirst("(: enable `| \\(not recognized as one).*", "");
  }

  private static YardmasterException createSyntaxError(long line, JsonProcessingException cause) {
    return new YardmasterException(
        ErrorCode.INVALID_DATA,
        "Line %d: invalid JSON: %s".formatted(line, describeError(cause)),
        cause);
  }
}
