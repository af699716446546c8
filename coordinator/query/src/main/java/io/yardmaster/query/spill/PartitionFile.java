package io.yardmaster.query.spill;

import com.google.common.collect.Iterators;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Stores rows on disk by hash partition. */
final class PartitionFile {
  private final class Partition {
    final List<SpillFile.Extent> extents = new ArrayList<>();
    final Workspace.Allocation memory = workspace.createAllocation();
    BatchBuilder page = new BatchBuilder(types);

    void addRows(Batch rows) {
      page.appendAll(rows);
      memory.resize(page.getRetainedBytes());
      if (page.getRowCount() >= Batch.TARGET_ROW_COUNT / 2
          || page.getRetainedBytes() >= PageFile.getPageBytes(workspace.getBufferBytes())) {
        flushPage();
      }
    }

    void flushPage() {
      PageFile.splitIntoPages(
          page.build(), Long.MAX_VALUE, rows -> extents.add(file.writePage(rows)));
      page = new BatchBuilder(types);
      memory.resize(0);
    }
  }

  private final List<DataType> types;
  private final Workspace workspace;
  private final PageFile file;
  private final List<Partition> partitions;

  /** Reads all of {@code input}. */
  PartitionFile(
      Iterator<Batch> input,
      List<DataType> types,
      HashPartitioner partitioner,
      Workspace workspace) {
    this.types = types;
    this.workspace = workspace;
    file = new PageFile(workspace, types);
    partitions = Stream.generate(Partition::new).limit(partitioner.partitionCount()).toList();
    input.forEachRemaining(batch -> partitioner.splitBatch(batch, this::addRows));
    partitions.forEach(Partition::flushPage);
  }

  Iterator<Batch> readPartition(int index) {
    return Iterators.transform(partitions.get(index).extents.iterator(), file::readPage);
  }

  private void addRows(Batch rows, int index) {
    PageFile.splitIntoPages(rows, workspace.getBufferBytes(), partitions.get(index)::addRows);
  }

  void delete() {
    file.delete();
  }
}
