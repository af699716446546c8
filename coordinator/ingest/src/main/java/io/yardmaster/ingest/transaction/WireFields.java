package io.yardmaster.ingest.transaction;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;

/**
 * Writes the tag and the varint that start a Protobuf field, for field numbers below 16. {@link
 * CodedOutputStream} cannot skip the content, which is filled in later.
 */
final class WireFields {
  private static final int WIRE_TYPE_BITS = 3;

  private WireFields() {}

  /** Returns the size of a tag and of the varint {@code value}. */
  static int computePrefixSize(int value) {
    return 1 + CodedOutputStream.computeUInt32SizeNoTag(value);
  }

  /**
   * Returns the size of a field with {@code length} bytes of content, which is omitted if empty.
   */
  static int computeFieldSize(int length) {
    return length == 0 ? 0 : computePrefixSize(length) + length;
  }

  /** Returns the offset after the field. */
  static int writeInteger(byte[] buffer, int offset, int fieldNumber, int value) {
    return writePrefix(buffer, offset, fieldNumber, WireFormat.WIRETYPE_VARINT, value);
  }

  /** Returns the offset of the field's content. Writes nothing if {@code length} is 0. */
  static int writeLength(byte[] buffer, int offset, int fieldNumber, int length) {
    return length == 0
        ? offset
        : writePrefix(buffer, offset, fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, length);
  }

  private static int writePrefix(
      byte[] buffer, int offset, int fieldNumber, int wireType, int value) {
    int position = offset;
    buffer[position++] = (byte) (fieldNumber << WIRE_TYPE_BITS | wireType);
    int remainder = value;
    for (; remainder >= 0x80; remainder >>>= 7) {
      buffer[position++] = (byte) (remainder | 0x80);
    }
    buffer[position++] = (byte) remainder;
    return position;
  }
}
