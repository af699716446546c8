package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A linear summary of a result: the digest of a table state is the sum of the digests of its loads.
 * That reduces "which concurrent loads did this query see?" to a subset sum, and lets a history
 * keep 16 bytes for a result of any size.
 *
 * @param hash the sum modulo 2^64 of every measure times a pseudo-random factor of its group
 * @param rowCount the number of table rows behind the result
 */
public record Digest(long hash, long rowCount) {
  public static final Digest EMPTY = new Digest(0, 0);

  /** Returns the digest of one row of a result. */
  public static Digest ofGroup(
      int key, long rowCount, long parcelCount, long weightGrams, long auditCode) {
    return new Digest(
        getFactor(key, 0) * rowCount
            + getFactor(key, 1) * parcelCount
            + getFactor(key, 2) * weightGrams
            + getFactor(key, 3) * auditCode,
        rowCount);
  }

  /** Returns what adding ({@code sign} 1) or removing (-1) {@code row} contributes to a result. */
  static Digest ofRow(Dimension grouping, Row row, int sign) {
    return ofGroup(
        grouping.getValue(row),
        sign,
        sign * row.parcelCount(),
        sign * row.weightGrams(),
        sign * row.auditCode());
  }

  public Digest plus(Digest other) {
    return new Digest(hash + other.hash, rowCount + other.rowCount);
  }

  Digest minus(Digest other) {
    return new Digest(hash - other.hash, rowCount - other.rowCount);
  }

  /** The factor is odd, so an error in a single measure always changes the hash. */
  private static long getFactor(int key, int measureIndex) {
    return HashCommon.murmurHash3(4L * key + measureIndex + 1) | 1;
  }
}
