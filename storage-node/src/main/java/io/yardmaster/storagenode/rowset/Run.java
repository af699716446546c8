package io.yardmaster.storagenode.rowset;

import java.util.List;

/**
 * One or more rows, sorted by key. Rows with equal keys keep the order in which they were written.
 *
 * @param hasDistinctKeys no key occurs twice, so the run alone needs no fold
 */
public record Run(Layout layout, List<Block> blocks, boolean hasDistinctKeys)
    implements RowsetPart {
  public Run {
    blocks = List.copyOf(blocks);
  }

  public long getRowCount() {
    return Rowset.sum(blocks, Block::getRowCount);
  }

  @Override
  public long getSizeBytes() {
    return Rowset.sum(blocks, Block::getLength);
  }

  /** Returns the length of the largest block, which is what a merge holds of this run. */
  public int getMaxBlockBytes() {
    int maxBytes = 0;
    for (Block block : blocks) {
      maxBytes = Math.max(maxBytes, block.getLength());
    }
    return maxBytes;
  }
}
