package io.yardmaster.query.spill;

import io.yardmaster.admission.SpillFile;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of rows with access by index. It is one batch while that fits in the buffer.
 * After that it is a file behind an LRU cache of pages, so reads should be near earlier ones.
 */
public final class RowStore {
  /** The index that selects NULL. */
  public static final int NO_ROW = -1;

  /** Consecutive rows of the store, from the index {@code start} on. */
  public record Page(int start, Batch rows) {
    public int getEnd() {
      return start + rows.getRowCount();
    }
  }

  private static final Page EMPTY_PAGE = new Page(0, Batch.of(0));

  private final Workspace workspace;
  private final Workspace.Allocation memory;
  private final Workspace.Allocation selectionMemory;
  private final List<DataType> types;
  private final long bufferBytes;
  private final IntArrayList pageStarts = new IntArrayList();
  private final List<SpillFile.Extent> extents = new ArrayList<>();
  private final Int2ObjectLinkedOpenHashMap<Page> cachedPages = new Int2ObjectLinkedOpenHashMap<>();
  private BatchBuilder buffer;
  private @Nullable PageFile file;
  private Page currentPage = EMPTY_PAGE;
  private long cachedBytes;
  private int rowCount;

  public RowStore(Workspace workspace, List<DataType> types, long bufferBytes) {
    this.workspace = workspace;
    this.memory = workspace.createAllocation();
    this.selectionMemory = workspace.createAllocation();
    this.types = types;
    this.bufferBytes = bufferBytes;
    this.buffer = new BatchBuilder(types);
  }

  public List<DataType> getTypes() {
    return types;
  }

  public int getRowCount() {
    return rowCount;
  }

  public void addBatch(Batch batch) {
    if (batch.getRowCount() > Integer.MAX_VALUE - Batch.TARGET_ROW_COUNT - rowCount) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "A shared relation or one partition of a window needs more than rowCount=%d stored rows"
              .formatted(rowCount));
    }
    PageFile.splitIntoPages(batch, bufferBytes, this::addPage);
  }

  /** Returns the page that contains {@code row}. */
  public Page getPage(int row) {
    if (row < currentPage.start() || row >= currentPage.getEnd()) {
      currentPage = file == null ? new Page(0, buffer.build()) : loadPage(file, row);
    }
    return currentPage;
  }

  /** Returns the values of {@code column} at {@code rows}, which may include {@link #NO_ROW}. */
  public Vector selectValues(int column, int[] rows) {
    if (file == null) {
      return buffer.getColumn(column).build().selectOrNull(rows, rows.length);
    }
    VectorBuilder copies = new VectorBuilder(types.get(column), rows.length);
    int[] copyIndexes = new int[rows.length];
    for (int index = 0; index < rows.length; index++) {
      int row = rows[index];
      if (row != NO_ROW && (index == 0 || row != rows[index - 1])) {
        int previousStart = currentPage.start();
        Page page = getPage(row);
        if (page.start() != previousStart && copies.getRetainedBytes() > bufferBytes) {
          selectionMemory.resize(copies.getRetainedBytes());
        }
        copies.appendFrom(page.rows().getColumn(column), row - page.start());
      }
      copyIndexes[index] = row == NO_ROW ? NO_ROW : copies.size() - 1;
    }
    return copies.build().selectOrNull(copyIndexes, rows.length);
  }

  /** Releases the memory and the file. The store cannot be used afterwards. */
  public void release() {
    memory.resize(0);
    selectionMemory.resize(0);
    if (file != null) {
      file.delete();
    }
  }

  private void addPage(Batch page) {
    if (file != null) {
      pageStarts.add(rowCount);
      extents.add(file.writePage(page));
      rowCount += page.getRowCount();
      return;
    }
    buffer.appendAll(page);
    rowCount += page.getRowCount();
    memory.resize(buffer.getRetainedBytes());
    if (buffer.getRetainedBytes() > bufferBytes) {
      spillBuffer();
    }
  }

  private void spillBuffer() {
    file = new PageFile(workspace, types);
    rowCount = 0;
    addBatch(buffer.build());
    buffer = new BatchBuilder(types);
    currentPage = EMPTY_PAGE;
    memory.resize(0);
  }

  private Page loadPage(PageFile source, int row) {
    int position = Arrays.binarySearch(pageStarts.elements(), 0, pageStarts.size(), row);
    int index = position >= 0 ? position : -position - 2;
    Page page = cachedPages.getAndMoveToLast(index);
    if (page == null) {
      while (cachedBytes > bufferBytes / 2) {
        cachedBytes -= cachedPages.removeFirst().rows().getRetainedBytes();
      }
      page = new Page(pageStarts.getInt(index), source.readPage(extents.get(index)));
      cachedPages.put(index, page);
      cachedBytes += page.rows().getRetainedBytes();
      memory.resize(cachedBytes);
    }
    return page;
  }
}
