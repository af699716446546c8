package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;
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
    TextBuffer text = new TextBuffer();
    text.appendBytes(nestArrays(2_000).getBytes(UTF_8));

    assertThat(JsonText.isSerializedDocument(text.bytes, 0, text.length)).isTrue();
  }

  private static String nestArrays(int depth) {
    return "[".repeat(depth) + "]".repeat(depth);
  }
}
