package io.yardmaster.engine.operator;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Decimals;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.util.Arrays;

/**
 * Sums integers or decimals in 128 bits and checks the range at the end, so that whether a sum
 * overflows does not depend on the order of the rows.
 */
final class ExactSumAccumulator implements Accumulator {
  private final DataType resultType;
  private long[] lowWords = {};
  private long[] highWords = {};
  private boolean[] hasValue = {};

  ExactSumAccumulator(DataType resultType) {
    this.resultType = resultType;
  }

  @Override
  public DataType getResultType() {
    return resultType;
  }

  @Override
  public void growTo(int groupCapacity) {
    lowWords = Arrays.copyOf(lowWords, groupCapacity);
    highWords = Arrays.copyOf(highWords, groupCapacity);
    hasValue = Arrays.copyOf(hasValue, groupCapacity);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    Vector values = arguments.getColumn(0);
    long overflowBits = 0;
    for (int row = 0; row < groups.length; row++) {
      // The slot of a NULL is zero, so the loop needs no branch on the data.
      int group = groups[row];
      long lowWord = values.getLong(row);
      long highWord = values.getHighWord(row);
      long oldLowWord = lowWords[group];
      long oldHighWord = highWords[group];
      long newLowWord = oldLowWord + lowWord;
      long carry = ((oldLowWord & lowWord) | ((oldLowWord | lowWord) & ~newLowWord)) >>> 63;
      long newHighWord = oldHighWord + highWord + carry;
      overflowBits |= (oldHighWord ^ newHighWord) & (highWord ^ newHighWord);
      lowWords[group] = newLowWord;
      highWords[group] = newHighWord;
      hasValue[group] |= !values.isNull(row);
    }
    if (overflowBits < 0) {
      throw createOverflowException();
    }
  }

  @Override
  public Vector finish(int groupCount) {
    VectorBuilder sums = new VectorBuilder(resultType, groupCount);
    for (int group = 0; group < groupCount; group++) {
      if (!hasValue[group]) {
        sums.appendNull();
      } else if (isInRange(highWords[group], lowWords[group])) {
        sums.appendDecimal(highWords[group], lowWords[group]);
      } else {
        throw createOverflowException();
      }
    }
    return sums.build();
  }

  @Override
  public long getRetainedBytes() {
    return (2L * Long.BYTES + 1) * hasValue.length;
  }

  private boolean isInRange(long highWord, long lowWord) {
    return highWord == lowWord >> 63
        || Decimals.toBigDecimal(highWord, lowWord, 0).precision() <= resultType.getPrecision();
  }

  private EngineException createOverflowException() {
    return EngineException.evaluationError(
        Types.format(resultType) + " value is out of range in SUM");
  }
}
