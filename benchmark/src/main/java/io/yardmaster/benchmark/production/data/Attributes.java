package io.yardmaster.benchmark.production.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The columns that only whole-row look-ups read. A row copies each block of eight from one of 2,048
 * formatted variants, so a body costs little more than copying its bytes. Thread-safe.
 */
public final class Attributes {
  public static final int MAX_COUNT = 400;
  static final int BLOCK_SIZE = 8;
  private static final int VARIANT_COUNT = 2048;
  private static final int NULL_PERCENT = 10;

  private enum Type {
    PRICE("DECIMAL(12,2)"),
    COORDINATE("DOUBLE"),
    FLAG("BOOLEAN"),
    IDENTIFIER("VARCHAR(36)"),
    CODE("VARCHAR(16)"),
    TIME("DATETIME"),
    ADDRESS("VARCHAR(96)"),
    QUANTITY("INT");

    private final String sqlType;

    Type(String sqlType) {
      this.sqlType = sqlType;
    }
  }

  private static final ImmutableList<Type> LEADING_TYPES =
      ImmutableList.of(Type.PRICE, Type.COORDINATE, Type.COORDINATE, Type.FLAG, Type.IDENTIFIER);
  private static final ImmutableList<Type> REPEATED_TYPES =
      ImmutableList.of(Type.ADDRESS, Type.QUANTITY, Type.PRICE, Type.CODE, Type.TIME);
  private static final ImmutableList<String> STREETS =
      ImmutableList.of(
          "Harbor road",
          "Dock 4, gate",
          "Pier \"North\"",
          "Münchner Straße",
          "O'Hare cargo",
          "東京都港区",
          "Rue de l'Été",
          "Склад 📦");

  /** The text of a block, with a leading comma, and the offset after each of its values. */
  private record Variant(byte[] text, int[] endOffsets) {}

  private final DataClock clock;
  private final boolean isPlain;
  private final AtomicReferenceArray<@Nullable Variant> variants =
      new AtomicReferenceArray<>(2 * VARIANT_COUNT * MAX_COUNT / BLOCK_SIZE);

  /** Plain attributes have no quotes, commas, negative numbers or non-ASCII text. */
  public Attributes(DataClock clock, boolean isPlain) {
    this.clock = clock;
    this.isPlain = isPlain;
  }

  boolean isPlain() {
    return isPlain;
  }

  static String formatName(int index) {
    return "attribute_" + (index + 1);
  }

  static String getType(int index) {
    return findType(index).sqlType;
  }

  /** Appends the first {@code count} attributes of {@code row}, which its load has just written. */
  void appendValues(TextBuffer text, Row row, int count, boolean isJson) {
    for (int block = 0; block * BLOCK_SIZE < count; block++) {
      int variantIndex = selectVariant(row, row.revision, block);
      int slot = (block * VARIANT_COUNT + variantIndex) * 2 + (isJson ? 1 : 0);
      Variant variant = variants.get(slot);
      if (variant == null) {
        variant = formatVariant(block, variantIndex, isJson);
        variants.set(slot, variant);
      }
      text.append(
          variant.text(),
          variant.endOffsets()[Math.min(BLOCK_SIZE, count - block * BLOCK_SIZE) - 1]);
    }
  }

  /** Returns the value that the load with {@code revision} wrote, or null for NULL. */
  @Nullable String getValue(Row row, int revision, int index) {
    return generateValue(index, selectVariant(row, revision, index / BLOCK_SIZE));
  }

  private static int selectVariant(Row row, int revision, int block) {
    return (int) HashCommon.murmurHash3(row.keyHash + ((long) revision << 8) + block)
        & (VARIANT_COUNT - 1);
  }

  private Variant formatVariant(int block, int variantIndex, boolean isJson) {
    TextBuffer text = new TextBuffer(isJson ? 256 : 128);
    int[] endOffsets = new int[BLOCK_SIZE];
    for (int position = 0; position < BLOCK_SIZE; position++) {
      int index = block * BLOCK_SIZE + position;
      String value = generateValue(index, variantIndex);
      String field =
          isJson ? formatJsonField(index, value, variantIndex % 4 == 0) : formatCsvField(value);
      endOffsets[position] = text.append(',').append(field.getBytes(UTF_8)).length();
    }
    return new Variant(text.toByteBuffer().array(), endOffsets);
  }

  private static String formatCsvField(@Nullable String value) {
    if (value == null) {
      return "\\N";
    }
    return value.contains(",") || value.contains("\"")
        ? '"' + value.replace("\"", "\"\"") + '"'
        : value;
  }

  private static String formatJsonField(
      int index, @Nullable String value, boolean escapesNonAscii) {
    String key = '"' + formatName(index) + "\":";
    if (value == null || !(getType(index).startsWith("VARCHAR") || findType(index) == Type.TIME)) {
      return key + value;
    }
    List<String> characters = new ArrayList<>();
    value
        .replace("\"", "\\\"")
        .chars()
        .forEach(
            unit ->
                characters.add(
                    escapesNonAscii && unit > 127
                        ? "\\u%04x".formatted(unit)
                        : String.valueOf((char) unit)));
    return key + '"' + String.join("", characters) + '"';
  }

  private static Type findType(int index) {
    return index < LEADING_TYPES.size()
        ? LEADING_TYPES.get(index)
        : REPEATED_TYPES.get(index % REPEATED_TYPES.size());
  }

  private @Nullable String generateValue(int index, int variantIndex) {
    SplittableRandom random = new SplittableRandom((long) index * VARIANT_COUNT + variantIndex);
    if (index >= LEADING_TYPES.size() && random.nextInt(100) < NULL_PERCENT) {
      return null;
    }
    int sign = isPlain || random.nextInt(4) > 0 ? 1 : -1;
    return switch (findType(index)) {
      case PRICE -> BigDecimal.valueOf(sign * random.nextLong(1_000_000), 2).toPlainString();
      case COORDINATE -> BigDecimal.valueOf(sign * random.nextLong(180_000_000), 6).toPlainString();
      case FLAG -> Boolean.toString(random.nextInt(10) == 0);
      case IDENTIFIER -> new UUID(random.nextLong(), random.nextLong()).toString();
      case CODE -> "C" + random.nextInt(500);
      case TIME -> clock.formatTime(-random.nextInt(14 * DataClock.DAY_SECONDS));
      case ADDRESS ->
          STREETS.get(isPlain ? 0 : random.nextInt(STREETS.size())) + " " + random.nextInt(10_000);
      case QUANTITY -> Integer.toString(sign * random.nextInt(1_000_000));
    };
  }
}
