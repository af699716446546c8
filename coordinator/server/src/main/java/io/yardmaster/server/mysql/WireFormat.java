package io.yardmaster.server.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.yardmaster.statement.session.CharacterSet;
import java.util.Objects;

/**
 * The protocol's length-encoded and null-terminated fields. Like {@link ByteBuf}, the readers throw
 * {@link IndexOutOfBoundsException} on a truncated field.
 */
final class WireFormat {
  static final int NULL_MARKER = 0xFB;
  private static final int TWO_BYTE_MARKER = 0xFC;
  private static final int THREE_BYTE_MARKER = 0xFD;
  private static final int EIGHT_BYTE_MARKER = 0xFE;

  private WireFormat() {}

  static void writeLength(ByteBuf output, long value) {
    if (value < NULL_MARKER) {
      output.writeByte((int) value);
    } else if (value < 1 << 16) {
      output.writeByte(TWO_BYTE_MARKER).writeShortLE((int) value);
    } else if (value < 1 << 24) {
      output.writeByte(THREE_BYTE_MARKER).writeMediumLE((int) value);
    } else {
      output.writeByte(EIGHT_BYTE_MARKER).writeLongLE(value);
    }
  }

  static long readLength(ByteBuf input) {
    int first = input.readUnsignedByte();
    return switch (first) {
      case TWO_BYTE_MARKER -> input.readUnsignedShortLE();
      case THREE_BYTE_MARKER -> input.readUnsignedMediumLE();
      case EIGHT_BYTE_MARKER -> input.readLongLE();
      default -> first;
    };
  }

  static void writeLengthEncoded(ByteBuf output, byte[] bytes) {
    writeLength(output, bytes.length);
    output.writeBytes(bytes);
  }

  /** Writes the length and the decimal digits of {@code value} to a heap buffer. */
  static void writeIntegerText(ByteBuf output, long value) {
    int length = value < 0 ? 2 : 1;
    for (long rest = value / 10; rest != 0; rest /= 10) {
      length++;
    }
    int start = output.writeByte(length).ensureWritable(length).writerIndex();
    byte[] bytes = output.writerIndex(start + length).array();
    int offset = output.arrayOffset() + start;
    long rest = value;
    for (int index = offset + length - 1; index >= offset; index--, rest /= 10) {
      bytes[index] = (byte) ('0' + Math.abs(rest % 10));
    }
    if (value < 0) {
      bytes[offset] = '-';
    }
  }

  static ByteBuf readLengthEncoded(ByteBuf input) {
    long length = readLength(input);
    Objects.checkFromIndexSize(0, length, input.readableBytes());
    return input.readSlice((int) length);
  }

  static void writeNullTerminated(ByteBuf output, String text) {
    output.writeCharSequence(text, UTF_8);
    output.writeByte(0);
  }

  /**
   * Some clients omit the terminator of a packet's last field, so the packet's end counts as one.
   */
  static ByteBuf readNullTerminated(ByteBuf input) {
    int length = input.bytesBefore((byte) 0);
    if (length < 0) {
      return input.readSlice(input.readableBytes());
    }
    return input.readSlice(length + 1).slice(0, length);
  }

  static String decodeText(ByteBuf field, CharacterSet characterSet) {
    return characterSet.decodeText(field.nioBuffer());
  }
}
