package io.yardmaster.ingest.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HeaderEncodingTest {
  @Test
  void refusesInvalidBytesOnlyInHeadersThatLoadReads() {
    assertThatThrownBy(() -> readOptions("where", "city='Z\uFFFDrich'"))
        .hasMessageContainingAll("header where", "UTF-8");
    assertThat(readOptions("user-agent", "Z\uFFFDrich")).isNotNull();
  }

  private static StreamLoadOptions readOptions(String name, String value) {
    return StreamLoadOptions.read(new HeaderReader(Map.of(name, value)), ZoneOffset.UTC);
  }
}
