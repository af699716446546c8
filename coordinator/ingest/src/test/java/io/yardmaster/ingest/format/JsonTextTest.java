package io.yardmaster.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JsonTextTest {
  @Test
  void acceptsOnlyTheDepthThatJsonFunctionsRead() {
    assertThat(JsonText.isValid(nestArrays(100))).isTrue();
    assertThat(JsonText.isValid(nestArrays(101))).isFalse();
  }

  /** As a quoted string it would be stored; as a document it is rejected. */
  @Test
  void doesNotQuoteSerializedDocumentThatIsTooDeep() {
    assertThat(JsonText.convertString(nestArrays(2_000))).isEqualTo(nestArrays(2_000));
  }

  private static String nestArrays(int depth) {
    return "[".repeat(depth) + "]".repeat(depth);
  }
}
