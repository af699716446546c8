package io.yardmaster.resultcache.store;

import com.google.common.hash.HashCode;

/**
 * Identifies an entry. {@code fingerprint} is collision-resistant, since users choose the plans.
 */
record EntryKey(HashCode fingerprint, long partitionId) {
  EntryKey(EntryDefinition definition, PartitionTablets tablets) {
    this(definition.getFingerprint(), tablets.partition().id());
  }
}
