package io.yardmaster.jobs.replicacheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.yardmaster.jobs.proto.ReplicaCheckState;
import io.yardmaster.jobs.proto.ReplicaCheckState.TabletKey;
import io.yardmaster.metadata.Jobs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryQueueTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long STEP_MILLIS = 600_000;

  private final ReplicaCheckState.Builder state = ReplicaCheckState.newBuilder();

  @Test
  void doublesTheDelayUntilAScanIsComplete() {
    List<TabletKey> tablets = createTablets(0, 1);
    recordAttempts(0, tablets, false);
    assertThat(getQueue(0).listDueTablets()).isEmpty();
    assertThat(getQueue(1).listDueTablets()).isEqualTo(tablets);

    recordAttempts(1, tablets, false);
    assertThat(getQueue(2).listDueTablets()).isEmpty();
    assertThat(getQueue(3).listDueTablets()).isEqualTo(tablets);

    recordAttempts(3, tablets, true);
    assertThat(state.getRetriesList()).isEmpty();
  }

  @Test
  void evictsTheOldestRetriesOnlyAfterTheyHaveWaited() {
    recordAttempts(0, createTablets(0, 10), false);
    recordAttempts(1, createTablets(10, RetryQueue.CAPACITY), false);
    int step = RetryQueue.STEPS_UNTIL_EVICTABLE;
    assertThat(getQueue(step - 1).getFreeCapacity()).isZero();
    assertThat(getQueue(step).getFreeCapacity()).isEqualTo(10);

    recordAttempts(step, createTablets(RetryQueue.CAPACITY, RetryQueue.CAPACITY + 4), false);

    assertThat(state.getEvictedRetryCount()).isEqualTo(4);
    assertThat(state.getRetriesCount()).isEqualTo(RetryQueue.CAPACITY);
    assertThat(state.getRetries(0).getTablet().getBucket()).isEqualTo(4);
    assertThat(state.build().getSerializedSize()).isLessThan(Jobs.MAX_JOB_BYTES / 2);
  }

  private RetryQueue getQueue(int step) {
    return new RetryQueue(
        state.build().getRetriesList(), STEP_MILLIS, START_MILLIS + step * STEP_MILLIS);
  }

  private void recordAttempts(int step, List<TabletKey> tablets, boolean isComplete) {
    getQueue(step).recordAttempts(Maps.toMap(tablets, _ -> isComplete), state);
  }

  private static List<TabletKey> createTablets(int startBucket, int endBucket) {
    return IntStream.range(startBucket, endBucket)
        .mapToObj(
            bucket -> TabletKey.newBuilder().setPartitionId(1L << 32).setBucket(bucket).build())
        .toList();
  }
}
