package io.yardmaster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.planner.expression.JsonDocuments;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonElementsTest {
  @Test
  void returnsEachElementAsJson() {
    assertThat(JsonDocuments.iterateElements(" [[1, []], null, 1.50, \"a\", {\"b\": 2}] "))
        .toIterable()
        .containsExactly("[1,[]]", "null", "1.50", "\"a\"", "{\"b\":2}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "1",
        "{}",
        "[1, 2",
        "[1, x]",
        "[1] 2",
        "[1, 1e99999999999]",
        "[1, \"\\x\"]"
      })
  void returnsNoElementUnlessWholeArrayIsValid(String text) {
    assertThat(JsonDocuments.iterateElements(text)).isExhausted();
  }
}
