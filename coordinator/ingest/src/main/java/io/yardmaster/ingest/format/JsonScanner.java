package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;

/**
 * The grammar of JSON (RFC 8259), on UTF-8 bytes. Values go to a {@link TextBuffer} without being
 * decoded, and numbers keep their exact text. Malformed input throws {@link JsonSyntaxException}.
 *
 * <p>An object or array is read as {@code for (boolean more = enterContainer(); more; more =
 * nextElement(closing))}.
 */
final class JsonScanner extends InputBuffer {
  static final int END_OF_INPUT = -1;

  private static final int MAX_NUMBER_DIGITS = 1000;
  private static final int MAX_KEY_BYTES = 200_000;
  private static final int MAX_UTF8_SEQUENCE_BYTES = 4;
  private static final int UNICODE_ESCAPE_LENGTH = "\\uXXXX".length();
  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
  private static final long QUOTES = Words.repeatByte('"');
  private static final long SPACES = Words.repeatByte(' ');
  private static final long BACKSLASHES = Words.repeatByte('\\');
  private static final BytePattern TRUE = BytePattern.of("true");
  private static final BytePattern FALSE = BytePattern.of("false");
  private static final BytePattern NULL = BytePattern.of("null");

  /** Receives the values that are skipped. */
  private final TextBuffer discarded = new TextBuffer();

  private final TextBuffer keyText = new TextBuffer();

  private long lineNumber;
  private int depth;
  private boolean hasEscape;
  private boolean hasUnpairedSurrogate;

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

