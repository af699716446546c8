package io.yardmaster.ingest.precommit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.yardmaster.admission.Budget;
import io.yardmaster.ingest.transaction.TransactionContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The streams that this coordinator has logged, until their second phases take them. An entry is
 * only a copy, and may be missing. Thread-safe.
 */
final class RowStreamCache {

  /** A checkpoint that takes longer gains little from a fast second phase. */
  private static final Duration RETENTION = Duration.ofSeconds(30);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final TransactionContext context;
  private final Budget budget;
  private final Map<Long, ByteString> streamsById = new HashMap<>();
  private long byteCount;

  RowStreamCache(TransactionContext context, Budget budget) {
    this.context = context;
    this.budget = budget;
  }

  /**
   * Adds the bytes at {@code byteOffset}, or drops the stream and returns false. The cache takes at
   * most a quarter of the budget, and nothing while loads need half of it.
   */
  synchronized boolean tryAppendPart(long streamId, long byteOffset, ByteString part) {
    ByteString stream = streamsById.getOrDefault(streamId, ByteString.EMPTY);
    if (stream.size() != byteOffset
        || byteCount + part.size() > budget.getLimit() / 4
        || budget.getFreeAmount() - part.size() < budget.getUsedAmount()
        || !budget.tryReserve(part.size())) {
      takeStream(streamId);
      return false;
    }
    byteCount += part.size();
    streamsById.put(streamId, stream.concat(part));
    return true;
  }

  /** Returns the stream, or the empty string. */
  synchronized ByteString getStream(long streamId) {
    return streamsById.getOrDefault(streamId, ByteString.EMPTY);
  }

  /** Removes the stream, and returns it or the empty string. */
  @CanIgnoreReturnValue
  synchronized ByteString takeStream(long streamId) {
    ByteString stream = Objects.requireNonNullElse(streamsById.remove(streamId), ByteString.EMPTY);
    byteCount -= stream.size();
    budget.release(stream.size());
    return stream;
  }

  /** Drops the stream once {@code txnId} is decided, or after {@link #RETENTION}. */
  void scheduleExpiry(long streamId, long txnId) {
    scheduleCheck(streamId, txnId, context.loop().nanoTime() + RETENTION.toNanos());
  }

  private void scheduleCheck(long streamId, long txnId, long expiryNanos) {
    context.loop().schedule(CHECK_INTERVAL, () -> checkExpiry(streamId, txnId, expiryNanos));
  }

  private void checkExpiry(long streamId, long txnId, long expiryNanos) {
    if (context.getImage().unfinishedTransactions().containsKey(txnId)
        && context.getRemainingTime(expiryNanos).isPositive()) {
      scheduleCheck(streamId, txnId, expiryNanos);
    } else {
      takeStream(streamId);
    }
  }
}
