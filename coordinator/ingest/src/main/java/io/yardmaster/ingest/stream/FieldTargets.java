package io.yardmaster.ingest.stream;

import io.yardmaster.engine.type.Types;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.format.InputFields.Target;
import io.yardmaster.ingest.format.InputFormat;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.ingest.stream.ColumnMapping.FieldVariant;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides the {@link Target} for which the parser renders each field of a JSON row as text. */
record FieldTargets(
    Table table, InputFormat format, FieldSlots slots, @Nullable HeaderExpression whereCondition) {
  InputFields describeFields(FieldNames fieldNames) {
    // A field gets the target of the columns that copy it if all readers agree. Otherwise those
    // columns need a FieldVariant.
    Map<Integer, Target> targetsBySlot = new HashMap<>();
    for (int index = 0; readsJson() && index < slots.getColumns().size(); index++) {
      targetsBySlot.merge(
          slots.findCopiedSlot(slots.getColumnSlots().get(index)),
          getTarget(slots.getColumns().get(index)),
          (first, second) -> first == second ? first : Target.OTHER);
    }
    Stream.concat(
            slots.getDerivedFields().stream().filter(field -> !field.isCopy()),
            Stream.ofNullable(whereCondition))
        .flatMapToInt(HeaderExpression::getInputSlots)
        .forEach(slot -> targetsBySlot.put(slots.findCopiedSlot(slot), Target.OTHER));
    List<Target> targets = new ArrayList<>();
    for (int slot = 0; slot < slots.getFieldCount(); slot++) {
      targets.add(
          table
              .findColumn(slots.getName(slot))
              .map(FieldTargets::getTarget)
              .orElse(targetsBySlot.getOrDefault(slot, Target.OTHER)));
    }
    return new InputFields(fieldNames.names(), fieldNames.explicit(), targets);
  }

  /** The field of a JSON column is a document, which other columns copy unchanged. */
  List<FieldVariant> findFieldVariants(InputFields fields) {
    List<FieldVariant> variants = new ArrayList<>();
    for (int index = 0; readsJson() && index < slots.getColumns().size(); index++) {
      int slot = slots.findCopiedSlot(slots.getColumnSlots().get(index));
      Target target = getTarget(slots.getColumns().get(index));
      if (slot < slots.getFieldCount() && target != Target.OTHER) {
        Target fieldTarget = fields.targets().get(slot);
        if (fieldTarget != target && fieldTarget != Target.JSON_COLUMN) {
          variants.add(new FieldVariant(slot, target, index));
        }
      }
    }
    return variants;
  }

  static Target getTarget(ColumnDefinition column) {
    if (!column.getColumn().getType().equals(Types.STRING)) {
      return Target.OTHER;
    }
    return ColumnValues.holdsJson(column) ? Target.JSON_COLUMN : Target.TEXT_COLUMN;
  }

  private boolean readsJson() {
    return format instanceof InputFormat.Json;
  }
}
