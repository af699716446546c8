# A file that was read with the wrong delimiter, encoding or header lines got `Success`

- **Found by** replaying public reports against StarRocks (296) and ClickHouse (55449).
- **Symptom.** An LF file with `line_delimiter:\r\n` and `skip_lines:1` loaded no row. A CR file of one column became one row. Both used up their label.
  Looking for the same kind showed more: UTF-16 without a byte order mark was stored with its NUL bytes, a single row kept a part of its line break, and
  `skip_lines`, `csv_with_names` with `columns`, or `csv_with_names_and_types` each dropped the first row of a file without that header line.
- **Cause.** Only the number of fields exposed a wrong delimiter. That check misses lines that are skipped, files of one row and tables of one column.
  Nothing looked at what a skipped line held.
- **Fix.** `CsvHeader` and `CsvRowReader` refuse CR or LF outside quotes in those places, a skipped line that is the whole body, first lines in which half
  of the bytes look like UTF-16, and a last skipped line or header row that names no column and whose numbers and dates fit.
- **Cost.** `skip_lines` can no longer resume a file in the middle. A value that ends its row with a line break needs quotes, unless a custom `line_delimiter` has occurred.
- **Limit.** If all columns are text, a header cannot be told from a row, and a table of one text column takes any separator as data unless a header line names that column.
- **Test.** `InputFormatTest.refusesBodyWithAnotherLineDelimiter`, `refusesWideEncodingWithoutByteOrderMark` and `IgnoredInputTest.skipsNoValidRowAsHeader`.
