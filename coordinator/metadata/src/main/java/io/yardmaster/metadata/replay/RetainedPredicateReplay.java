package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.WriteSummary.sumHeapBytes;

import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.RetainedPredicates;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps an upper bound of the heap that each replica needs for its delete predicates. */
record RetainedPredicateReplay(MetadataDelta delta) {
  /** Further entries of a partition are merged, and are then released together. */
  private static final int MAX_ENTRY_COUNT = 4;

  /** Counts the predicates of a write that its partition has just committed. */
  void addPredicates(PartitionWrite write) {
    Partition partition = delta.getPartition(write.getPartitionId());
    if (write.getPredicateHeapBytesCount() != partition.layout().getBucketCount()
        || !delta.toImage().supports(Feature.RETAINED_PREDICATES)) {
      return;
    }
    RetainedPredicates.Builder added =
        RetainedPredicates.newBuilder()
            .setLastCommitTimeMillis(delta.timeMillis)
            .addAllHeapBytes(write.getPredicateHeapBytesList());
    for (int bucket = 0; bucket < added.getHeapBytesCount(); bucket++) {
      added.addTabletVersions(
          added.getHeapBytes(bucket) == 0 ? 0 : partition.getCommittedTabletVersion(bucket));
    }
    List<RetainedPredicates> entries = new ArrayList<>(partition.writes().retainedPredicates());
    entries.add(added.build());
    if (entries.size() > MAX_ENTRY_COUNT) {
      int index =
          IntStream.range(0, MAX_ENTRY_COUNT)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      first -> sumHeapBytes(entries.subList(first, first + 2))))
              .orElseThrow();
      entries.set(index, mergeEntries(entries.get(index), entries.remove(index + 1)));
    }
    putEntries(partition, entries);
  }

  void releasePredicates(Command.ReleasePredicates command) {
    delta.toImage().requireFeature(Feature.RETAINED_PREDICATES, "Releasing delete predicates");
    for (Command.ReleasePredicates.FoldedVersions folded : command.getPartitionsList()) {
      Partition partition = delta.partitions.get(folded.getPartitionId());
      if (partition != null
          && folded.getTabletVersionsCount() == partition.layout().getBucketCount()) {
        putEntries(
            partition,
            partition.writes().retainedPredicates().stream()
                .map(entry -> removeFolded(entry, folded.getTabletVersionsList()))
                .filter(entry -> sumHeapBytes(List.of(entry)) > 0)
                .toList());
      }
    }
  }

  private void putEntries(Partition partition, List<RetainedPredicates> entries) {
    delta.putPartition(partition.withWrites(partition.writes().withRetainedPredicates(entries)));
  }

  private static RetainedPredicates removeFolded(RetainedPredicates entry, List<Long> versions) {
    RetainedPredicates.Builder remaining = entry.toBuilder();
    for (int bucket = 0; bucket < versions.size(); bucket++) {
      if (entry.getTabletVersions(bucket) <= versions.get(bucket)) {
        remaining.setHeapBytes(bucket, 0).setTabletVersions(bucket, 0);
      }
    }
    return remaining.build();
  }

  private static RetainedPredicates mergeEntries(
      RetainedPredicates first, RetainedPredicates second) {
    RetainedPredicates.Builder merged =
        RetainedPredicates.newBuilder().setLastCommitTimeMillis(second.getLastCommitTimeMillis());
    for (int bucket = 0; bucket < first.getHeapBytesCount(); bucket++) {
      merged
          .addHeapBytes(first.getHeapBytes(bucket) + second.getHeapBytes(bucket))
          .addTabletVersions(
              Math.max(first.getTabletVersions(bucket), second.getTabletVersions(bucket)));
    }
    return merged.build();
  }
}
