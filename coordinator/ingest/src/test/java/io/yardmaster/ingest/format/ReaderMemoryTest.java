package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.yardmaster.ingest.format.InputFields.Target;
import io.yardmaster.ingest.format.InputFormat.Csv;
import io.yardmaster.ingest.format.InputFormat.Json;
import io.yardmaster.ingest.format.InputFormat.QuoteHandling;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A load that waits for its sender has no reservation for the rows that it has passed on. */
class ReaderMemoryTest {
  private static final String LONG_VALUE = "x".repeat(1_000_000);

  private final List<WeakReference<byte[]>> arrays = new ArrayList<>();
  private int rowCount;
  private int maxRetainedLength = -1;

  static Stream<Arguments> listBodies() {
    String object = "{\"note\":\"%s\"}\n".formatted(LONG_VALUE);
    return Stream.of(
        arguments(new Csv(",", "\n", null, QuoteHandling.REJECT, 0, 0), LONG_VALUE + "\n"),
        arguments(new Json("\n", false, JsonPath.ROOT, List.of()), object),
        arguments(new Json(null, false, JsonPath.ROOT, List.of()), object));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listBodies")
  void dropsArraysOfLongRowBeforeReadingOn(InputFormat format, String body) throws IOException {
    InputStream input =
        new ByteArrayInputStream(body.getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] destination, int offset, int length) {
            arrays.add(new WeakReference<>(destination));
            if (available() == 0) {
              measureRetainedArrays();
            }
            return super.read(destination, offset, length);
          }
        };
    RowConsumer consumer =
        new RowConsumer() {
          @Override
          public void acceptRow(long lineNumber, TextRow row) {
            arrays.add(new WeakReference<>(row.text.bytes));
            rowCount++;
          }

          @Override
          public void rejectRow(long lineNumber, String reason, String rowText) {
            throw new AssertionError(reason);
          }
        };

    format.readRows(
        input, new InputFields(List.of("note"), true, List.of(Target.TEXT_COLUMN)), consumer);

    assertThat(rowCount).isEqualTo(1);
    assertThat(maxRetainedLength).isBetween(1, 100_000);
  }

  private void measureRetainedArrays() {
    System.gc();
    maxRetainedLength =
        arrays.stream()
            .map(WeakReference::get)
            .filter(Objects::nonNull)
            .mapToInt(array -> array.length)
            .max()
            .orElseThrow();
  }
}
