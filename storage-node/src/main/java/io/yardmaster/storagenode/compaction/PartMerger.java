package io.yardmaster.storagenode.compaction;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.storagenode.read.BatchReader;
import io.yardmaster.storagenode.read.ContentsReader;
import io.yardmaster.storagenode.rowset.Layout;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.rowset.Run;
import io.yardmaster.storagenode.rowset.RunWriter;
import io.yardmaster.storagenode.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Writes the parts of a merged rowset. It serves one merge, on one thread. */
final class PartMerger {
  private final Store store;
  private final ExpressionCompiler compiler;
  private final ReplicaSchema schema;
  private final RunWriter.BlockSink sink;

  PartMerger(
      Store store, ExpressionCompiler compiler, ReplicaSchema schema, RunWriter.BlockSink sink) {
    this.store = store;
    this.compiler = compiler;
    this.schema = schema;
    this.sink = sink;
  }

  /** Returns true if {@link #mergeAdjacentRuns} would change {@code parts}. */
  static boolean hasMergeableRuns(List<RowsetPart> parts) {
    for (int index = 1; index < parts.size(); index++) {
      if (haveSameLayout(parts.get(index - 1), parts.get(index))) {
        return true;
      }
    }
    return false;
  }

  /** Folds rows and applies predicates, which is valid only for parts from version 1 on (P4). */
  List<RowsetPart> foldParts(List<RowsetPart> parts) {
    if (parts.size() == 1
        && parts.getFirst() instanceof Run run
        && (run.hasDistinctKeys() || schema.keyModel() == KeyModel.DUPLICATE)) {
      return parts;
    }
    Map<Integer, Column> columns = new LinkedHashMap<>();
    for (Run run : RowsetPart.getRuns(parts)) {
      run.layout()
          .columns()
          .asList()
          .forEach(column -> columns.putIfAbsent(column.getColumnId(), column));
    }
    try {
      Layout layout = store.getDefinitions().internLayout(List.copyOf(columns.values()), false);
      return List.copyOf(writeRun(layout, reader -> reader.readFoldedRows(parts)));
    } catch (EngineException e) {
      // The writes contradict each other in a column's type, or the rows are too large to fold.
      // Scans report that. The rowset count must fall regardless.
      return mergeAdjacentRuns(parts);
    }
  }

  /** Keeps every row and predicate, and merges the neighbouring runs that have one layout. */
  List<RowsetPart> mergeAdjacentRuns(List<RowsetPart> parts) {
    List<RowsetPart> merged = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= parts.size(); end++) {
      if (end == parts.size() || !haveSameLayout(parts.get(start), parts.get(end))) {
        merged.add(
            end - start == 1
                ? parts.get(start)
                : mergeRuns(RowsetPart.getRuns(parts.subList(start, end))));
        start = end;
      }
    }
    return merged;
  }

  /** Uses several passes if one block of every run would not fit the merge buffer. */
  private Run mergeRuns(List<Run> runs) {
    List<Run> merged = new ArrayList<>();
    for (int start = 0, end = 0; start < runs.size(); start = end) {
      long bufferBytes = 0;
      while (end < runs.size()
          && (end - start < 2
              || bufferBytes + runs.get(end).getMaxBlockBytes()
                  < ContentsReader.MERGE_BUFFER_BYTES)) {
        bufferBytes += runs.get(end++).getMaxBlockBytes();
      }
      List<Run> group = runs.subList(start, end);
      merged.addAll(
          group.size() == 1
              ? group
              : writeRun(group.getFirst().layout(), reader -> reader.readUnfoldedRows(group)));
    }
    if (merged.size() == 1) {
      return merged.getFirst();
    }
    store.commit(); // Blocks can be read only after a commit.
    return mergeRuns(merged);
  }

  private List<Run> writeRun(Layout layout, Function<ContentsReader, BatchReader> source) {
    BatchReader reader =
        source.apply(new ContentsReader(store.getSegments(), compiler, schema, layout.columns()));
    RunWriter writer = new RunWriter(layout, schema.keyColumnCount(), sink);
    for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      writer.writeBatch(batch);
    }
    return writer.finishRun();
  }

  private static boolean haveSameLayout(RowsetPart first, RowsetPart second) {
    return first instanceof Run firstRun
        && second instanceof Run secondRun
        && firstRun.layout().encoding().equals(secondRun.layout().encoding());
  }
}
