package io.yardmaster.ingest.format;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.InputFields.Target;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Reads a body with three text fields, and records what the reader reports. */
final class RecordedRows implements RowConsumer {
  static final List<String> NAMES = List.of("id", "größe", "a_name_of_more_than_sixteen_bytes");
  static final String MISSING = "<missing>";

  record Row(long lineNumber, List<String> values) {}

  final List<Row> rows = new ArrayList<>();
  final List<String> rejections = new ArrayList<>();
  String failure;

  /** Delivers at most {@code maxReadBytes} at a time, so that every token can be split. */
  static RecordedRows readBody(InputFormat format, byte[] body, int maxReadBytes)
      throws IOException {
    RecordedRows result = new RecordedRows();
    try {
      format.readRows(
          new ByteArrayInputStream(body) {
            @Override
            public synchronized int read(byte[] destination, int offset, int length) {
              return super.read(destination, offset, Math.min(length, maxReadBytes));
            }
          },
          new InputFields(NAMES, false, Collections.nCopies(NAMES.size(), Target.TEXT_COLUMN)),
          result);
    } catch (YardmasterException e) {
      result.failure = e.getMessage();
    }
    return result;
  }

  /** Returns mostly short texts, and some that exceed the readers' first buffers. */
  static String createText(Random random, String... specialTexts) {
    List<String> parts = new ArrayList<>(List.of("7", "abc", " ", "é", "北京", "😀", "0123456789"));
    parts.addAll(List.of(specialTexts));
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(random.nextInt(30) == 0 ? 600 : 6); count > 0; count--) {
      text.append(parts.get(random.nextInt(parts.size())));
    }
    return text.toString();
  }

  /** Replaces a byte with one that has a meaning, or truncates the body. */
  static byte[] damageBody(byte[] body, Random random) {
    int index = random.nextInt(body.length);
    byte[] damaged = Arrays.copyOf(body, random.nextInt(5) == 0 ? index + 1 : body.length);
    String replacements = "\"\\,:{}[]\n\r 0-.etu\0\u00C3\u00A9\u00FF";
    damaged[index] = (byte) replacements.charAt(random.nextInt(replacements.length()));
    return damaged;
  }

  @Override
  public void acceptRow(long lineNumber, TextRow row) {
    TextBatch batch = new TextBatch(NAMES.size());
    batch.appendRow(row);
    rows.add(
        new Row(
            lineNumber,
            IntStream.range(0, NAMES.size())
                .mapToObj(
                    field ->
                        row.isPresent(field)
                            ? batch.getColumn(field).toVector().getText(0)
                            : MISSING)
                .toList()));
  }

  @Override
  public void rejectRow(long lineNumber, String reason, String rowText) {
    rejections.add(lineNumber + ": " + reason);
  }
}
