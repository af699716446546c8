package io.yardmaster.ingest.stream;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.metadata.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** Rejects the rows that a field marks as deleted, but that the load would store. */
final class DeleteMarkers {
  private final Table table;
  private final FieldSlots slots;

  /** The slots from which columns get their values, except the sources of the delete marker. */
  private final BitSet dataSources = new BitSet();

  /** The slots that an expression for the delete marker interprets, instead of copying them. */
  private final BitSet interpretedMarkerSources = new BitSet(0);

  /** The slot of the table's delete marker, or -1. */
  private final int markerSlot;

  /** The slots that can mark a row as deleted without deleting it. */
  private final List<Integer> ignoredMarkerSlots = new ArrayList<>();

  /** The index of the delete marker in a converted batch, or -1. */
  private final int convertedMarkerIndex;

  /** Call it before the header where is bound, because a filter on a marker deletes no row. */
  DeleteMarkers(Table table, StreamLoadOptions options, FieldSlots slots) {
    this.table = table;
    this.slots = slots;
    markerSlot = slots.findMarkerSlot();
    convertedMarkerIndex =
        Iterables.indexOf(
            RowConverter.getWrittenColumns(
                table.definition(), slots.getColumns(), options.mapping().partial()),
            column ->
                table.definition().hasDeleteMarkerColumnId()
                    && column.getColumn().getColumnId()
                        == table.definition().getDeleteMarkerColumnId());
    findIgnoredMarkers(options.strict());
  }

  /** A placeholder may discard a marker only if the marked row would overwrite no stored one. */
  void declareMarker(int fieldIndex) {
    if (!dataSources.get(fieldIndex) && table.definition().hasDeleteMarkerColumnId()) {
      ignoredMarkerSlots.add(fieldIndex);
    }
  }

  boolean isIgnoredMarker(int slot) {
    return ignoredMarkerSlots.contains(slot);
  }

  /** Returns whether a row of {@code converted} deletes its key. */
  IntPredicate createDeletionTest(Batch converted) {
    return row ->
        convertedMarkerIndex >= 0 && converted.getColumn(convertedMarkerIndex).getBoolean(row);
  }

  void rejectIgnoredDeletions(EvaluatedBlock evaluated, IntPredicate isDeletion) {
    Batch slotRows = evaluated.slotRows();
    RowSelection selection = evaluated.selection();
    BiConsumer<Integer, String> requireDeletion =
        (row, marker) -> {
          if (!isDeletion.test(row)) {
            selection.rejectRow(row, InputFields.describeIgnoredDeletion(marker));
          }
        };
    evaluated.input().unreadMarkersByRow.forEach(requireDeletion);
    for (int slot : ignoredMarkerSlots) {
      for (int row = 0; row < slotRows.getRowCount(); row++) {
        String marker = Objects.toString(slotRows.getColumn(slot).getText(row), "");
        // An expression that expects a number can return NULL for a word, but can always read 1.
        boolean isInterpreted =
            interpretedMarkerSources.get(slot)
                && (!slotRows.getColumn(markerSlot).isNull(row) || marker.strip().equals("1"));
        if (!isInterpreted && InputFields.marksDeletion(marker)) {
          requireDeletion.accept(row, slots.getName(slot));
        }
      }
    }
  }

  private void findIgnoredMarkers(boolean strict) {
    slots.getColumnSlots().stream()
        .filter(slot -> slot != markerSlot)
        .forEach(slot -> slots.addSources(slot, dataSources));
    slots.findExpression(slots.findCopiedSlot(markerSlot)).stream()
        .flatMapToInt(HeaderExpression::getInputSlots)
        .forEach(slot -> slots.addSources(slot, interpretedMarkerSources));
    BitSet markerSources = new BitSet();
    slots.addSources(markerSlot, markerSources);
    dataSources.andNot(markerSources);
    for (int slot = 0; slot < slots.getSlotCount(); slot++) {
      // Without strict_mode, a marker that is no BOOLEAN becomes NULL.
      if (InputFields.isDeleteMarker(slots.getName(slot))
          && !dataSources.get(slot)
          && (slot != markerSlot || !strict)) {
        ignoredMarkerSlots.add(slot);
      }
    }
  }
}
