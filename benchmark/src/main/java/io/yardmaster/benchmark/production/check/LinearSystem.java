package io.yardmaster.benchmark.production.check;

import com.google.common.math.LongMath;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the vectors that add up to a target by Gaussian elimination modulo a prime. An answer with
 * many rows thus identifies hundreds of transactions, in whatever order they became visible.
 */
final class LinearSystem {
  private static final long PRIME = Integer.MAX_VALUE;

  private LinearSystem() {}

  /**
   * Returns the only subset that can add up to {@code target}, which the caller has to verify, or
   * nothing if the {@code vectors} are linearly dependent.
   */
  static Optional<BitSet> findOnlyCandidate(List<long[]> vectors, long[] target) {
    int unknownCount = vectors.size();
    if (unknownCount > target.length) {
      return Optional.empty();
    }
    long[][] equations = new long[target.length][unknownCount + 1];
    for (int row = 0; row < target.length; row++) {
      for (int column = 0; column <= unknownCount; column++) {
        equations[row][column] =
            LongMath.mod(column < unknownCount ? vectors.get(column)[row] : target[row], PRIME);
      }
    }
    for (int column = 0; column < unknownCount; column++) {
      if (!eliminateColumn(equations, column)) {
        return Optional.empty();
      }
    }
    BitSet subset = new BitSet();
    IntStream.range(0, unknownCount)
        .filter(row -> equations[row][unknownCount] == 1)
        .forEach(subset::set);
    return Optional.of(subset);
  }

  /** Leaves {@code column} with 1 on the diagonal and 0 elsewhere, unless it has no pivot. */
  private static boolean eliminateColumn(long[][] equations, int column) {
    int pivotRow = column;
    while (equations[pivotRow][column] == 0) {
      if (++pivotRow == equations.length) {
        return false;
      }
    }
    Collections.swap(Arrays.asList(equations), column, pivotRow);
    long[] pivot = equations[column];
    long inverse =
        BigInteger.valueOf(pivot[column]).modInverse(BigInteger.valueOf(PRIME)).longValue();
    Arrays.setAll(pivot, index -> pivot[index] * inverse % PRIME);
    for (int row = 0; row < equations.length; row++) {
      long[] equation = equations[row];
      long factor = PRIME - equation[column];
      if (row != column && factor != PRIME) {
        for (int index = column; index < pivot.length; index++) {
          equation[index] = (equation[index] + factor * pivot[index]) % PRIME;
        }
      }
    }
    return true;
  }
}
