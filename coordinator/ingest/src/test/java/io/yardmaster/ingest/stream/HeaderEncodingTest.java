package io.yardmaster.ingest.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HeaderEncodingTest {
  @Test
  void refusesInvalidBytesOnlyInHeadersThatLoadReads() {
    assertThatThrownBy(() -> readOptions("where", "city='Z\uFFFDrich'"))
        .hasMessageContainingAll("header where", "UTF-8");
    assertThat(readOptions("user-agent", "Z\uFFFDrich")).isNotNull();
  }

  @Test
  void refusesQuestionMarksThatMayReplaceCharacters() {
    Map<String, String> javaHeaders =
        Map.of("user-agent", "Apache-HttpClient/4.5.13", "columns", "x,city=nullif(x,'?')");

    assertThatThrownBy(() -> readOptions("where", "note='it\\'s' and city like \"%??%\""))
        .hasMessageContainingAll("header where", "%??%", "UTF-8");
    assertThatThrownBy(() -> StreamLoadOptions.read(new HeaderReader(javaHeaders), ZoneOffset.UTC))
        .hasMessageContainingAll("header columns", "'?'");
    assertThat(readOptions("where", "city in ('?', '\\?\\?') or city regexp 'a?b?'")).isNotNull();
  }

  /** A search from each of the quotes to the end would take an hour. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void scansUnclosedConstantOnce() {
    HeaderReader headers = new HeaderReader(Map.of("where", "a='?" + "\\'".repeat(500_000)));

    assertThatNoException().isThrownBy(() -> HeaderEncoding.checkLiterals(headers));
  }

  private static StreamLoadOptions readOptions(String name, String value) {
    return StreamLoadOptions.read(new HeaderReader(Map.of(name, value)), ZoneOffset.UTC);
  }
}
