package io.yardmaster.ingest.format;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.InputFormat.Json;
import io.yardmaster.ingest.format.JsonPath.Index;
import io.yardmaster.ingest.format.JsonPath.Member;
import io.yardmaster.ingest.format.JsonPath.Step;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the rows in one JSON body. It streams, so an outer array can have any size. */
final class JsonRowReader {
  private final Json format;
  private final RowConsumer consumer;
  private final JsonFieldExtractor extractor;
  private final boolean arraysHoldRows;
  private final JsonScanner scanner = new JsonScanner();

  /** Null unless the body is read by line. */
  private @Nullable LineReader lines;

  /** Whether the current line can still be filtered, because it has passed on no row. */
  private boolean isLineUnchecked;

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
    try {
      if (lineDelimiter == null) {
        scanner.open(input);
        scanner.skipByteOrderMark();
        readDocuments();
      } else {
        lines = new LineReader(input, lineDelimiter);
        while (lines.readLinePrefix()) {
          readLine(lines);
          scanner.releaseInput();
        }
      }
    } catch (JsonSyntaxException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "Line %d: invalid JSON: %s".formatted(getLineNumber(), e.getMessage()),
          e);
    }
  }

  void readRecords(Iterable<ByteBuffer> records) throws IOException {
    LineReader reader = new LineReader(InputStream.nullInputStream(), "\n");
    lines = reader;
    for (ByteBuffer record : records) {
      if (reader.openRecord(record, consumer)) {
        reader.readWholeRecord();
        readLine(reader);
        scanner.releaseInput();
      }
    }
  }

  /** A line above the row limit, such as an array of many rows, streams and is never filtered. */
  private void readLine(LineReader line) throws IOException {
    isLineUnchecked = !line.isTruncated();
    if (line.isTruncated()) {
      scanner.open(line.openLine());
      readDocuments();
      return;
    }
    try {
      line.checkEncoding();
      scanner.open(line.getBytes(), line.getStart(), line.getEnd());
      readDocuments();
    } catch (InvalidRowException e) {
      consumer.rejectRow(line.getLineNumber(), e.getReason(), line.decodeLine());
    } catch (JsonSyntaxException e) {
      if (!isLineUnchecked && !line.readsRecords()) {
        // A later row exceeds a limit, and the line's earlier rows are accepted already.
        throw e;
      }
      consumer.rejectRow(
          line.getLineNumber(),
          (line.readsRecords() ? "invalid JSON: " : "invalid JSON with read_json_by_line:true: ")
              + e.getMessage(),
          line.decodeLine());
    }
  }

  private void readDocuments() throws IOException {
    List<Step> root = format.root().steps();
    while (!scanner.isAtEnd()) {
      if (!root.isEmpty() && !startsWithIndex(root) && scanner.peekToken() == '[') {
        for (boolean more = scanner.enterContainer(); more; more = scanner.nextElement(']')) {
          readDocument(root);
        }
      } else {
        readDocument(root);
      }
    }
  }

  private void readDocument(List<Step> root) throws IOException {
    if (!followPath(root)) {
      long lineNumber = getLineNumber();
      checkRestOfLine();
      consumer.rejectRow(lineNumber, "the JSON document has no value at json_root", "");
    }
  }

  /** Consumes the next value, reads the rows at {@code path}, and returns whether it exists. */
  private boolean followPath(List<Step> path) throws IOException {
    int first = scanner.peekToken();
    if (path.isEmpty()) {
      if (arraysHoldRows && first == '[') {
        for (boolean more = scanner.enterContainer(); more; more = scanner.nextElement(']')) {
          readRow();
        }
      } else {
        readRow();
      }
      return true;
    }
    if (first != '{' && first != '[') {
      scanner.skipValue();
      return false;
    }
    boolean found = false;
    long previousRowCount = rowCount;
    String deleteMarker = null;
    char closing = first == '{' ? '}' : ']';
    int index = 0;
    for (boolean more = scanner.enterContainer(); more; more = scanner.nextElement(closing)) {
      Step step = first == '{' ? readMember() : new Index(index++);
      if (step.equals(path.getFirst())) {
        found |= followPath(path.subList(1, path.size()));
      } else if (step instanceof Member(String key) && InputFields.isDeleteMarker(key)) {
        deleteMarker = extractor.readDeleteMarker(scanner) ? key : deleteMarker;
      } else {
        scanner.skipValue();
      }
    }
    if (deleteMarker != null) {
      consumer.markLastRowsDeleted(rowCount - previousRowCount, deleteMarker);
    }
    return found;
  }

  private Step readMember() throws IOException {
    return new Member(scanner.readKey().decodeFrom(0));
  }

  private void readRow() throws IOException {
    int _ = scanner.peekToken();
    long lineNumber = getLineNumber();
    rowCount++;
    try {
      TextRow row = extractor.extractRow(scanner);
      checkRestOfLine();
      consumer.acceptRow(lineNumber, row);
    } catch (InvalidRowException e) {
      checkRestOfLine();
      consumer.rejectRow(lineNumber, e.getReason(), extractor.describeRow());
    } finally {
      extractor.releaseRow();
    }
  }

  /**
   * Throws before a malformed line passes on its first row, so that it can be filtered as a whole.
   * The usual line ends with that row, and is parsed only once.
   */
  private void checkRestOfLine() throws IOException {
    if (isLineUnchecked && lines != null && !scanner.isAtEnd()) {
      JsonScanner lookAhead = new JsonScanner();
      lookAhead.open(lines.getBytes(), lines.getStart(), lines.getEnd());
      while (!lookAhead.isAtEnd()) {
        lookAhead.skipValue();
      }
    }
    isLineUnchecked = false;
  }

  private long getLineNumber() {
    return lines == null ? scanner.getLineNumber() : lines.getLineNumber();
  }

  private static boolean startsWithIndex(List<Step> path) {
    return !path.isEmpty() && path.getFirst() instanceof Index;
  }
}
