package io.yardmaster.resultcache.view;

import static java.util.Objects.requireNonNull;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.operator.Aggregator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.KeyColumn;
import io.yardmaster.resultcache.run.KeyComparison;
import io.yardmaster.resultcache.run.RowRanges;
import io.yardmaster.resultcache.run.SortedRun;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Joins a run of facts with a run of a {@link DimensionLookup}, into a run of the view that has the
 * dimension's other columns, its <i>attributes</i>, instead of the join keys. The larger run is
 * searched for the keys of the smaller one.
 */
final class RunJoiner {
  private final ViewDefinition joinedView;
  private final Columns columns;
  private final @Nullable Batch unmatchedAttributes;
  private final WorkingMemory memory;

  /** The columns of the facts that the joined view has: keys, and then all measures. */
  private final List<Integer> keptColumns = new ArrayList<>();

  /** A number for the attributes, followed by {@link #keptColumns}. */
  private final RowLayout numberedLayout;

  /**
   * The relation between the keys of the facts and those of the joined view.
   *
   * @param joinKeys the index of each join key among the keys of the facts
   * @param sources the index of each joined key among the keys of the facts and then the attributes
   */
  record Columns(int factKeyCount, List<Integer> joinKeys, List<Integer> sources) {}

  /** {@code unmatchedAttributes} is null for an inner join, and otherwise has one row. */
  RunJoiner(
      ViewDefinition joinedView,
      Columns columns,
      @Nullable Batch unmatchedAttributes,
      WorkingMemory memory) {
    this.joinedView = joinedView;
    this.columns = columns;
    this.unmatchedAttributes = unmatchedAttributes;
    this.memory = memory;
    RowLayout layout = joinedView.getLayout();
    List<DataType> types = new ArrayList<>(List.of(Types.BIGINT));
    for (int column = 0; column < layout.types().size(); column++) {
      int source = getSource(column);
      if (!isAttribute(column)) {
        keptColumns.add(source);
        types.add(layout.types().get(column));
      }
    }
    numberedLayout = new RowLayout(types, layout.measures());
  }

  /** Returns the left join of {@code facts} with an empty dimension. */
  Optional<SortedRun> extendRun(SortedRun facts) {
    Merger merger = new Merger();
    for (Batch rows : SortedRun.readAllRows(List.of(facts))) {
      merger.addRows(new long[rows.getRowCount()], rows.selectColumns(keptColumns));
    }
    return createRun(merger.finish(), requireNonNull(unmatchedAttributes));
  }

  /**
   * Returns what {@code dimension} adds to the join. In a left join, whose dimension has unique
   * keys, each match also retracts its fact from {@link #extendRun}.
   */
  Optional<SortedRun> joinRuns(SortedRun facts, SortedRun dimension) {
    int firstKey = columns.joinKeys().getFirst();
    boolean hasFewerFacts = facts.getRowCount() < dimension.getRowCount();
    RowRanges dimensionRanges =
        findRows(dimension, 0, hasFewerFacts ? facts.getKey(firstKey) : null);
    RowRanges factRanges = findRows(facts, firstKey, hasFewerFacts ? null : dimension.getKey(0));
    if (dimensionRanges.size() == 0 || factRanges.size() == 0) {
      return Optional.empty();
    }
    memory.reserveBytes(dimension.estimateWorkingBytes(dimensionRanges.getRowCount()));
    Dimension table =
        new Dimension(dimension.readRanges(dimensionRanges.splitIntoRows(Integer.MAX_VALUE)));
    Merger merger = new Merger();
    factRanges.forEachChunk(
        Batch.TARGET_ROW_COUNT, chunk -> table.joinRows(facts.readRanges(chunk), merger));
    Batch joined = merger.finish();
    return createRun(
        unmatchedAttributes == null ? joined : addRetractions(joined), table.attributes.getKeys());
  }

  /** Adds the negation of each row, with the attributes of an unmatched fact. */
  private Batch addRetractions(Batch matches) {
    Merger merger = new Merger();
    merger.addRows(matches);
    merger.addRows(
        new long[matches.getRowCount()],
        numberedLayout
            .negateRows(matches)
            .selectColumns(RowLayout.listIndexes(1, matches.getColumnCount())));
    return merger.finish();
  }

  /** Returns the rows whose key at {@code keyIndex} is a value of {@code values}, or all rows. */
  private static RowRanges findRows(SortedRun run, int keyIndex, @Nullable KeyColumn values) {
    List<KeyComparison> comparisons =
        values == null
            ? List.of()
            : List.of(
                new KeyComparison(
                    keyIndex,
                    KeyComparison.Kind.EQUAL,
                    values.selectRanks(Batch.createRowRange(0, values.getCardinality()))));
    return run.findRanges(comparisons, new BitSet());
  }

