package io.yardmaster.ingest.lookup;

import io.yardmaster.metadata.Partition;

/**
 * What a streamed load has assumed of the stored rows. Its chunks cannot be written again, so it
 * commits after other writes if they have left that true.
 */
sealed interface ReadSet permits KeyReadSet, SumReadSet {
  /**
   * Returns whether the assumptions certainly hold at the visible version of {@code partition},
   * which is not lower than in any earlier call. May block.
   */
  boolean validateAt(Partition partition);
}
