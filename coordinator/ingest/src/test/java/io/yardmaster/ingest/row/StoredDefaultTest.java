package io.yardmaster.ingest.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Converts values for columns whose default only release 0.1.0 accepted. */
class StoredDefaultTest {
  private final List<String> rejections = new ArrayList<>();

  static Stream<Arguments> listDefaults() {
    return Stream.of(
        Arguments.of("double", Types.DOUBLE, Double.POSITIVE_INFINITY, "-Infinity"),
        Arguments.of("double", Types.DOUBLE, Double.NaN, "Infinity"),
        Arguments.of("float", Types.FLOAT, Double.NEGATIVE_INFINITY, "NaN"),
        Arguments.of("json", Types.STRING, "none", "{"),
        Arguments.of("json", Types.STRING, "", "{"));
  }

  @ParameterizedTest
  @MethodSource("listDefaults")
  void acceptsTheDefaultAndNoOtherInvalidValue(
      String declaredType, DataType type, Object defaultValue, String invalidText) {
    ColumnDefinition.Builder column =
        ColumnDefinition.newBuilder().setName("v").setDeclaredType(declaredType);
    column.getColumnBuilder().setType(type).setDefaultValue(Values.toLiteral(defaultValue, type));
    ColumnConverter converter =
        new ColumnConverter(column.build(), ZoneOffset.UTC, /* strict= */ true);

    assertThat(convertValue(converter, type, defaultValue)).isEqualTo(defaultValue);
    assertThat(convertValue(converter, Types.STRING, TextCodec.format(defaultValue, type)))
        .isEqualTo(defaultValue);
    assertThat(rejections).isEmpty();

    assertThat(convertValue(converter, Types.STRING, invalidText)).isNotEqualTo(invalidText);
    assertThat(rejections).singleElement().asString().contains(invalidText);
  }

  private @Nullable Object convertValue(ColumnConverter converter, DataType type, Object value) {
    return converter
        .convertValues(
            new InputColumn.Computed(Vector.of(type, value)),
            new RowSelection((_, reason) -> rejections.add(reason)),
            _ -> false)
        .getObject(0);
  }
}
