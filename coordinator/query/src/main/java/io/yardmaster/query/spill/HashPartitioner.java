package io.yardmaster.query.spill;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BucketHash;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Divides rows so that those with equal keys are in one partition.
 *
 * @param seed makes the division independent of others, and of a table's buckets
 */
record HashPartitioner(List<Integer> keyColumns, int partitionCount, int seed) {
  /** Passes the rows of each partition that has any, in their order, to {@code consumer}. */
  void splitBatch(Batch batch, ObjIntConsumer<Batch> consumer) {
    int[] partitions = BucketHash.getStreams(batch.selectColumns(keyColumns), Integer.MAX_VALUE);
    for (int row = 0; row < partitions.length; row++) {
      partitions[row] =
          Math.floorMod(HashCommon.murmurHash3(partitions[row] + seed), partitionCount);
    }
    int[][] rows = BucketHash.groupRows(partitions, partitionCount);
    for (int partition = 0; partition < partitionCount; partition++) {
      if (rows[partition].length > 0) {
        consumer.accept(batch.retainRows(rows[partition], rows[partition].length), partition);
      }
    }
  }
}
