package io.yardmaster.statement.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of failed logins with two token buckets: one for each pair of address and user,
 * against guessing, and a larger one for each address, against spraying. There is none for a user
 * alone, so that nobody can lock a user out from another address. Thread-safe.
 */
final class LoginThrottle {
  static final int USER_BURST = 10;
  static final int ADDRESS_BURST = 100;

  /** An empty bucket refills in this time. */
  static final Duration REFILL_TIME = Duration.ofSeconds(10);

  private static final int MAX_BUCKET_COUNT = 100_000;

  /** {@code user} is null in the bucket of a whole address. */
  private record BucketKey(String host, @Nullable String user) {
    long getNanosPerFailure() {
      return REFILL_TIME.toNanos() / (user == null ? ADDRESS_BURST : USER_BURST);
    }
  }

  private final Ticker ticker;
  private final Cache<BucketKey, Long> refillTimes;

  LoginThrottle(Ticker ticker) {
    this.ticker = ticker;
    refillTimes =
        Caffeine.newBuilder()
            .ticker(ticker)
            .maximumSize(MAX_BUCKET_COUNT)
            .expireAfterWrite(REFILL_TIME.multipliedBy(2))
            .build();
  }

  boolean isThrottled(Identity identity) {
    for (BucketKey key : getKeys(identity)) {
      Long refillTime = refillTimes.getIfPresent(key);
      if (refillTime != null
          && refillTime + key.getNanosPerFailure() - ticker.read() > REFILL_TIME.toNanos()) {
        return true;
      }
    }
    return false;
  }

  void recordFailure(Identity identity) {
    long now = ticker.read();
    for (BucketKey key : getKeys(identity)) {
      long cost = key.getNanosPerFailure();
      refillTimes.asMap().merge(key, now + cost, (previous, _) -> Math.max(previous, now) + cost);
    }
  }

  private static List<BucketKey> getKeys(Identity identity) {
    return List.of(
        new BucketKey(identity.host(), identity.user()), new BucketKey(identity.host(), null));
  }
}
