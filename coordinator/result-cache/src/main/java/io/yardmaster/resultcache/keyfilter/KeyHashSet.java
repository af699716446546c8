package io.yardmaster.resultcache.keyfilter;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BucketHash;
import java.util.function.LongPredicate;

/**
 * A superset of some keys, which grows by adding Bloom filters. Any thread may read it while one
 * adds keys.
 */
final class KeyHashSet {
  private static final double FALSE_POSITIVE_RATE = 0.005;

  /** An upper bound for {@link #FALSE_POSITIVE_RATE}. */
  private static final double BYTES_PER_KEY = 1.4;

  private static final long MIN_CAPACITY = 1024;

  private final long initialCapacity;
  private final LongPredicate memory;
  private volatile ImmutableList<BloomFilter<Integer>> filters = ImmutableList.of();
  private long capacity;
  private long keyCount;

  /** {@code memory} tries to reserve the total bytes that it gets. */
  KeyHashSet(long expectedKeyCount, LongPredicate memory) {
    this.initialCapacity = Math.max(MIN_CAPACITY, expectedKeyCount);
    this.memory = memory;
  }

  /** Equal keys have equal hashes for the same reason as they have equal buckets (W7). */
  static int[] hashKeys(Batch keys) {
    return BucketHash.getBuckets(keys, Integer.MAX_VALUE);
  }

  /** Returns false if the memory is refused, after which the set lacks keys. */
  boolean tryAddKeys(Batch keys) {
    int previousHash = -1; // Scans return the rows of a key together.
    for (int hash : hashKeys(keys)) {
      if (hash != previousHash && !mightContain(hash)) {
        if (keyCount == capacity && !tryGrow()) {
          return false;
        }
        filters.getLast().put(hash);
        keyCount++;
      }
      previousHash = hash;
    }
    return true;
  }

  /** Allocates the next filter, and returns false if its memory is refused. */
  boolean tryGrow() {
    long addedCapacity = capacity == 0 ? initialCapacity : 2 * capacity;
    if (!memory.test((long) ((capacity + addedCapacity) * BYTES_PER_KEY))) {
      return false;
    }
    capacity += addedCapacity;
    filters =
        ImmutableList.<BloomFilter<Integer>>builder()
            .addAll(filters)
            .add(BloomFilter.create(Funnels.integerFunnel(), addedCapacity, FALSE_POSITIVE_RATE))
            .build();
    return true;
  }

  boolean mightContain(Integer hash) {
    for (BloomFilter<Integer> filter : filters) {
      if (filter.mightContain(hash)) {
        return true;
      }
    }
    return false;
  }
}
