package io.yardmaster.ingest.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.ingest.format.TextRow;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.metadata.proto.ColumnDefinition;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The texts that replace the fields which a row lacks. They are computed on first use. */
final class FieldDefaults {
  private final ColumnMapping mapping;
  private final Instant startTime;
  private final ZoneId timeZone;
  private final Map<Integer, Optional<byte[]>> textsByField = new HashMap<>();

  /** The fields whose absence is not simply NULL. */
  private int @Nullable [] affectedFields;

  FieldDefaults(ColumnMapping mapping, Instant startTime, ZoneId timeZone) {
    this.mapping = mapping;
    this.startTime = startTime;
    this.timeZone = timeZone;
  }

  /** Returns UTF-8, or null for NULL. */
  byte @Nullable [] getText(int field) {
    return textsByField
        .computeIfAbsent(field, _ -> mapping.findDefaultSource(field).flatMap(this::formatDefault))
        .orElse(null);
  }

  /** Supplies the missing fields of {@code row}, which is the last one in {@code block}. */
  void completeLastRow(TextRow row, InputBlock block) {
    if (affectedFields == null) {
      affectedFields =
          IntStream.range(0, mapping.getFields().names().size())
              .filter(field -> mapping.isSequenceSource(field) || getText(field) != null)
              .toArray();
    }
    for (int field : affectedFields) {
      if (!row.isPresent(field)) {
        block.texts.setValue(field, getText(field));
        if (mapping.isSequenceSource(field)) {
          block.unsequencedRows.set(block.texts.getRowCount() - 1);
        }
      }
    }
  }

  private Optional<byte[]> formatDefault(ColumnDefinition column) {
    return Optional.ofNullable(RowConverter.getDefault(column, startTime, timeZone))
        .map(value -> TextCodec.format(value, column.getColumn().getType()).getBytes(UTF_8));
  }
}
