package io.yardmaster.storagenode.store;

import io.yardmaster.protocol.VersionRange;
import io.yardmaster.storagenode.rowset.BinarySearch;
import io.yardmaster.storagenode.rowset.Rowset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The live rowsets of a replica: ascending, without overlap, starting at version 1. Immutable. */
public final class LiveRowsets {
  static final LiveRowsets INITIAL = new LiveRowsets(List.of(Rowset.INITIAL));

  private final List<Rowset> rowsets;
  private final long contiguousVersion;

  LiveRowsets(List<Rowset> rowsets) {
    this.rowsets = List.copyOf(rowsets);
    contiguousVersion = getEndOfCoverage(1);
  }

  public List<Rowset> asList() {
    return rowsets;
  }

  public long getContiguousVersion() {
    return contiguousVersion;
  }

  /** Returns the rowset that covers {@code version}, if there is one. */
  public @Nullable Rowset findRowset(long version) {
    int index = countEndingBefore(version);
    return index < rowsets.size() && rowsets.get(index).startVersion() <= version
        ? rowsets.get(index)
        : null;
  }

  /** Returns the rowsets whose last version lies in the range, both ends included. */
  public List<Rowset> getRowsetsEndingIn(long startVersion, long endVersion) {
    int endIndex = countEndingBefore(endVersion);
    if (endIndex < rowsets.size() && rowsets.get(endIndex).endVersion() == endVersion) {
      endIndex++;
    }
    return rowsets.subList(countEndingBefore(startVersion), endIndex);
  }

  /** Returns true if no rowset lies partly inside and partly outside the range. */
  public boolean isAligned(long startVersion, long endVersion) {
    Rowset first = findRowset(startVersion);
    Rowset last = findRowset(endVersion);
    return (first == null || first.startVersion() == startVersion)
        && (last == null || last.endVersion() == endVersion);
  }

  /** Returns the version before the first one, from {@code startVersion} on, that is missing. */
  public long getEndOfCoverage(long startVersion) {
    long endVersion = startVersion - 1;
    for (int index = countEndingBefore(startVersion); index < rowsets.size(); index++) {
      Rowset rowset = rowsets.get(index);
      if (rowset.startVersion() - 1 > endVersion) {
        break;
      }
      endVersion = rowset.endVersion();
    }
    return endVersion;
  }

  /** Returns the missing versions up to {@code version}. */
  public List<VersionRange> findGaps(long version) {
    List<VersionRange> gaps = new ArrayList<>();
    for (long coveredVersion = contiguousVersion; coveredVersion < version; ) {
      int nextIndex = countEndingBefore(coveredVersion + 1);
      long endVersion =
          nextIndex < rowsets.size()
              ? Math.min(version, rowsets.get(nextIndex).startVersion() - 1)
              : version;
      gaps.add(
          VersionRange.newBuilder()
              .setStartVersion(coveredVersion + 1)
              .setEndVersion(endVersion)
              .build());
      coveredVersion = endVersion == version ? version : getEndOfCoverage(endVersion + 1);
    }
    return gaps;
  }

  /**
   * Substitutes adjacent {@code replacements} for whatever lies in their range, which is aligned.
   */
  LiveRowsets replaceRange(List<Rowset> replacements) {
    long startVersion = replacements.getFirst().startVersion();
    int startIndex = countEndingBefore(startVersion);
    int replacedCount =
        getRowsetsEndingIn(startVersion, replacements.getLast().endVersion()).size();
    List<Rowset> result = new ArrayList<>(rowsets);
    result.subList(startIndex, startIndex + replacedCount).clear();
    result.addAll(startIndex, replacements);
    return new LiveRowsets(result);
  }

  private int countEndingBefore(long version) {
    // Most scans ask for the two ends, and a capturing lambda is slow under the C1 compiler.
    if (version <= rowsets.getFirst().endVersion()) {
      return 0;
    }
    if (version == rowsets.getLast().endVersion()) {
      return rowsets.size() - 1;
    }
    return BinarySearch.countLeadingMatches(
        rowsets.size(), index -> rowsets.get(index).endVersion() < version);
  }
}
