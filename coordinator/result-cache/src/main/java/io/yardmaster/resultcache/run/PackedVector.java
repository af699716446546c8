package io.yardmaster.resultcache.run;

import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, compressed copy of a vector of any type, with random access. Fixed-width values are
 * bit-packed, and all others are bit-packed indexes of a dictionary.
 */
public final class PackedVector {
  private static final int OVERHEAD_BYTES = 64;

  private final DataType type;
  private final PackedLongs slots;

  /** A factor of all values, which saves 20 bits of a time in whole seconds. */
  private final long unit;

  private final long maxValue;
  private final @Nullable PackedLongs nullFlags;
  private final @Nullable Vector dictionary;

  public PackedVector(Vector values) {
    type = values.getType();
    int size = values.size();
    long[] packedSlots = new long[size];
    if (!values.hasIntegerSlots() && !Types.isFloatingPoint(type)) {
      KeyTable distinctValues = new KeyTable(List.of(type));
      int[] ids = distinctValues.addKeys(Batch.of(size, values));
      Arrays.setAll(packedSlots, row -> ids[row]);
      dictionary = distinctValues.getKeys().compact().getColumn(0);
      slots = PackedLongs.pack(packedSlots, size);
      unit = 1;
      maxValue = Long.MAX_VALUE;
      nullFlags = null;
      return;
    }
    long[] flags = null;
    long maximum = Long.MIN_VALUE;
    boolean hasWholeSeconds = type.equals(Types.DATETIME);
    long previousValue = 0;
    for (int row = 0; row < size; row++) {
      if (values.isNull(row)) {
        flags = flags == null ? new long[size] : flags;
        flags[row] = 1;
      } else {
        previousValue = values.getLong(row);
        maximum = Math.max(maximum, previousValue);
        hasWholeSeconds = hasWholeSeconds && previousValue % Dates.MICROS_PER_SECOND == 0;
      }
      packedSlots[row] = previousValue; // A zero for NULL would widen its block.
    }
    if (hasWholeSeconds) {
      Arrays.setAll(packedSlots, row -> packedSlots[row] / Dates.MICROS_PER_SECOND);
    }
    dictionary = null;
    slots = PackedLongs.pack(packedSlots, size);
    unit = hasWholeSeconds ? Dates.MICROS_PER_SECOND : 1;
    maxValue = maximum;
    nullFlags = flags == null ? null : PackedLongs.pack(flags, size);
  }

  /** Reads what {@link #writeTo} wrote for {@code type}. */
  public PackedVector(ByteBuffer input, DataType type) {
    this.type = type;
    slots = PackedLongs.readFrom(input);
    unit = input.getLong();
    maxValue = input.getLong();
    nullFlags = input.get() == 0 ? null : PackedLongs.readFrom(input);
    dictionary = input.get() == 0 ? null : PlainColumn.readFrom(input, type).values();
  }

  public void writeTo(ByteArrayDataOutput output) {
    slots.writeTo(output);
    output.writeLong(unit);
    output.writeLong(maxValue);
    output.writeBoolean(nullFlags != null);
    if (nullFlags != null) {
      nullFlags.writeTo(output);
    }
    output.writeBoolean(dictionary != null);
    if (dictionary != null) {
      new PlainColumn(dictionary).writeValues(output);
    }
  }

  /** Requires an integer or a time that is not NULL. */
  public long getLong(int row) {
    return slots.get(row) * unit;
  }

  /** Requires integers or times. Returns {@link Long#MIN_VALUE} if all are NULL. */
  public long getMaxValue() {
    return maxValue;
  }

  /** Returns the values at the first {@code count} indexes of {@code rows}. */
  public Vector selectRows(int[] rows, int count) {
    if (dictionary != null) {
      int[] ids = new int[count];
      for (int index = 0; index < count; index++) {
        ids[index] = (int) slots.get(rows[index]);
      }
      return dictionary.select(ids, count);
    }
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = getLong(rows[index]);
    }
    Vector selected = Vector.wrap(type, values);
    if (nullFlags == null) {
      return selected;
    }
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      indexes[index] = nullFlags.get(rows[index]) == 0 ? index : -1;
    }
    return selected.selectOrNull(indexes, count);
  }

  public long getRetainedBytes() {
    return OVERHEAD_BYTES
        + slots.getRetainedBytes()
        + (nullFlags == null ? 0 : nullFlags.getRetainedBytes())
        + (dictionary == null ? 0 : dictionary.getRetainedBytes());
  }
}
