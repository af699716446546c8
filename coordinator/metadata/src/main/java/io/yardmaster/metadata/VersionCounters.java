package io.yardmaster.metadata;

import com.google.common.primitives.Longs;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of a partition's version counters: one that all tablets share, or one for each tablet.
 * A transaction writes a rowset to every tablet of each counter that it increments. Immutable.
 */
public final class VersionCounters {
  private final long[] versions;

  private VersionCounters(long[] versions) {
    this.versions = versions;
  }

  /** Returns a single counter for all tablets. */
  public static VersionCounters createShared(long version) {
    return new VersionCounters(new long[] {version});
  }

  /** {@code versions} has one element for each tablet in bucket order, or one for all. */
  public static VersionCounters copyOf(List<Long> versions) {
    return new VersionCounters(Longs.toArray(versions));
  }

  /** Returns the counters of an empty partition. */
  public static VersionCounters createInitial(int counterCount) {
    return copyOf(Collections.nCopies(counterCount, Partition.INITIAL_VERSION));
  }

  public boolean isShared() {
    return versions.length == 1;
  }

  public long getVersion(int bucket) {
    return versions[isShared() ? 0 : bucket];
  }

  public List<Long> toList() {
    return Collections.unmodifiableList(Longs.asList(versions));
  }

  VersionCounters incrementVersions(PartitionWrite write) {
    long[] incremented = versions.clone();
    for (int index : PartitionWrites.listBuckets(write, versions.length)) {
      incremented[index]++;
    }
    return new VersionCounters(incremented);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VersionCounters counters && Arrays.equals(versions, counters.versions);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(versions);
  }

  @Override
  public String toString() {
    return Arrays.toString(versions);
  }
}
