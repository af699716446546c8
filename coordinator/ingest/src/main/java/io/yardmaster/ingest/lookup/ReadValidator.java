package io.yardmaster.ingest.lookup;

import java.util.Map;

/** Checks that the rows which a statement computed from stored ones are still the right ones. */
@FunctionalInterface
public interface ReadValidator {
  /**
   * Moves {@code versionsByPartitionId} to the latest visible versions, and adds the partitions
   * that now matter too. Returns false, and changes nothing, if the statement would compute other
   * rows there. May block.
   */
  boolean advanceReadVersions(Map<Long, Long> versionsByPartitionId);
}
