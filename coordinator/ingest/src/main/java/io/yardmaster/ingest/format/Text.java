package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.yardmaster.engine.vector.VectorBuilder;
import java.util.Arrays;

/**
 * A view of UTF-8 bytes, which takes a value from the body to its column without decoding it. It is
 * valid for as long as the owner of the bytes leaves them unchanged.
 */
public final class Text {
  private final byte[] bytes;
  private final int offset;
  private final int length;

  Text(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
  }

  /** {@code value} must have no unpaired surrogate. */
  public static Text of(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    return new Text(bytes, 0, bytes.length);
  }

  public int getLength() {
    return length;
  }

  public void appendTo(VectorBuilder column) {
    column.appendString(bytes, offset, length);
  }

  Text copy() {
    return new Text(Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
  }

  Text slice(int start, int end) {
    return new Text(bytes, offset + start, end - start);
  }

  /** Returns the first index of {@code pattern}, which is not empty, from {@code start}, or -1. */
  int indexOf(Text pattern, int start) {
    byte firstByte = pattern.bytes[pattern.offset];
    for (int index = start; index <= length - pattern.length; index++) {
      if (bytes[offset + index] == firstByte
          && (pattern.length == 1 || matchesAt(index, pattern))) {
        return index;
      }
    }
    return -1;
  }

  boolean startsWith(Text prefix) {
    return length >= prefix.length && matchesAt(0, prefix);
  }

  boolean contentEquals(Text other) {
    return length == other.length && matchesAt(0, other);
  }

  boolean isBlank() {
    return length == 0 || (bytes[offset] <= ' ' && toString().isBlank());
  }

  boolean isWellFormed() {
    return Utf8.isWellFormed(bytes, offset, length);
  }

  @Override
  public String toString() {
    return new String(bytes, offset, length, UTF_8);
  }

  private boolean matchesAt(int index, Text pattern) {
    int start = offset + index;
    return Arrays.equals(
        bytes,
        start,
        start + pattern.length,
        pattern.bytes,
        pattern.offset,
        pattern.offset + pattern.length);
  }
}
