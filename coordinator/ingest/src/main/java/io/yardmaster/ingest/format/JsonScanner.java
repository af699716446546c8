package io.yardmaster.ingest.format;

import java.io.IOException;
import java.io.InputStream;

/**
 * The grammar of JSON (RFC 8259), on UTF-8 bytes. Values go to a {@link TextBuffer} without being
 * decoded, and numbers keep their exact text. Malformed input throws {@link JsonSyntaxException}.
 *
 * <p>An object or array is read as {@code for (boolean more = enterContainer(); more; more =
 * nextElement(closing))}.
 */
final class JsonScanner extends JsonLexer {
  static final int END_OF_INPUT = -1;

  private static final int MAX_KEY_BYTES = 200_000;
  private static final BytePattern TRUE = BytePattern.of("true");
  private static final BytePattern FALSE = BytePattern.of("false");
  private static final BytePattern NULL = BytePattern.of("null");

  private final TextBuffer keyText = new TextBuffer();

  private long lineNumber;
  private int depth;

  void open(InputStream input) {
    setInput(input);
    lineNumber = 1;
    depth = 0;
  }

  /** {@code content} must be padded. */
  void open(byte[] content, int start, int end) {
    setContent(content, start, end);
    lineNumber = 1;
    depth = 0;
  }

  /** Drops the input, and the arrays that it has grown. */
  void releaseInput() {
    dropInput();
    discarded.releaseText();
    keyText.releaseText();
  }

  /** Returns the line of the byte that {@link #peekToken} has returned. */
  long getLineNumber() {
    return lineNumber;
  }

  void skipByteOrderMark() throws IOException {
    if (requestBytes(1) && bytes[position] < 0) {
      skipPattern(LineReader.BYTE_ORDER_MARK);
    }
  }

  /** Returns whether all documents are complete, and only white space is left. */
  boolean isAtEnd() throws IOException {
    return depth == 0 && peekToken() == END_OF_INPUT;
  }

  /** Skips white space, and returns the next byte or {@link #END_OF_INPUT}. */
  int peekToken() throws IOException {
    int next = bytes[position];
    return next > ' ' && position < limit ? next : skipWhiteSpace();
  }

  /** Consumes the { or [ that {@link #peekToken} has returned. Returns false if it is empty. */
  boolean enterContainer() throws IOException {
    int closing = bytes[position++] == '{' ? '}' : ']';
    if (depth == JsonText.MAX_DEPTH) {
      throw new JsonSyntaxException(
          "the nesting depth exceeds maxDepth=" + JsonText.MAX_DEPTH, /* exceedsLimit= */ true);
    }
    if (peekToken() == closing) {
      position++;
      return false;
    }
    depth++;
    return true;
  }

  /** Consumes a comma, or else the {@code closing} bracket and returns false. */
  boolean nextElement(char closing) throws IOException {
    int next = peekToken();
    if (next != ',') {
      if (next != closing) {
        throw createError("',' or '" + closing + "'");
      }
      depth--;
    }
    position++;
    return next == ',';
  }

  /** Consumes a key and its colon. The result is valid until the next call. */
  TextBuffer readKey() throws IOException {
    keyText.length = 0;
    valueOffset = 0;
    copyKey(keyText);
    return keyText;
  }

  private void copyKey(TextBuffer output) throws IOException {
    if (peekToken() != '"') {
      throw createError("a key in double quotes");
    }
    int start = output.length;
    boolean valueHasUnpairedSurrogate = hasUnpairedSurrogate;
    hasUnpairedSurrogate = false;
    readString(output);
    if (hasUnpairedSurrogate) {
      throw new JsonSyntaxException("a key has an unpaired surrogate", /* exceedsLimit= */ false);
    }
    hasUnpairedSurrogate = valueHasUnpairedSurrogate;
    if (output.length - start > MAX_KEY_BYTES) {
      throw new JsonSyntaxException(
          "a key exceeds maxKeyBytes=" + MAX_KEY_BYTES, /* exceedsLimit= */ true);
    }
    skipColon();
  }

