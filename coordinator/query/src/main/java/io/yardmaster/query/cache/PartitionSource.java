package io.yardmaster.query.cache;

import com.google.common.collect.Multiset;
import java.util.stream.Collectors;

/** Where a stage got the rows of one partition. */
public enum PartitionSource {
  /** Nowhere, because a key filter, or the minimum and maximum of a column, exclude them. */
  PRUNED("prunedPartitions"),
  /** A maintained entry, which may have advanced to the query's version. */
  MAINTAINED("maintainedPartitions"),

  SINGLE_VERSION("singleVersionPartitions"),

  /** An entry for whose build the query waited. */
  BUILT("builtPartitions"),

  SCANNED("scannedPartitions");

  private final String fieldName;

  PartitionSource(String fieldName) {
    this.fieldName = fieldName;
  }

  /** Returns the fields of EXPLAIN ANALYZE, each after a space. */
  public static String formatCounts(Multiset<PartitionSource> sources) {
    return sources.entrySet().stream()
        .map(source -> " %s=%d".formatted(source.getElement().fieldName, source.getCount()))
        .collect(Collectors.joining());
  }
}
