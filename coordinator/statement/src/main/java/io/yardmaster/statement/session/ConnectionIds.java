package io.yardmaster.statement.session;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;

/**
 * Allocates connection ids that identify a session in the whole cluster, because KILL can arrive at
 * any coordinator. The high bits are the coordinator's rank among all. Ranks shift when
 * coordinators join or leave, so the low bits count from a random start. Thread-safe.
 */
final class ConnectionIds {
  private static final int COUNTER_BITS = 24;
  private static final int RANK_COUNT = 1 << (Integer.SIZE - 1 - COUNTER_BITS);

  private final AtomicInteger counter;

  ConnectionIds(int firstCounter) {
    counter = new AtomicInteger(firstCounter);
  }

  /** Returns a positive id. */
  int allocateId(int rank, IntPredicate isInUse) {
    while (true) {
      int id =
          ((rank % RANK_COUNT) << COUNTER_BITS)
              | Math.floorMod(counter.getAndIncrement(), 1 << COUNTER_BITS);
      if (id != 0 && !isInUse.test(id)) {
        return id;
      }
    }
  }
}
