package io.yardmaster.ingest.transaction;

import com.google.common.base.Suppliers;
import io.yardmaster.cluster.LazyBatches;
import io.yardmaster.engine.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The rows of one partition, in load order, as the batches in which they were converted. Writing
 * them needs no concatenation, so a column is concatenated only once it is read. Thread-safe.
 */
public final class PagedBatch {
  /**
   * A batch without lazy columns.
   *
   * @param byteCount the memory that it retains, and at least its encoded size
   */
  record Page(Batch rows, long byteCount) {}

  private final List<Page> pages;
  private final int rowCount;
  private final Supplier<Batch> concatenation =
      Suppliers.memoize(() -> LazyBatches.concatenate(listBatches()));

  /** {@code pages} is not empty. */
  PagedBatch(List<Page> pages) {
    this.pages = List.copyOf(pages);
    rowCount = pages.stream().mapToInt(page -> page.rows().getRowCount()).sum();
  }

  public int getRowCount() {
    return rowCount;
  }

  long getByteCount() {
    return pages.stream().mapToLong(Page::byteCount).sum();
  }

  List<Page> getPages() {
    return pages;
  }

  List<Batch> listBatches() {
    return pages.stream().map(Page::rows).toList();
  }

  /** Returns the rows in order, in parts of one page or at most {@code maxBytes}. */
  List<PagedBatch> splitAtPages(long maxBytes) {
    List<PagedBatch> parts = new ArrayList<>(1);
    int start = 0;
    long partBytes = 0;
    for (int index = 0; index < pages.size(); index++) {
      long pageBytes = pages.get(index).byteCount();
      if (index > start && partBytes + pageBytes > maxBytes) {
        parts.add(new PagedBatch(pages.subList(start, index)));
        start = index;
        partBytes = 0;
      }
      partBytes += pageBytes;
    }
    parts.add(start == 0 ? this : new PagedBatch(pages.subList(start, pages.size())));
    return parts;
  }

  /** Returns all rows, with lazy columns. */
  Batch toBatch() {
    return concatenation.get();
  }
}
