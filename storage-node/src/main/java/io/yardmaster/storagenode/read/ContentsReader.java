package io.yardmaster.storagenode.read;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Opens readers of some columns of the replicas that have one schema. What does not depend on the
 * replica is prepared once, because a scan often covers hundreds of tiny replicas. It belongs to
 * one thread, and opening a reader invalidates the previous one.
 */
public final class ContentsReader {
  /** A merge whose runs' blocks together exceed this size holds only a part of each block. */
  public static final long MERGE_BUFFER_BYTES = 4 << 20;

  private final SegmentSet segments;
  private final ExpressionCompiler compiler;
  private final ReplicaSchema schema;
  private final ColumnList outputColumns;

  /** By whether the read merges. */
  private final Map<Boolean, Projection> projections = new HashMap<>();

  private long decodedRowCount;

  public ContentsReader(
      SegmentSet segments,
      ExpressionCompiler compiler,
      ReplicaSchema schema,
      ColumnList outputColumns) {
    this.segments = segments;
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
        ? mergeRuns(parts, range, createFolder(false))
        : concatenateRuns(parts, range);
  }

  /**
   * Returns the contents of {@code parts} that start at version 1, in key order, and with the
   * deleted rows whose sequence values later writes are compared with.
   */
  public BatchReader readFoldedRows(List<RowsetPart> parts) {
    return mergeRuns(parts, KeyRange.ALL, createFolder(schema.sequenceColumn() != null));
  }

  /** Returns every row of {@code runs}, stably sorted by key. */
  public BatchReader readUnfoldedRows(List<Run> runs) {
    return mergeRuns(runs, KeyRange.ALL, new RowFolder(getProjection(true)));
  }

  /** Returns the stored rows that all the readers have decoded, apart from seeking. */
  public long getDecodedRowCount() {
    return decodedRowCount;
  }

  void countDecodedRows(int rowCount) {
    decodedRowCount += rowCount;
  }

  BlockCodec openBlock(Block block, Layout layout) {
    return new BlockCodec(segments, block, layout);
  }

  private RowFolder createFolder(boolean returnsDeletedRows) {
    Projection projection = getProjection(true);
    return switch (schema.keyModel()) {
      case UNIQUE -> new UniqueFolder(projection, returnsDeletedRows);
      case AGGREGATE -> new AggregateFolder(projection);
      default -> new RowFolder(projection);
    };
  }

  private BatchReader mergeRuns(
      List<? extends RowsetPart> parts, KeyRange range, RowFolder folder) {
    long blockBytes = 0;
    long rowCount = 0;
    for (Run run : RowsetPart.getRuns(parts)) {
      blockBytes += run.getMaxBlockBytes();
      rowCount += range.getColumnCount() == 0 ? run.getRowCount() : 1;
    }
    Projection projection = getProjection(true);
    List<RunReader> readers =
        openRuns(parts, projection, range, (int) (blockBytes / MERGE_BUFFER_BYTES) + 1);
    return readers.isEmpty() ? () -> null : new RunMerger(readers, projection, folder, rowCount);
  }

  private BatchReader concatenateRuns(List<RowsetPart> parts, KeyRange range) {
    Projection projection = getProjection(false);
    List<RunReader> readers = openRuns(parts, projection, range, 1);
    return () -> {
      while (!readers.isEmpty()) {
        Batch batch = readers.getLast().readBatch();
        if (batch != null) {
          return selectOutput(batch, projection);
        }
        readers.removeLast();
      }
      return null;
    };
  }

  private static Batch selectOutput(Batch batch, Projection projection) {
    Batch output = batch.selectColumns(projection.getOutputIndexes());
    if (projection.getDeleteMarkerIndex() < 0) {
      return output;
    }
    Vector deleteMarkers = batch.getColumn(projection.getDeleteMarkerIndex());
    return output.retainRows(row -> !deleteMarkers.getBoolean(row));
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

  private Projection getProjection(boolean merges) {
    return projections.computeIfAbsent(merges, _ -> new Projection(schema, outputColumns, merges));
  }
}
