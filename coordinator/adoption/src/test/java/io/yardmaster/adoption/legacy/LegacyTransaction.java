package io.yardmaster.adoption.legacy;

import io.yardmaster.adoption.legacy.LegacyTable.Partition;
import java.util.List;
import java.util.Map;

/**
 * One load of the legacy coordinator.
 *
 * @param versions by partition id; empty until it commits
 */
public record LegacyTransaction(
    long id,
    String label,
    LegacyTable table,
    List<Partition> partitions,
    Map<Long, Long> versions) {}