  /** Returns the line of the byte that {@link #peekToken} has returned. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns whether the last value had an escape that is no character. It was read as ?. */
  boolean hasUnpairedSurrogate() {
    return hasUnpairedSurrogate;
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

  private void readNumber(TextBuffer output) throws IOException {
    int length;
    boolean isValid;
    do {
      int start = bytes[position] == '-' ? position + 1 : position;
      int end = Words.skipDigits(bytes, start, limit);
      int digitCount = end - start;
      isValid = digitCount == 1 || (digitCount > 1 && bytes[start] != '0');
      if (end < limit && bytes[end] == '.') {
        start = end + 1;
        end = Words.skipDigits(bytes, start, limit);
        digitCount += end - start;
        isValid &= end > start;
      }
      if (end < limit && (bytes[end] == 'e' || bytes[end] == 'E')) {
        start = end + (end + 1 < limit && (bytes[end + 1] == '+' || bytes[end + 1] == '-') ? 2 : 1);
        end = Words.skipDigits(bytes, start, limit);
        digitCount += end - start;
        isValid &= end > start;
      }
      if (digitCount > MAX_NUMBER_DIGITS) {
        throw new JsonSyntaxException(
            "a number exceeds maxDigits=" + MAX_NUMBER_DIGITS, /* exceedsLimit= */ true);
      }
      length = end - position;
    } while (position + length == limit && fillBuffer());
    if (!isValid) {
      throw new JsonSyntaxException(
          "%s is no valid number".formatted(new String(bytes, position, length, US_ASCII)),
          /* exceedsLimit= */ false);
    }
    output.appendWords(bytes, position, length);
    position += length;
  }

  /** Appends the content of the string at the current quote. */
  private void readString(TextBuffer output) throws IOException {
    position++;
    hasEscape = false;
    copyPlainBytes(output);
    while (position == limit || bytes[position] != '"') {
      readIrregularBytes(output);
      copyPlainBytes(output);
    }
    position++;
  }

  /** Copies printable ASCII other than the quote and the backslash, up to the buffer's limit. */
  private void copyPlainBytes(TextBuffer output) {
    byte[] source = bytes;
    int index = position;
    int end = limit;
    int startLength = output.length;
    int length = startLength;
    while (index < end) {
      if (length > output.bytes.length - Words.PADDING_BYTES - Long.BYTES) {
        output.length = length;
        output.reserveBytes(Long.BYTES);
      }
      long word = Words.readWord(source, index);
      Words.writeWord(output.bytes, length, word);
      // A borrow can set a further lane, but only after the first one that matches.
      long lanes =
          (((word ^ QUOTES) - Words.LOW_BITS)
                  | ((word ^ BACKSLASHES) - Words.LOW_BITS)
                  | (word - SPACES)
                  | word)
              & Words.HIGH_BITS;
      if (lanes != 0) {
        index += Words.findFirstLane(lanes);
        break;
      }
      index += Long.BYTES;
      length += Long.BYTES;
    }
    index = Math.min(index, end);
    output.length = startLength + index - position;
    position = index;
  }

  private void readIrregularBytes(TextBuffer output) throws IOException {
    limitLength(output);
    if (position == limit) {
      if (!fillBuffer()) {
        throw createError("the end of a string");
      }
    } else if (bytes[position] == '\\') {
      readEscape(output);
    } else if (bytes[position] < 0) {
      copyMultibyteCharacters(output);
    } else {
      throw createError("an escape sequence for a control character");
    }
  }

  private void limitLength(TextBuffer output) throws JsonSyntaxException {
    if (output.equals(discarded)) {
      output.length = 0;
    } else if (output.length > TextRow.MAX_BYTES) {
      throw JsonSyntaxException.createRowLimitError();
    }
  }

  private void copyMultibyteCharacters(TextBuffer output) throws IOException {
    boolean _ = requestBytes(MAX_UTF8_SEQUENCE_BYTES + 1);
    int end = position;
    while (end < limit && bytes[end] < 0) {
      end++;
    }
    if (end == limit) {
      // The last character may continue in the next buffer.
      do {
        end--;
      } while (end > position && (bytes[end] & 0xC0) == 0x80);
    }
    if (end == position || !Utf8.isWellFormed(bytes, position, end - position)) {
      throw createEncodingError();
    }
    output.appendWords(bytes, position, end - position);
    position = end;
  }

  private void readEscape(TextBuffer output) throws IOException {
    hasEscape = true;
    int letterIndex = requestBytes(2) ? ESCAPE_LETTERS.indexOf(bytes[position + 1]) : -1;
    if (letterIndex >= 0) {
      output.appendByte(ESCAPED_CHARACTERS.charAt(letterIndex));
      position += 2;
      return;
    }
    int codePoint = peekUnicodeEscape();
    if (codePoint < 0) {
      position++;
      throw createError("a valid escape sequence");
    }
    position += UNICODE_ESCAPE_LENGTH;
    if (Character.isSurrogate((char) codePoint)) {
      char next = (char) peekUnicodeEscape();
      if (Character.isSurrogatePair((char) codePoint, next)) {
        position += UNICODE_ESCAPE_LENGTH;
        codePoint = Character.toCodePoint((char) codePoint, next);
      } else {
        hasUnpairedSurrogate = true;
      }
    }
    output.appendBytes(Character.toString(codePoint).getBytes(UTF_8));
  }

  /** Returns the UTF-16 code unit of the escape at the current position, or -1 without one. */
  private int peekUnicodeEscape() throws IOException {
    if (!requestBytes(UNICODE_ESCAPE_LENGTH)
        || bytes[position] != '\\'
        || bytes[position + 1] != 'u') {
      return -1;
    }
    int codeUnit = 0;
    for (int index = position + 2; index < position + UNICODE_ESCAPE_LENGTH; index++) {
      if (!HexFormat.isHexDigit(bytes[index] & 0xFF)) {
        return -1;
      }
      codeUnit = codeUnit << 4 | HexFormat.fromHexDigit(bytes[index]);
    }
    return codeUnit;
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

  private JsonSyntaxException createError(String expectedText) throws IOException {
    String actualText = "the end of the text";
    if (requestBytes(1)) {
      boolean _ = bytes[position] >= 0 || requestBytes(MAX_UTF8_SEQUENCE_BYTES);
      int length = Math.min(limit - position, MAX_UTF8_SEQUENCE_BYTES);
      int codePoint = new String(bytes, position, length, UTF_8).codePointAt(0);
      if (codePoint == 0 || codePoint == '\uFFFD') {
        return createEncodingError();
      }
      actualText =
          codePoint > ' ' && codePoint < Ascii.DEL
              ? "'%c'".formatted(codePoint)
              : "U+%04X".formatted(codePoint);
    }
    return new JsonSyntaxException(
        "found %s, expected %s".formatted(actualText, expectedText), /* exceedsLimit= */ false);
  }

  private static JsonSyntaxException createEncodingError() {
    return new JsonSyntaxException(
        "the text is not valid UTF-8, or has an unescaped NUL", /* exceedsLimit= */ false);
  }
}
