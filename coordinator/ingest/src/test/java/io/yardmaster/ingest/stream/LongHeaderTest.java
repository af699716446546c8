package io.yardmaster.ingest.stream;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks the limits that keep a header of up to 1 MiB from taking a multiple of that in heap. */
class LongHeaderTest {
  @Test
  void refusesHeadersAboveTheirLimits() {
    assertRefusal("columns", "k" + ",a".repeat(8192), "limit=8192");
    assertRefusal("columns", "k" + ",a=k+k+k+k+k+k+k+k+k".repeat(4000), "limit=65536");
    assertRefusal("where", "k in (" + "1,".repeat(33_000) + "1)", "limit=65536");
    assertRefusal("jsonpaths", "[\"$" + ".a".repeat(16_384) + "\"]", "limit=16384");
    assertRefusal("json_root", "$" + "[0]".repeat(16_384), "limit=16384");
  }

  @Test
  void acceptsPathAndExpressionForEachColumnOfWidestTable() {
    Map<String, String> headers =
        Map.of(
            "format",
            "json",
            "columns",
            listColumns("source_column_%1$d,column_%1$d=trim(source_column_%1$d)"),
            "jsonpaths",
            "[" + listColumns("\"$.payload.after.stops[0].column_%d\"") + "]");

    assertThat(readOptions(headers).mapping().columns()).hasSize(4096);
  }

  private static String listColumns(String template) {
    return IntStream.range(0, 2048).mapToObj(template::formatted).collect(joining(","));
  }

  private static void assertRefusal(String name, String value, String expectedMessage) {
    assertThatThrownBy(() -> readOptions(Map.of("format", "json", name, value)))
        .hasMessageContainingAll(name, expectedMessage);
  }

  private static StreamLoadOptions readOptions(Map<String, String> headers) {
    return StreamLoadOptions.read(new HeaderReader(headers), ZoneOffset.UTC);
  }
}
