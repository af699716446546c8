package io.yardmaster.storagenode.read;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.storagenode.log.SegmentSet;
import io.yardmaster.storagenode.rowset.Block;
import io.yardmaster.storagenode.rowset.BlockCodec;
import io.yardmaster.storagenode.rowset.ColumnList;
import io.yardmaster.storagenode.rowset.Deletion;
import io.yardmaster.storagenode.rowset.Layout;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.rowset.Run;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens readers of some columns of the replicas that have one schema. What does not depend on the
 * replica is prepared once, because a scan often covers hundreds of tiny replicas. It belongs to
 * one thread, and opening a reader invalidates the previous one.
 */
public final class ContentsReader {
  /** A merge whose runs' blocks together exceed this size holds only a part of each block. */
  public static final long MERGE_BUFFER_BYTES = 4 << 20;

  private final BlockCodec codec;
  private final ExpressionCompiler compiler;
  private final ReplicaSchema schema;
  private final ColumnList outputColumns;

  private @Nullable Projection mergeProjection;
  private @Nullable Projection concatenationProjection;
  private long decodedRowCount;

  public ContentsReader(
      SegmentSet segments,
      ExpressionCompiler compiler,
      ReplicaSchema schema,
      ColumnList outputColumns) {
    codec = new BlockCodec(segments);
    this.compiler = compiler;
    this.schema = schema;
    this.outputColumns = outputColumns;
  }

  /**
   * Returns, in any order, the contents in {@code range} of {@code parts} that start at version 1.
   */
  public BatchReader readContents(List<RowsetPart> parts, KeyRange range) {
    List<Run> runs = RowsetPart.getRuns(parts);
    boolean mayRepeatKeys =
        runs.size() > 1 || (runs.size() == 1 && !runs.getFirst().hasDistinctKeys());
    return mayRepeatKeys && schema.keyModel() != KeyModel.DUPLICATE
        ? mergeRuns(parts, range, RunMerger.Purpose.SCAN)
        : concatenateRuns(parts, range);
  }

  /**
   * Returns the contents of {@code parts} that start at version 1, in key order, and with the
   * deleted rows whose sequence values later writes are compared with.
   */
  public BatchReader readFoldedRows(List<RowsetPart> parts) {
    return mergeRuns(parts, KeyRange.ALL, RunMerger.Purpose.FOLDING_MERGE);
  }

  /** Returns every row of {@code runs}, stably sorted by key. */
  public BatchReader readUnfoldedRows(List<Run> runs) {
    return mergeRuns(runs, KeyRange.ALL, RunMerger.Purpose.PLAIN_MERGE);
  }

  /** Returns the stored rows that all the readers have decoded, apart from seeking. */
  public long getDecodedRowCount() {
    return decodedRowCount;
  }

  void countDecodedRows(int rowCount) {
    decodedRowCount += rowCount;
  }

  /** The result is valid until the next call. */
  BlockCodec openBlock(Block block, Layout layout) {
    codec.openBlock(block, layout);
    return codec;
  }

  private BatchReader mergeRuns(
      List<? extends RowsetPart> parts, KeyRange range, RunMerger.Purpose purpose) {
    if (mergeProjection == null) {
      mergeProjection = new Projection(schema, outputColumns, /* merges= */ true);
    }
    long blockBytes = 0;
    for (Run run : RowsetPart.getRuns(parts)) {
      blockBytes += run.getMaxBlockBytes();
    }
    int batchesPerBlock = (int) (blockBytes / MERGE_BUFFER_BYTES) + 1;
    return new RunMerger(
        openRuns(parts, mergeProjection, range, batchesPerBlock), mergeProjection, purpose);
  }

  private BatchReader concatenateRuns(List<RowsetPart> parts, KeyRange range) {
    if (concatenationProjection == null) {
      concatenationProjection = new Projection(schema, outputColumns, /* merges= */ false);
    }
    return new RunConcatenator(
        openRuns(parts, concatenationProjection, range, 1), concatenationProjection);
  }

  /**
   * Gives each run the predicates that follow it. Deleting before the fold is exact, because the
   * predicates of a replica that folds test only keys (W5).
   */
  private List<RunReader> openRuns(
      List<? extends RowsetPart> parts,
      Projection projection,
      KeyRange range,
      int batchesPerBlock) {
    List<Evaluator> predicates = new ArrayList<>();
    for (RowsetPart part : parts) {
      if (part instanceof Deletion deletion) {
        Expr predicate = deletion.toExpression(projection::addColumn);
        predicates.add(compiler.compilePredicate(predicate, projection.getTypes()));
      }
    }
    List<RunReader> readers = new ArrayList<>(parts.size());
    int earlierPredicateCount = 0;
    for (RowsetPart part : parts) {
      if (part instanceof Run run) {
        readers.add(
            new RunReader(
                this,
                run,
                projection,
                range,
                predicates.subList(earlierPredicateCount, predicates.size()),
                batchesPerBlock));
      } else {
        earlierPredicateCount++;
      }
    }
    return readers;
  }
}
