package io.yardmaster.metadata;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.protocol.Literal;
import java.math.BigInteger;

/** The order of partition keys. */
public final class PartitionKeys {
  private PartitionKeys() {}

  /** Compares column by column. A key sorts before the keys that it is a prefix of. */
  public static int compare(PartitionKey left, PartitionKey right) {
    int commonCount = Math.min(left.getValuesCount(), right.getValuesCount());
    for (int index = 0; index < commonCount; index++) {
      int order = compareValues(left.getValues(index), right.getValues(index));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(left.getValuesCount(), right.getValuesCount());
  }

  /** Returns whether {@code key} is below the upper bound of a range partition. */
  public static boolean isBelowUpperBound(PartitionKey key, PartitionDefinition partition) {
    return !partition.hasUpperBound() || compare(key, partition.getUpperBound()) < 0;
  }

  private static int compareValues(Literal left, Literal right) {
    if (left.getValueCase() != right.getValueCase()) {
      // NULL has field number 0.
      return Integer.compare(left.getValueCase().getNumber(), right.getValueCase().getNumber());
    }
    return switch (left.getValueCase()) {
      case VALUE_NOT_SET -> 0;
      case INTEGER_VALUE -> Long.compare(left.getIntegerValue(), right.getIntegerValue());
      case DOUBLE_VALUE -> Double.compare(left.getDoubleValue(), right.getDoubleValue());
      case DECIMAL_VALUE ->
          new BigInteger(left.getDecimalValue().toByteArray())
              .compareTo(new BigInteger(right.getDecimalValue().toByteArray()));
      case STRING_VALUE ->
          ByteString.unsignedLexicographicalComparator()
              .compare(left.getStringValueBytes(), right.getStringValueBytes());
    };
  }
}
