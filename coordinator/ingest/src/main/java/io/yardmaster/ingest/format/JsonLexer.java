package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import java.io.IOException;
import java.util.HexFormat;

/** Reads the strings and numbers of JSON, which may span several fills of the buffer. */
abstract class JsonLexer extends InputBuffer {
  private static final int MAX_NUMBER_DIGITS = 1000;
  private static final int MAX_UTF8_SEQUENCE_BYTES = 4;
  private static final int UNICODE_ESCAPE_LENGTH = "\\uXXXX".length();
  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
  private static final long QUOTES = Words.repeatByte('"');
  private static final long SPACES = Words.repeatByte(' ');
  private static final long BACKSLASHES = Words.repeatByte('\\');

  /** An output that is emptied instead of exceeding the row limit. */
  final TextBuffer discarded = new TextBuffer();

  /** Where the current value starts in its output, which may have earlier values in two forms. */
  int valueOffset;

  /** Whether the last string had an escape sequence. */
  boolean hasEscape;

  /** Whether the last value had an escape sequence that is no character. It was read as ?. */
  boolean hasUnpairedSurrogate;

  final void readNumber(TextBuffer output) throws IOException {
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
  final void readString(TextBuffer output) throws IOException {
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

  final void limitLength(TextBuffer output) throws JsonSyntaxException {
    if (output.equals(discarded)) {
      output.length = 0;
    } else if (output.length - valueOffset > TextRow.MAX_BYTES) {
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

  final JsonSyntaxException createError(String expectedText) throws IOException {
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
