package io.yardmaster.benchmark.production.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes the bodies of loads with one table, column list and format. Thread-safe. */
public final class BodyEncoder {
  private static final int SAMPLE_ROW_COUNT = 64;

  private final Dataset dataset;
  private final FactTable table;
  private final boolean isPartial;
  private final LoadFormat format;
  private final CoreColumn[] columns;

  /** The text before each core column, and after the last. */
  private final byte[][] separators;

  private final double bytesPerRow;

  public BodyEncoder(Dataset dataset, FactTable table, boolean isPartial, LoadFormat format) {
    this.dataset = dataset;
    this.table = table;
    this.isPartial = isPartial;
    this.format = format;
    columns = table.listCoreColumns(isPartial).toArray(CoreColumn[]::new);
    separators = new byte[columns.length + 1][];
    String closingQuote = "";
    for (int index = 0; index < columns.length; index++) {
      String quote = format == LoadFormat.CSV || columns[index].isNumeric() ? "" : "\"";
      String key =
          format == LoadFormat.CSV
              ? ""
              : (index == 0 ? "{\"" : "\"") + columns[index].getColumnName() + "\":";
      separators[index] = (closingQuote + (index == 0 ? "" : ",") + key + quote).getBytes(US_ASCII);
      closingQuote = quote;
    }
    separators[columns.length] = closingQuote.getBytes(US_ASCII);
    PlannedLoad sample =
        new PlannedLoad(
            table,
            1,
            isPartial,
            0,
            PlannedLoad.LIVE,
            List.of(new PlannedLoad.KeySet(0, new int[0], 0, SAMPLE_ROW_COUNT)));
    bytesPerRow = (double) writeRows(sample, 0).remaining() / SAMPLE_ROW_COUNT;
  }

  public double getBytesPerRow() {
    return bytesPerRow;
  }

  public Map<String, String> createHeaders(boolean isCompressed) {
    Map<String, String> headers = new HashMap<>();
    switch (format) {
      case CSV -> {
        headers.put("column_separator", ",");
        if (!table.attributes().isPlain()) {
          headers.put("enclose", "\"");
        }
      }
      case JSON_LINES -> headers.putAll(Map.of("format", "json", "read_json_by_line", "true"));
      case JSON_ARRAY -> headers.putAll(Map.of("format", "json", "strip_outer_array", "true"));
    }
    if (isPartial) {
      headers.put("partial_columns", "true");
      headers.put("columns", String.join(",", table.listColumnNames(true)));
    }
    if (isCompressed) {
      headers.put("compress_type", "gz");
    }
    return headers;
  }

  public ByteBuffer encodeBody(PlannedLoad load) {
    return writeRows(load, (int) (load.countRows() * bytesPerRow * 1.04) + 256);
  }

  /** Returns {@code body} in the gzip format, at the fastest level. */
  public static ByteBuffer compressBody(ByteBuffer body) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream(body.remaining() / 2);
    try (OutputStream output = new FastGzipStream(compressed)) {
      output.write(body.array(), body.arrayOffset(), body.remaining());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.wrap(compressed.toByteArray());
  }

  private ByteBuffer writeRows(PlannedLoad load, int capacity) {
    TextBuffer text = new TextBuffer(capacity);
    Row row = new Row();
    boolean isArray = format == LoadFormat.JSON_ARRAY;
    if (isArray) {
      text.append('[');
    }
    load.forEachKey(
        (age, index) -> {
          if (isArray && text.length() > 1) {
            text.append(',');
          }
          dataset.computeRow(row, load, age, index, load.revision());
          appendRow(text, row);
          if (!isArray) {
            text.append('\n');
          }
        });
    if (isArray) {
      text.append(']');
    }
    return text.toByteBuffer();
  }

  private void appendRow(TextBuffer text, Row row) {
    DataClock clock = dataset.getDomains().getClock();
    for (int index = 0; index < columns.length; index++) {
      columns[index].appendValue(text.append(separators[index]), row, clock);
    }
    text.append(separators[columns.length]);
    table
        .attributes()
        .appendValues(text, row, table.countAttributes(isPartial), format != LoadFormat.CSV);
    if (format != LoadFormat.CSV) {
      text.append('}');
    }
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
