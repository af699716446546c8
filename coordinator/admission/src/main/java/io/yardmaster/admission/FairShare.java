package io.yardmaster.admission;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides a budget between owners of one kind, such as users. Thread-safe.
 *
 * <p>An owner gets more only while it holds at most a multiple of what would stay free: the dynamic
 * threshold of shared-memory switches. One owner alone can use most of the budget; under contention
 * the largest are rejected first.
 */
public final class FairShare<K> {
  /** What one owner holds in all its reservations. */
  public static final class Owner {
    final String name;
    final int multipleOfFreeAmount;
    final AtomicLong heldAmount = new AtomicLong();

    private Owner(String name, int multipleOfFreeAmount) {
      this.name = name;
      this.multipleOfFreeAmount = multipleOfFreeAmount;
    }
  }

  /** An owner lives as long as a reservation refers to it. */
  private final LoadingCache<K, Owner> owners;

  /** {@code keyName} names an owner's key in rejections. */
  public FairShare(String keyName, int multipleOfFreeAmount) {
    owners =
        CacheBuilder.newBuilder()
            .weakValues()
            .build(CacheLoader.from(key -> new Owner(keyName + "=" + key, multipleOfFreeAmount)));
  }

  public Owner getOwner(K key) {
    return owners.getUnchecked(key);
  }
}
