package io.yardmaster.resultcache.run;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.TypeKind;

/**
 * Maps the values of a sort key to 64-bit <i>prefixes</i>. A row with a lower prefix sorts first;
 * rows with equal prefixes may still differ.
 */
public final class KeyPrefixes {
  /** The last byte of a string's prefix is its length. */
  static final int STRING_PREFIX_BYTES = Long.BYTES - 1;

  private final Vector values;
  private final TypeKind kind;
  private final long nullPrefix;
  private final long directionMask;

  public KeyPrefixes(Batch rows, PlanNode.Sort.Key key) {
    values = rows.getColumn(key.getColumn());
    kind = values.getType().getKind();
    nullPrefix = key.getNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    directionMask = key.getDescending() ? -1 : 0;
  }

  public long getPrefix(int row) {
    return getPrefix(row, 0);
  }

  /** A string has more than {@code stringOffset} bytes unless that is 0, and those are skipped. */
  long getPrefix(int row, int stringOffset) {
    return values.isNull(row) ? nullPrefix : getAscendingPrefix(row, stringOffset) ^ directionMask;
  }

  /** Returns whether only one value has {@code prefix}. */
  public boolean isExact(long prefix) {
    return prefix != Long.MIN_VALUE
        && prefix != Long.MAX_VALUE
        && (kind != TypeKind.STRING || ((prefix ^ directionMask) & 0xFF) <= STRING_PREFIX_BYTES);
  }

  /** Returns whether all values with {@code prefix} are strings that continue after it. */
  boolean isOfLongerStrings(long prefix) {
    return kind == TypeKind.STRING
        && prefix != nullPrefix
        && ((prefix ^ directionMask) & 0xFF) == STRING_PREFIX_BYTES + 1;
  }

  private long getAscendingPrefix(int row, int stringOffset) {
    return switch (kind) {
      case STRING -> getStringPrefix(row, stringOffset);
      case FLOAT, DOUBLE -> {
        long bits = Double.doubleToLongBits(values.getDouble(row) + 0.0); // -0 becomes 0.
        yield bits < 0 ? bits ^ Long.MAX_VALUE : bits;
      }
      default -> {
        long lowWord = values.getLong(row);
        long highWord = values.getHighWord(row);
        if (highWord == lowWord >> 63) {
          yield lowWord;
        }
        yield highWord < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
    };
  }

  private long getStringPrefix(int row, int stringOffset) {
    byte[] bytes = values.getStringBytes();
    int offset = values.getStringOffset(row) + stringOffset;
    int length = values.getStringLength(row) - stringOffset;
    long prefix = Math.min(length, STRING_PREFIX_BYTES + 1);
    for (int index = 0; index < Math.min(length, STRING_PREFIX_BYTES); index++) {
      prefix |= (bytes[offset + index] & 0xFFL) << (Byte.SIZE * (STRING_PREFIX_BYTES - index));
    }
    return prefix ^ Long.MIN_VALUE;
  }
}
