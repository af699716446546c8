package io.yardmaster.engine.type;

/** A cursor for parsing numbers and dates. A method that does not match consumes nothing. */
public final class TextScanner {
  private final String text;
  private int position;

  public TextScanner(String text) {
    this.text = text;
  }

  public boolean isAtEnd() {
    return position == text.length();
  }

  /** Consumes the next character if it is one of {@code characters}. */
  public boolean skipOneOf(String characters) {
    if (isAtEnd() || characters.indexOf(text.charAt(position)) < 0) {
      return false;
    }
    position++;
    return true;
  }

  /** Consumes {@code word} if it comes next, in any letter case. */
  public boolean skipWord(String word) {
    if (!text.regionMatches(/* ignoreCase= */ true, position, word, 0, word.length())) {
      return false;
    }
    position += word.length();
    return true;
  }

  public void skipWhitespace() {
    while (!isAtEnd() && TextCodec.isAsciiWhitespace(text.charAt(position))) {
      position++;
    }
  }

  /** Consumes all the ASCII digits that come next, and returns their count. */
  public int skipDigits() {
    int digitCount = countDigits(Integer.MAX_VALUE);
    position += digitCount;
    return digitCount;
  }

  /** Returns how many ASCII digits come next, up to {@code maxDigitCount}. */
  public int countDigits(int maxDigitCount) {
    int end = position;
    while (end - position < maxDigitCount
        && end < text.length()
        && text.charAt(end) >= '0'
        && text.charAt(end) <= '9') {
      end++;
    }
    return end - position;
  }

  /** Consumes up to {@code maxDigitCount} (at most 9) digits. Returns -1 if there is none. */
  public int readInteger(int maxDigitCount) {
    int end = position + countDigits(maxDigitCount);
    int value = end == position ? -1 : 0;
    while (position < end) {
      value = value * 10 + text.charAt(position++) - '0';
    }
    return value;
  }

  /** Consumes the digits of a fraction of a second. Returns -1 if there is none. */
  public int readMicroseconds() {
    int digitCount = countDigits(6);
    int digits = readInteger(digitCount);
    skipDigits();
    return digitCount == 0 ? -1 : digits * (int) Decimals.getPowerOfTen(6 - digitCount);
  }
}
