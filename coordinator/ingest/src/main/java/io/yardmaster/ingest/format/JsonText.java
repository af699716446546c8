package io.yardmaster.ingest.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;

/** The text of a JSON column. */
public final class JsonText {
  private static final JsonFactory FACTORY = new JsonFactory();

  private JsonText() {}

  /** Returns whether {@code text} is exactly one JSON value. */
  public static boolean isValid(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Returns the document that a string in a JSON body stands for. Connectors send a document as the
   * string of its text, so a serialized object, array or string is not quoted again.
   */
  static String convertString(String content) {
    String text = content.stripLeading();
    boolean isSerialized =
        !text.isEmpty() && "{[\"".indexOf(text.charAt(0)) >= 0 && isValid(content);
    return isSerialized
        ? content
        : '"' + new String(JsonStringEncoder.getInstance().quoteAsString(content)) + '"';
  }
}
