package io.yardmaster.statement.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of failed logins with two token buckets: one for each pair of address and user,
 * against guessing, and a larger one for each address, against spraying. There is none for a user
 * alone, so that nobody can lock a user out from another address.
 *
 * <p>Many clients share the address of a proxy. So the address's bucket counts only failures that
 * guess at an account, and does not apply to a user who has logged in from there. Thread-safe.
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

  /** Apart from {@link #refillTimes}, from which a flood of invented names must evict nothing. */
  private final Cache<BucketKey, Long> unknownUserRefillTimes;

  private final Cache<BucketKey, Boolean> successfulLogins =
      Caffeine.newBuilder().maximumSize(MAX_BUCKET_COUNT).build();

  LoginThrottle(Ticker ticker) {
    this.ticker = ticker;
    refillTimes = createBuckets(ticker);
    unknownUserRefillTimes = createBuckets(ticker);
  }

  boolean isThrottled(Identity identity) {
    BucketKey userKey = new BucketKey(identity.host(), identity.user());
    return isEmpty(refillTimes, userKey)
        || isEmpty(unknownUserRefillTimes, userKey)
        || (isEmpty(refillTimes, new BucketKey(identity.host(), null))
            && successfulLogins.getIfPresent(userKey) == null);
  }

  void recordSuccess(Identity identity) {
    var _ = successfulLogins.get(new BucketKey(identity.host(), identity.user()), _ -> true);
  }

  /** {@code hasAccount} is false if no password would have let the user in from its address. */
  void recordFailure(Identity identity, boolean hasAccount) {
    BucketKey userKey = new BucketKey(identity.host(), identity.user());
    takeToken(hasAccount ? refillTimes : unknownUserRefillTimes, userKey);
    if (hasAccount) {
      takeToken(refillTimes, new BucketKey(identity.host(), null));
    }
  }

  private boolean isEmpty(Cache<BucketKey, Long> buckets, BucketKey key) {
    Long refillTime = buckets.getIfPresent(key);
    return refillTime != null
        && refillTime + key.getNanosPerFailure() - ticker.read() > REFILL_TIME.toNanos();
  }

  private void takeToken(Cache<BucketKey, Long> buckets, BucketKey key) {
    long now = ticker.read();
    long cost = key.getNanosPerFailure();
    buckets.asMap().merge(key, now + cost, (previous, _) -> Math.max(previous, now) + cost);
  }

  private static Cache<BucketKey, Long> createBuckets(Ticker ticker) {
    return Caffeine.newBuilder()
        .ticker(ticker)
        .maximumSize(MAX_BUCKET_COUNT)
        .expireAfterWrite(REFILL_TIME.multipliedBy(2))
        .build();
  }
}