  /** Consumes {@code text} if the buffer has all of it at the next token. */
  boolean trySkipText(BytePattern text) throws IOException {
    if (peekToken() == END_OF_INPUT || !text.matchesAt(bytes, position, limit)) {
      return false;
    }
    position += text.getLength();
    return true;
  }

  /**
   * Consumes a value, and returns its {@linkplain Cells kind}. Appends the content of a string, the
   * text of a number, or an object or array without white space; nothing for the literals.
   */
  int readValue(TextBuffer output) throws IOException {
    hasUnpairedSurrogate = false;
    valueOffset = output.length;
    int first = peekToken();
    if (first == '"') {
      readString(output);
      return Cells.JSON_STRING;
    }
    if (first == '{' || first == '[') {
      copyContainer(first, output);
      return Cells.TEXT;
    }
    return readScalar(first, output);
  }

  /** Validates and consumes a value of any size. */
  void skipValue() throws IOException {
    discarded.length = 0;
    int _ = readValue(discarded);
  }

  private int skipWhiteSpace() throws IOException {
    int previous = 0;
    while (position < limit || fillBuffer()) {
      int next = Byte.toUnsignedInt(bytes[position]);
      if (next == '\r' || next == '\n') {
        lineNumber += next == '\n' && previous == '\r' ? 0 : 1;
      } else if (next != ' ' && next != '\t') {
        return next;
      }
      previous = next;
      position++;
    }
    return END_OF_INPUT;
  }

  private void skipColon() throws IOException {
    if (peekToken() != ':') {
      throw createError("':'");
    }
    position++;
  }

  private int readScalar(int first, TextBuffer output) throws IOException {
    int kind = Cells.TEXT;
    if (first == '-' || (first >= '0' && first <= '9')) {
      readNumber(output);
    } else if (first == 'n' && skipPattern(NULL)) {
      kind = Cells.NULL;
    } else if (first == 'f' && skipPattern(FALSE)) {
      kind = Cells.JSON_FALSE;
    } else if (first == 't' && skipPattern(TRUE)) {
      kind = Cells.JSON_TRUE;
    } else {
      throw createError("a value");
    }
    if (depth == 0
        && requestBytes(1)
        && (kind == Cells.TEXT
            ? bytes[position] > ' '
            : Character.isLetterOrDigit(bytes[position]))) {
      throw createError("white space between documents");
    }
    return kind;
  }

  private boolean skipPattern(BytePattern pattern) throws IOException {
    boolean matches =
        requestBytes(pattern.getLength()) && pattern.matchesAt(bytes, position, limit);
    position += matches ? pattern.getLength() : 0;
    return matches;
  }

  private void copyContainer(int opening, TextBuffer output) throws IOException {
    char closing = opening == '{' ? '}' : ']';
    output.appendByte(opening);
    boolean hasElement = enterContainer();
    while (hasElement) {
      limitLength(output);
      if (opening == '{') {
        output.appendByte('"');
        int start = output.length;
        copyKey(output);
        closeCopiedString(output, start);
        output.appendByte(':');
      }
      copyValue(output);
      hasElement = nextElement(closing);
      if (hasElement) {
        output.appendByte(',');
      }
    }
    output.appendByte(closing);
  }

  private void copyValue(TextBuffer output) throws IOException {
    int first = peekToken();
    if (first == '"') {
      output.appendByte('"');
      int start = output.length;
      readString(output);
      closeCopiedString(output, start);
    } else if (first == '{' || first == '[') {
      copyContainer(first, output);
    } else if (readScalar(first, output) != Cells.TEXT) {
      int length = (first == 'f' ? FALSE : TRUE).getLength();
      output.appendWords(bytes, position - length, length);
    }
  }

  /** Gives the content from {@code start} only the escapes that it needs, and its last quote. */
  private void closeCopiedString(TextBuffer output, int start) {
    if (hasEscape && !output.equals(discarded)) {
      String content = output.decodeFrom(start);
      output.length = start - 1;
      JsonText.appendQuoted(content, output);
    } else {
      output.appendByte('"');
    }
  }
}
