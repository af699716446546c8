package io.yardmaster.resultcache.run;

import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** An immutable column that keeps no other data reachable. */
sealed interface StoredColumn permits PackedColumn, PlainColumn {
  static StoredColumn copyOf(Vector values) {
    return values.hasIntegerSlots()
            && !(values.mayHaveNulls()
                && IntStream.range(0, values.size()).anyMatch(values::isNull))
        ? new PackedColumn(values.getType(), PackedLongs.pack(values.getSlots(), values.size()))
        : new PlainColumn(Batch.of(values.size(), values).compact().getColumn(0));
  }

  static StoredColumn readFrom(ByteBuffer input, DataType type) {
    boolean isPacked = input.get() != 0;
    return isPacked
        ? new PackedColumn(type, PackedLongs.readFrom(input))
        : PlainColumn.readFrom(input, type);
  }

  void writeTo(ByteArrayDataOutput output);

  int size();

  Vector readAllValues();

  Vector selectRows(int[] rows);

  /** Compares a value with a literal that is not NULL. NULL is lowest. */
  int compareValue(int row, Vector literals, int literalIndex);

  boolean isNull(int row);

  long getRetainedBytes();
}
