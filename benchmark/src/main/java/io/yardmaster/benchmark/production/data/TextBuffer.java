package io.yardmaster.benchmark.production.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing array of UTF-8 text. Unlike a {@code StringBuilder}, it needs no encoding pass. */
final class TextBuffer {
  private byte[] bytes;
  private int length;

  TextBuffer(int capacity) {
    bytes = new byte[capacity];
  }

  int length() {
    return length;
  }

  /** {@code character} must be ASCII. */
  TextBuffer append(char character) {
    reserveBytes(1);
    bytes[length++] = (byte) character;
    return this;
  }

  TextBuffer append(byte[] source) {
    return append(source, source.length);
  }

  TextBuffer append(byte[] source, int byteCount) {
    reserveBytes(byteCount);
    System.arraycopy(source, 0, bytes, length, byteCount);
    length += byteCount;
    return this;
  }

  /** The magnitude of {@code value} must be below 10^18. */
  void appendNumber(long value) {
    if (value < 0) {
      append('-');
    }
    long magnitude = Math.abs(value);
    int digitCount = 1;
    for (long bound = 10; bound <= magnitude; bound *= 10) {
      digitCount++;
    }
    appendDigits(magnitude, digitCount);
  }

  /** Appends the last {@code digitCount} digits of {@code value}, which must not be negative. */
  void appendDigits(long value, int digitCount) {
    reserveBytes(digitCount);
    long remainder = value;
    for (int position = length + digitCount - 1; position >= length; position--) {
      bytes[position] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    }
    length += digitCount;
  }

  /** Returns a view of the text, without copying it. */
  ByteBuffer toByteBuffer() {
    return ByteBuffer.wrap(bytes, 0, length);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, UTF_8);
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.addExact(length + byteCount, length / 8 + 64));
    }
  }
}
