package io.yardmaster.ingest.stream;

import com.google.common.base.CharMatcher;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.KeyModel;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Refuses a header columns whose names are probably mistakes. */
record MappingCheck(
    Table table, StreamLoadOptions options, FieldSlots slots, DeleteMarkers markers) {
  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'");

  void checkMapping() {
    checkUnusedFields();
    checkOmittedColumns();
  }

  /** An unused input field is a placeholder, but an unused derived one is a misspelled column. */
  private void checkUnusedFields() {
    if (slots.getColumns().isEmpty()) {
      throw FieldSlots.createError(
          "The header columns names no column of table '%s'".formatted(table.name()));
    }
    slots
        .getSlotsByName()
        .forEach(
            (name, slot) -> {
              if (slot >= slots.getFieldCount()
                  && slot < slots.getFieldCount() + slots.getDerivedFields().size()
                  && !slots.isUsed(slot)) {
                throw FieldSlots.createError(
                    "The header columns assigns to the unknown column " + name);
              }
              if (slot < slots.getFieldCount()
                  && !slots.isUsed(slot)
                  && InputFields.isDeleteMarker(name)
                  && table.definition().hasDeleteMarkerColumnId()
                  && slots.findMarkerSlot() < 0) {
                throw FieldSlots.createError(
                    "The header columns lists %1$s, which deletes no row; add __DORIS_DELETE_SIGN__=%1$s"
                        .formatted(name));
              }
            });
  }

  /** A misspelled name is a placeholder, and rows without their key would replace each other. */
  private void checkOmittedColumns() {
    TableDefinition definition = table.definition();
    List<String> placeholders =
        IntStream.range(0, slots.getFieldCount())
            .filter(slot -> !slots.isUsed(slot) && !markers.isIgnoredMarker(slot))
            .mapToObj(slots::getName)
            .toList();
    List<ColumnDefinition> keys =
        definition.getColumnsList().subList(0, definition.getKeyColumnCount());
    if (definition.getKeyModel() != KeyModel.DUPLICATE
        && !options.mapping().partial()
        && (!placeholders.isEmpty() || Collections.disjoint(keys, slots.getColumns()))) {
      for (ColumnDefinition key : keys) {
        if (!slots.getColumns().contains(key)
            && key.getColumn().getNullable()
            && RowConverter.getDefault(key, Instant.EPOCH, options.timeZone()) == null) {
          throw FieldSlots.createError(
              "The header columns lacks the key column %1$s; list it, or assign %1$s=NULL"
                  .formatted(key.getName()));
        }
      }
    }
    for (String name : placeholders) {
      if (table
          .findColumn(QUOTES.trimFrom(name))
          .filter(column -> !slots.getColumns().contains(column))
          .isPresent()) {
        throw FieldSlots.createError(
            "The header columns has quotes around the column %s; use backticks or none"
                .formatted(name));
      }
    }
  }
}
