package io.yardmaster.ingest.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;

/** The text of a JSON column. */
public final class JsonText {
  /** JSON functions read a deeper document as NULL. */
  public static final int MAX_DEPTH = 100;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
          .build();

  private JsonText() {}

  /** Returns whether {@code text} is exactly one JSON value within the limits. */
  public static boolean isValid(String text) {
    return isDocument(text, /* ignoresLimits= */ false);
  }

  private static boolean isDocument(String text, boolean ignoresLimits) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return ignoresLimits && e instanceof StreamConstraintsException;
    }
  }

  /**
   * Returns the document that a string in a JSON body stands for. Connectors send a document as the
   * string of its text, so a serialized object, array or string is not quoted again.
   */
  static String convertString(String content) {
    String text = content.stripLeading();
    boolean isSerialized =
        !text.isEmpty()
            && "{[\"".indexOf(text.charAt(0)) >= 0
            && isDocument(content, /* ignoresLimits= */ true);
    return isSerialized
        ? content
        : '"' + new String(JsonStringEncoder.getInstance().quoteAsString(content)) + '"';
  }
}