  /** Replaces the numbers in {@code numberedRows} by the rows of {@code attributes}. */
  private Optional<SortedRun> createRun(Batch numberedRows, Batch attributes) {
    int[] attributeRows = new int[numberedRows.getRowCount()];
    Arrays.setAll(attributeRows, row -> (int) numberedRows.getColumn(0).getLong(row));
    Batch selected = attributes.selectRows(attributeRows, attributeRows.length);
    Vector[] output = new Vector[joinedView.getBuildTypes().size()];
    for (int column = 0; column < output.length; column++) {
      output[column] =
          isAttribute(column)
              ? selected.getColumn(getSource(column) - columns.factKeyCount())
              : numberedRows.getColumn(1 + keptColumns.indexOf(getSource(column)));
    }
    Batch rows = Batch.of(attributeRows.length, output);
    memory.reserveBytes(rows.getRetainedBytes());
    return joinedView.createRun(rows, /* isBase= */ false);
  }

  private boolean isAttribute(int joinedColumn) {
    return joinedColumn < columns.sources().size()
        && columns.sources().get(joinedColumn) >= columns.factKeyCount();
  }

  private int getSource(int joinedColumn) {
    int measureIndex = joinedColumn - columns.sources().size();
    return measureIndex < 0
        ? columns.sources().get(joinedColumn)
        : columns.factKeyCount() + measureIndex;
  }

  /** Sums rows of {@link #numberedLayout}, and reserves the memory as it grows. */
  private final class Merger {
    private final Aggregator aggregator = numberedLayout.createMerger();
    private long reservedBytes;

    void addRows(long[] attributeIds, Batch keptValues) {
      addRows(numberRows(attributeIds, keptValues));
    }

    void addRows(Batch numberedRows) {
      RequestControl.checkCurrent();
      aggregator.addBatch(numberedRows);
      if (aggregator.getRetainedBytes() > reservedBytes) {
        memory.reserveBytes(aggregator.getRetainedBytes() - reservedBytes);
        reservedBytes = aggregator.getRetainedBytes();
      }
    }

    Batch finish() {
      return aggregator.finish();
    }
  }

  private static Batch numberRows(long[] attributeIds, Batch keptValues) {
    return Batch.of(attributeIds.length, Vector.wrap(Types.BIGINT, attributeIds))
        .appendColumns(keptValues);
  }

  /** Rows of the dimension in a hash table. A key has several if it changed, or is not unique. */
  private final class Dimension {
    /** Has {@link #unmatchedAttributes} at id 0. */
    private final KeyTable attributes;

    private final KeyTable keys;
    private final int[] attributeIds;
    private final Vector rowCounts;
    private final int[] firstRowsByKey;
    private final int[] nextRows;

    Dimension(Batch rows) {
      int keyCount = columns.joinKeys().size();
      Batch keyRows = rows.selectColumns(RowLayout.listIndexes(0, keyCount));
      Batch attributeRows =
          rows.selectColumns(RowLayout.listIndexes(keyCount, rows.getColumnCount() - 1));
      rowCounts = rows.getColumn(rows.getColumnCount() - 1);
      attributes =
          RowLayout.createKeyTable(
              unmatchedAttributes == null ? attributeRows.slice(0, 0) : unmatchedAttributes);
      attributeIds = attributes.addKeys(attributeRows);
      keys = RowLayout.createKeyTable(keyRows.slice(0, 0));
      int[] keyIds = keys.addKeys(keyRows);
      firstRowsByKey = new int[keys.size()];
      Arrays.fill(firstRowsByKey, -1);
      nextRows = new int[keyIds.length];
      for (int row = 0; row < keyIds.length; row++) {
        nextRows[row] = firstRowsByKey[keyIds[row]];
        firstRowsByKey[keyIds[row]] = row;
      }
    }

    void joinRows(Batch facts, Merger output) {
      int[] keyIds = keys.findKeys(facts.selectColumns(columns.joinKeys()));
      IntArrayList factRows = new IntArrayList(keyIds.length);
      IntArrayList dimensionRows = new IntArrayList(keyIds.length);
      for (int factRow = 0; factRow < keyIds.length; factRow++) {
        int row = keyIds[factRow] == KeyTable.ABSENT ? -1 : firstRowsByKey[keyIds[factRow]];
        for (; row >= 0; row = nextRows[row]) {
          factRows.add(factRow);
          dimensionRows.add(row);
        }
        if (factRows.size() >= Batch.TARGET_ROW_COUNT || factRow == keyIds.length - 1) {
          addMatches(facts, factRows.toIntArray(), dimensionRows.toIntArray(), output);
          factRows.clear();
          dimensionRows.clear();
        }
      }
    }

    private void addMatches(Batch facts, int[] factRows, int[] dimensionRows, Merger output) {
      long[] ids = new long[dimensionRows.length];
      Arrays.setAll(ids, index -> attributeIds[dimensionRows[index]]);
      Batch matches =
          numberRows(ids, facts.selectColumns(keptColumns).selectRows(factRows, factRows.length));
      output.addRows(
          Arrays.stream(dimensionRows).allMatch(row -> rowCounts.getLong(row) == 1)
              ? matches
              : numberedLayout.multiplyRows(
                  matches, rowCounts.select(dimensionRows, dimensionRows.length)));
    }
  }
}
