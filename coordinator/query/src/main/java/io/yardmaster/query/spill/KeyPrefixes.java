package io.yardmaster.query.spill;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.TypeKind;

/**
 * Maps the values of a sort key to 64-bit <i>prefixes</i>. A row with a lower prefix sorts first;
 * rows with equal prefixes may still differ.
 */
final class KeyPrefixes {
  /** The last byte of a string's prefix is its length. */
  private static final int STRING_PREFIX_BYTES = Long.BYTES - 1;

  private final Vector values;
  private final TypeKind kind;
  private final long nullPrefix;
  private final long directionMask;

  KeyPrefixes(Batch rows, PlanNode.Sort.Key key) {
    values = rows.getColumn(key.getColumn());
    kind = values.getType().getKind();
    nullPrefix = key.getNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    directionMask = key.getDescending() ? -1 : 0;
  }

  long getPrefix(int row) {
    return values.isNull(row) ? nullPrefix : getAscendingPrefix(row) ^ directionMask;
  }

  /** Returns whether only one value has {@code prefix}. */
  boolean isExact(long prefix) {
    return prefix != Long.MIN_VALUE
        && prefix != Long.MAX_VALUE
        && (kind != TypeKind.STRING || ((prefix ^ directionMask) & 0xFF) <= STRING_PREFIX_BYTES);
  }

  private long getAscendingPrefix(int row) {
    return switch (kind) {
      case STRING -> getStringPrefix(row);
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

  private long getStringPrefix(int row) {
    byte[] bytes = values.getStringBytes();
    int offset = values.getStringOffset(row);
    int length = values.getStringLength(row);
    long prefix = Math.min(length, STRING_PREFIX_BYTES + 1);
    for (int index = 0; index < Math.min(length, STRING_PREFIX_BYTES); index++) {
      prefix |= (bytes[offset + index] & 0xFFL) << (Byte.SIZE * (STRING_PREFIX_BYTES - index));
    }
    return prefix ^ Long.MIN_VALUE;
  }
}
