package io.yardmaster.ingest.transaction;

import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeletePredicate;
import java.util.Collections;
import java.util.List;

/** The delete predicate of each bucket of a partition. One without conditions is not sent. */
public record TabletPredicates(List<DeletePredicate> predicates) {
  /** A node keeps a parsed copy, and each checkpoint makes up to four serialized ones at once. */
  private static final long COPY_COUNT = 5;

  private static final long BYTES_PER_CONDITION = 384;
  private static final long BYTES_PER_VALUE = 96;

  public static TabletPredicates ofAllBuckets(Partition partition, DeletePredicate predicate) {
    return new TabletPredicates(
        Collections.nCopies(partition.layout().getBucketCount(), predicate));
  }

  public boolean hasPredicate(int bucket) {
    return predicates.get(bucket).getConditionsCount() > 0;
  }

  public boolean isEmpty() {
    return predicates.stream().allMatch(predicate -> predicate.getConditionsCount() == 0);
  }

  /** Returns the heap that each bucket's predicate takes on the node of each of its replicas. */
  public List<Long> estimateHeapBytes() {
    return predicates.stream().map(TabletPredicates::estimatePredicateBytes).toList();
  }

  private static long estimatePredicateBytes(DeletePredicate predicate) {
    long byteCount = COPY_COUNT * predicate.getSerializedSize();
    for (DeleteCondition condition : predicate.getConditionsList()) {
      byteCount += BYTES_PER_CONDITION + BYTES_PER_VALUE * condition.getValuesCount();
    }
    return byteCount;
  }
}
