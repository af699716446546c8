package io.yardmaster.query.spill;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import java.util.Iterator;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A join by equal keys of any number of rows. If the right input exceeds the buffer, both inputs
 * are partitioned on disk, and each pair of partitions is joined in the same way.
 *
 * @param inMemoryJoin joins a left input with a right one, all of which it holds
 */
public record GraceHashJoin(
    Side left, Side right, BinaryOperator<Iterator<Batch>> inMemoryJoin, Workspace workspace) {
  private static final int PARTITION_COUNT = 32;

  /** A partition that is still too large after this many divisions has few distinct keys. */
  private static final int MAX_DEPTH = 3;

  /** The columns of one input. */
  public record Side(List<DataType> types, List<Integer> keyColumns) {}

  public Iterator<Batch> joinRows(Iterator<Batch> leftRows, Iterator<Batch> rightRows) {
    return joinRows(leftRows, rightRows, /* depth= */ 0);
  }

  private Iterator<Batch> joinRows(Iterator<Batch> leftRows, Iterator<Batch> rightRows, int depth) {
    BufferedInput buffered = new BufferedInput(rightRows, workspace.getBufferBytes(), workspace);
    if (buffered.isWithinLimit() || depth == MAX_DEPTH) {
      return inMemoryJoin.apply(leftRows, buffered);
    }
    PartitionFile rightFile = partitionRows(buffered, right, depth);
    PartitionFile leftFile = partitionRows(leftRows, left, depth);
    return Iterators.concat(
        new AbstractIterator<Iterator<Batch>>() {
          private int nextIndex;

          @Override
          protected @Nullable Iterator<Batch> computeNext() {
            if (nextIndex == PARTITION_COUNT) {
              leftFile.delete();
              rightFile.delete();
              return endOfData();
            }
            int index = nextIndex++;
            return joinRows(
                leftFile.readPartition(index), rightFile.readPartition(index), depth + 1);
          }
        });
  }

  private PartitionFile partitionRows(Iterator<Batch> rows, Side side, int depth) {
    return new PartitionFile(
        rows,
        side.types(),
        new HashPartitioner(side.keyColumns(), PARTITION_COUNT, /* seed= */ depth + 1),
        workspace);
  }
}
