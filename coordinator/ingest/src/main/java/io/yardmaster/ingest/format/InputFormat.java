package io.yardmaster.ingest.format;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax of a load's body, which is always UTF-8. */
public sealed interface InputFormat {
  /** Reads {@code input} to its end, holding one row at a time. Blocks. */
  void readRows(InputStream input, InputFields fields, RowConsumer consumer) throws IOException;

  /**
   * Reads each of {@code records} as an input of its own, so that no row runs into the next one and
   * no malformed record ends the reading. A row's line number is that of its record, from 1. CSV
   * must have no header rows.
   */
  void readRecords(Iterable<ByteBuffer> records, InputFields fields, RowConsumer consumer)
      throws IOException;

  /** What happens to a field in double quotes when the load has no {@code enclose} character. */
  enum QuoteHandling {
    /** The quotes may be data or syntax, so the row is rejected. */
    REJECT,
    KEEP,
    TRIM
  }

  /**
   * The quoting of CSV fields.
   *
   * @param escape makes a following {@code enclose} or {@code escape} character data
   * @param explicitEscape whether the client chose {@code escape}
   */
  record Quoting(char enclose, @Nullable Character escape, boolean explicitEscape) {}

  /**
   * Separated values.
   *
   * @param skippedLineCount the lines before the header or the first row
   * @param headerRowCount 0, 1 for a row of names, or 2 for names and types
   */
  record Csv(
      String columnSeparator,
      String lineDelimiter,
      @Nullable Quoting quoting,
      QuoteHandling quoteHandling,
      int skippedLineCount,
      int headerRowCount)
      implements InputFormat {
    @Override
    public void readRows(InputStream input, InputFields fields, RowConsumer consumer)
        throws IOException {
      new CsvRowReader(this, input, fields, consumer).readRows();
    }

    @Override
    public void readRecords(Iterable<ByteBuffer> records, InputFields fields, RowConsumer consumer)
        throws IOException {
      new CsvRowReader(this, InputStream.nullInputStream(), fields, consumer).readRecords(records);
    }
  }

  /**
   * A sequence of JSON documents, each a row or an array of rows.
   *
   * @param lineDelimiter if set, each line is parsed alone, so a malformed one can be filtered
   * @param root leads from a document to its row or rows
   * @param paths lead from a row to each field; if empty, keys are matched with the field names
   */
  record Json(
      @Nullable String lineDelimiter, boolean stripOuterArray, JsonPath root, List<JsonPath> paths)
      implements InputFormat {
    @Override
    public void readRows(InputStream input, InputFields fields, RowConsumer consumer)
        throws IOException {
      new JsonRowReader(this, fields, consumer).readRows(input);
    }

    @Override
    public void readRecords(Iterable<ByteBuffer> records, InputFields fields, RowConsumer consumer)
        throws IOException {
      new JsonRowReader(this, fields, consumer).readRecords(records);
    }
  }
}
