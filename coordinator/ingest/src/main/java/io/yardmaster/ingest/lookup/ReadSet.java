package io.yardmaster.ingest.lookup;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;

/**
 * What a streamed load has assumed of the stored rows. Its chunks cannot be written again, so it
 * commits after other writes if they have left that true.
 */
sealed interface ReadSet extends AutoCloseable permits KeyReadSet, SumReadSet {
  /**
   * Returns whether the assumptions certainly hold at the visible version of {@code partition},
   * which belongs to {@code image}. May block.
   */
  boolean validateAt(Partition partition, MetadataImage image, long deadlineNanos);

  @Override
  default void close() {}
}
