package io.yardmaster.resultcache.run;

import io.yardmaster.engine.vector.Vector;
import java.util.BitSet;

/** Selects the rows whose key at {@code keyIndex} compares so with any of {@code literals}. */
public record KeyComparison(int keyIndex, Kind kind, Vector literals) implements KeyCondition {
  /** The key is the left operand. */
  public enum Kind {
    EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL
  }

  @Override
  public BitSet findRanks(KeyColumn key) {
    return key.findRanks(this);
  }
}
