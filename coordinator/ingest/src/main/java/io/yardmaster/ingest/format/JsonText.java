package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;

/** The text of a JSON column. */
public final class JsonText {
  /** JSON functions read a deeper document as NULL. */
  public static final int MAX_DEPTH = 100;

  private JsonText() {}

  /** Returns whether {@code text} is exactly one JSON value within the limits. */
  public static boolean isValid(String text) {
    TextBuffer utf8 = new TextBuffer();
    utf8.appendBytes(text.getBytes(UTF_8));
    return isValid(utf8.bytes, 0, utf8.length);
  }

  /** Like {@link #isValid(String)}, for a range of the bytes of a {@link TextColumn}. */
  public static boolean isValid(byte[] bytes, int start, int end) {
    JsonScanner scanner = new JsonScanner();
    scanner.open(bytes, start, end);
    try {
      scanner.skipValue();
      return scanner.isAtEnd();
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Returns whether the content of a string in a JSON body is stored as a document. Connectors send
   * a document as the string of its text, so a serialized object, array or string is not quoted
   * again. One that exceeds a limit counts too, and is then rejected.
   */
  static boolean isSerializedDocument(byte[] bytes, int start, int end) {
    JsonScanner scanner = new JsonScanner();
    scanner.open(bytes, start, end);
    try {
      if ("{[\"".indexOf(scanner.peekToken()) < 0) {
        return false;
      }
      scanner.skipValue();
      return scanner.isAtEnd();
    } catch (IOException e) {
      return e instanceof JsonSyntaxException error && error.exceedsLimit();
    }
  }

  /** Appends the JSON string that has {@code content}. */
  static void appendQuoted(String content, TextBuffer output) {
    output.appendByte('"');
    output.appendBytes(JsonStringEncoder.getInstance().quoteAsUTF8(content));
    output.appendByte('"');
  }
}
