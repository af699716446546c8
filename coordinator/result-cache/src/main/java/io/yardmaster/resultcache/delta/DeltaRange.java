package io.yardmaster.resultcache.delta;

import static com.google.common.base.Preconditions.checkArgument;

import io.yardmaster.protocol.Column;
import java.util.List;

/** The deltas of the versions {@code (fromVersion, toVersion]}, with at least {@code columns}. */
record DeltaRange(long partitionId, long fromVersion, long toVersion, List<Column> columns) {
  DeltaRange {
    checkArgument(
        fromVersion <= toVersion, "fromVersion=%s exceeds toVersion=%s", fromVersion, toVersion);
  }

  DeltaRange withFromVersion(long version) {
    return new DeltaRange(partitionId, version, toVersion, columns);
  }

  long countVersions() {
    return toVersion - fromVersion;
  }
}
