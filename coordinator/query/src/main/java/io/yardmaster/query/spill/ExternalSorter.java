package io.yardmaster.query.spill;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.BatchSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort of any number of rows. Each full buffer is sorted and written as a <i>run</i>, and
 * the runs are merged. Rows that fit in one buffer touch no disk.
 */
public final class ExternalSorter {
  private final Workspace workspace;
  private final Workspace.Allocation memory;
  private final List<DataType> types;
  private final List<PlanNode.Sort.Key> keys;
  private final long bufferBytes;
  private BatchBuilder buffer;
  private List<List<SpillFile.Extent>> runs = new ArrayList<>();
  private @Nullable PageFile file;

  /** {@code keys} is not empty. */
  public ExternalSorter(
      Workspace workspace, List<DataType> types, List<PlanNode.Sort.Key> keys, long bufferBytes) {
    this.workspace = workspace;
    this.memory = workspace.createAllocation();
    this.types = types;
    this.keys = keys;
    this.bufferBytes = bufferBytes;
    this.buffer = new BatchBuilder(types);
  }

  /** Returns keys that make rows adjacent if they are equal in {@code columns}. */
  public static List<PlanNode.Sort.Key> createKeys(List<Integer> columns) {
    return columns.stream()
        .map(column -> PlanNode.Sort.Key.newBuilder().setColumn(column).build())
        .toList();
  }

  /** Reads all of {@code input}, unless there are no {@code keys}. */
  public static Iterator<Batch> sortBatches(
      Iterator<Batch> input,
      List<DataType> types,
      List<PlanNode.Sort.Key> keys,
      Workspace workspace) {
    if (keys.isEmpty()) {
      return input;
    }
    ExternalSorter sorter = new ExternalSorter(workspace, types, keys, workspace.getBufferBytes());
    input.forEachRemaining(sorter::addBatch);
    return sorter.sortRows();
  }

  public void addBatch(Batch batch) {
    PageFile.splitIntoPages(batch, bufferBytes, this::addPage);
  }

  /** Returns all rows in order, and releases the memory and the file after the last. Call once. */
  public Iterator<Batch> sortRows() {
    Iterator<Batch> batches = runs.isEmpty() ? sortBuffer() : mergeAllRuns();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Batch computeNext() {
        workspace.checkRunning();
        if (batches.hasNext()) {
          return batches.next();
        }
        memory.resize(0);
        if (file != null) {
          file.delete();
        }
        return endOfData();
      }
    };
  }

  private void addPage(Batch page) {
    buffer.appendAll(page);
    long byteCount = buffer.getRetainedBytes() + BatchSorter.getScratchBytes(buffer.getRowCount());
    memory.resize(byteCount);
    if (byteCount > bufferBytes) {
      writeRun(sortBuffer());
      memory.resize(0);
    }
  }

  /** Empties the buffer. */
  private Iterator<Batch> sortBuffer() {
    Batch rows = buffer.build();
    buffer = new BatchBuilder(types);
    int[] order = BatchSorter.sortBatch(rows, keys, workspace::checkRunning);
    return IntStream.iterate(
            0, start -> start < order.length, start -> start + Batch.TARGET_ROW_COUNT)
        .mapToObj(
            start ->
                Arrays.copyOfRange(
                    order, start, Math.min(order.length, start + Batch.TARGET_ROW_COUNT)))
        .map(indexes -> rows.selectRows(indexes, indexes.length))
        .iterator();
  }

  private void writeRun(Iterator<Batch> batches) {
    if (file == null) {
      file = new PageFile(workspace, types);
    }
    PageFile target = file;
    List<SpillFile.Extent> run = new ArrayList<>();
    batches.forEachRemaining(
        batch ->
            PageFile.splitIntoPages(batch, bufferBytes, page -> run.add(target.writePage(page))));
    runs.add(run);
  }

  private Iterator<Batch> mergeAllRuns() {
    if (buffer.getRowCount() > 0) {
      writeRun(sortBuffer());
    }
    while (true) {
      PageFile source = requireNonNull(file);
      int fanIn = Math.clamp(bufferBytes / source.getLargestPageBytes(), 2, Integer.MAX_VALUE);
      if (runs.size() <= fanIn) {
        return mergeRuns(source, runs);
      }
      List<List<SpillFile.Extent>> sourceRuns = runs;
      runs = new ArrayList<>();
      file = null;
      Lists.partition(sourceRuns, fanIn).forEach(group -> writeRun(mergeRuns(source, group)));
      source.delete();
    }
  }

  private Iterator<Batch> mergeRuns(PageFile source, List<List<SpillFile.Extent>> sourceRuns) {
    memory.resize((sourceRuns.size() + 1) * source.getLargestPageBytes());
    return new RunMerger(source, sourceRuns, types, keys, PageFile.getPageBytes(bufferBytes));
  }
}
