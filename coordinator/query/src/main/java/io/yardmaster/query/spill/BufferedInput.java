package io.yardmaster.query.spill;

import com.google.common.collect.AbstractIterator;
import io.yardmaster.engine.vector.Batch;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads the start of an input in advance, so that its size can decide the algorithm. */
final class BufferedInput extends AbstractIterator<Batch> {
  private final Iterator<Batch> input;
  private final Queue<ReservedPage> pages = new ArrayDeque<>();
  private long remainingBytes;

  BufferedInput(Iterator<Batch> input, long limitBytes, Workspace workspace) {
    this.input = input;
    remainingBytes = limitBytes;
    while (isWithinLimit() && input.hasNext()) {
      PageFile.splitIntoPages(
          input.next(), workspace.getBufferBytes(), page -> addPage(page, workspace));
    }
  }

  boolean isWithinLimit() {
    return remainingBytes >= 0;
  }

  @Override
  protected @Nullable Batch computeNext() {
    if (!pages.isEmpty()) {
      return pages.remove().takeRows();
    }
    return input.hasNext() ? input.next() : endOfData();
  }

  /**
   * The rest of the batch that exceeds the limit is not copied: its rows may share long strings.
   */
  private void addPage(Batch rows, Workspace workspace) {
    ReservedPage page =
        isWithinLimit()
            ? ReservedPage.copyOf(rows, workspace)
            : new ReservedPage(rows, 0, workspace.createAllocation());
    pages.add(page);
    remainingBytes -= page.byteCount();
  }
}
