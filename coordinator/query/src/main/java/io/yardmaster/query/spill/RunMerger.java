package io.yardmaster.query.spill;

import com.google.common.collect.AbstractIterator;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.KeyPrefixes;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges sorted runs, with one page of each in memory. Ties keep the order of the runs. */
final class RunMerger extends AbstractIterator<Batch> {
  private final class Cursor {
    final int runIndex;
    final Iterator<SpillFile.Extent> extents;
    Batch page;
    KeyPrefixes prefixes;
    int row;
    long prefix;

    Cursor(int runIndex, List<SpillFile.Extent> run) {
      this.runIndex = runIndex;
      this.extents = run.iterator();
      readNextPage();
    }

    /** Returns false at the end of the run. */
    boolean advanceRow() {
      if (++row < page.getRowCount()) {
        prefix = prefixes.getPrefix(row);
      } else if (extents.hasNext()) {
        readNextPage();
      }
      return row < page.getRowCount();
    }

    private void readNextPage() {
      page = file.readPage(extents.next());
      prefixes = new KeyPrefixes(page, firstKey);
      row = 0;
      prefix = prefixes.getPrefix(0);
    }
  }

  private final PageFile file;
  private final List<DataType> types;
  private final PlanNode.Sort.Key firstKey;
  private final RowOrder order;
  private final long pageBytes;
  private final ObjectHeapPriorityQueue<Cursor> cursors =
      new ObjectHeapPriorityQueue<>(this::compareCursors);

  RunMerger(
      PageFile file,
      List<List<SpillFile.Extent>> runs,
      List<DataType> types,
      List<PlanNode.Sort.Key> keys,
      long pageBytes) {
    this.file = file;
    this.types = types;
    this.firstKey = keys.getFirst();
    this.order = new RowOrder(keys);
    this.pageBytes = pageBytes;
    for (List<SpillFile.Extent> run : runs) {
      cursors.enqueue(new Cursor(cursors.size(), run));
    }
  }

  @Override
  protected @Nullable Batch computeNext() {
    if (cursors.isEmpty()) {
      return endOfData();
    }
    BatchBuilder output = new BatchBuilder(types);
    while (!cursors.isEmpty()
        && output.getRowCount() < Batch.TARGET_ROW_COUNT
        && output.getRetainedBytes() < pageBytes) {
      Cursor first = cursors.first();
      output.appendRow(first.page, first.row);
      if (first.advanceRow()) {
        cursors.changed();
      } else {
        cursors.dequeue();
      }
    }
    return output.build();
  }

  private int compareCursors(Cursor left, Cursor right) {
    if (left.prefix != right.prefix) {
      return Long.compare(left.prefix, right.prefix);
    }
    int comparison = order.compareRows(left.page, left.row, right.page, right.row);
    return comparison != 0 ? comparison : Integer.compare(left.runIndex, right.runIndex);
  }
}
