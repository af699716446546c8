package io.yardmaster.resultcache.keyed;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.TypeKind;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of keys, given by their hashes. Keys with equal hashes are always selected together, which
 * is harmless: a {@link KeyedPlan} has correct rows for any set of whole keys.
 *
 * @param low the lowest hash that may be in the set
 * @param high the highest one
 * @param hashes ascending and distinct, or null for all from {@code low} to {@code high}
 */
record KeySet(long low, long high, @Nullable LongArrayList hashes) {
  /** Hashes are not negative, and their ranges have ends that do not overflow. */
  static final int HASH_BITS = 62;

  /** Returns the keys whose hashes start with {@code prefix}, which has {@code bitCount} bits. */
  static KeySet ofPrefix(long prefix, int bitCount) {
    int shift = HASH_BITS - bitCount;
    return new KeySet(prefix << shift, ((prefix + 1) << shift) - 1, null);
  }

  /** Returns the keys in the vectors of {@code keys}. */
  static KeySet ofKeys(List<Vector> keys) {
    LongOpenHashSet distinctHashes = new LongOpenHashSet();
    keys.forEach(vector -> distinctHashes.addAll(LongArrayList.wrap(computeHashes(vector))));
    long[] hashes = distinctHashes.toLongArray();
    Arrays.sort(hashes);
    return ofSortedHashes(LongArrayList.wrap(hashes));
  }

  /** Equal integers have equal hashes whatever their type, so a join may widen its keys. */
  static long[] computeHashes(Vector keys) {
    long[] hashes = new long[keys.size()];
    boolean isString = keys.getType().getKind() == TypeKind.STRING;
    for (int row = 0; row < hashes.length; row++) {
      long word =
          isString
              ? Hashing.farmHashFingerprint64()
                  .hashBytes(
                      keys.getStringBytes(), keys.getStringOffset(row), keys.getStringLength(row))
                  .asLong()
              : keys.getLong(row);
      hashes[row] = HashCommon.murmurHash3(word) >>> (Long.SIZE - HASH_BITS);
    }
    return hashes;
  }

  /**
   * Returns the bits of a prefix that divides {@code size} into parts of at most {@code partSize}.
   */
  static int computePrefixBits(long size, int partSize) {
    return LongMath.log2(Math.max(1, Math.ceilDiv(size, partSize)), RoundingMode.CEILING);
  }

  /** Requires {@link #hashes}. */
  int countKeys() {
    return requireNonNull(hashes).size();
  }

  /** Requires {@link #hashes}. Returns disjoint sets whose union is this one. */
  List<KeySet> splitKeys(int maxKeyCount) {
    LongArrayList all = requireNonNull(hashes);
    List<KeySet> parts = new ArrayList<>();
    for (int start = 0; start < all.size(); start += maxKeyCount) {
      long[] part = new long[Math.min(maxKeyCount, all.size() - start)];
      all.getElements(start, part, 0, part.length);
      parts.add(ofSortedHashes(LongArrayList.wrap(part)));
    }
    return parts;
  }

  private static KeySet ofSortedHashes(LongArrayList hashes) {
    return hashes.isEmpty()
        ? new KeySet(0, 0, hashes)
        : new KeySet(hashes.getLong(0), hashes.getLong(hashes.size() - 1), hashes);
  }
}
