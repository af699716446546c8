package io.yardmaster.engine.function;

import static io.yardmaster.engine.RandomValues.TYPES;
import static io.yardmaster.engine.RandomValues.listValues;
import static io.yardmaster.engine.function.BuiltInFunctions.COMPILER;
import static io.yardmaster.engine.function.BuiltInFunctions.REGISTRY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.RandomValues;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.expression.Parameter;
import io.yardmaster.engine.expression.ResultRule;
import io.yardmaster.engine.expression.ScalarFunction;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Casts;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class FunctionPropertiesTest {
  private final RandomValues random = new RandomValues(1);

  @TestFactory
  Stream<DynamicTest> givesValidValuesThatDoNotDependOnOtherRows() {
    return REGISTRY.getFunctions().stream()
        .filter(function -> !function.name().equals("raise_error"))
        .map(
            function ->
                DynamicTest.dynamicTest(
                    function.name(),
                    () -> {
                      int resultCount = 0;
                      for (int attempt = 0; attempt < 300; attempt++) {
                        resultCount += checkRandomCall(function) ? 1 : 0;
                      }
                      assertThat(resultCount).as(function.name()).isPositive();
                    }));
  }

  @Test
  void castsVectorsLikeSingleValues() {
    for (int attempt = 0; attempt < 50_000; attempt++) {
      Vector input = random.drawVector(random.drawElement(TYPES), 1);
      DataType target = random.drawElement(TYPES);
      Object expected =
          input.isNull(0) ? null : Casts.cast(input.getObject(0), input.getType(), target);

      assertThat(callFunction("cast", target, input).getObject(0))
          .as("%s as %s", input.getText(0), Types.format(target))
          .isEqualTo(expected);
    }
  }

  @Test
  void filtersLikeTheComparisonFunctions() {
    List<String> names =
        List.of("equal", "not_equal", "less", "less_or_equal", "greater", "greater_or_equal");
    for (int attempt = 0; attempt < 20_000; attempt++) {
      DataType type = random.drawElement(TYPES);
      Batch rows = Batch.of(4, random.drawVector(type, 4));
      Expr predicate =
          REGISTRY.createCall(
              random.drawElement(names),
              new ColumnReference(0, type),
              new Constant(type, random.drawValue(type)));
      Vector results = COMPILER.compile(predicate, List.of(type)).evaluate(rows);

      assertThat(COMPILER.compileFilter(predicate, List.of(type)).findRows(rows))
          .isEqualTo(IntStream.range(0, 4).filter(results::getBoolean).toArray());
    }
  }

  @Test
  void computesDecimalsLikeBigDecimal() {
    List<DataType> types = TYPES.stream().filter(Types::isDecimal).toList();
    Map<String, BinaryOperator<BigDecimal>> operations =
        new TreeMap<>(
            Map.of(
                "add",
                BigDecimal::add,
                "subtract",
                BigDecimal::subtract,
                "multiply",
                BigDecimal::multiply));
    for (int attempt = 0; attempt < 5000; attempt++) {
      Vector left = random.drawVector(random.drawElement(types), 1);
      Vector right = random.drawVector(random.drawElement(types), 1);
      DataType type = random.drawElement(types);
      if (left.isNull(0) || right.isNull(0)) {
        continue;
      }
      operations.forEach(
          (name, operation) -> {
            BigDecimal expected =
                operation
                    .apply(left.getDecimal(0), right.getDecimal(0))
                    .setScale(type.getScale(), RoundingMode.HALF_UP);
            if (expected.precision() > type.getPrecision()) {
              assertThatThrownBy(() -> callFunction(name, type, left, right))
                  .hasMessageContaining("out of range");
            } else {
              assertThat(callFunction(name, type, left, right).getDecimal(0)).isEqualTo(expected);
            }
          });
    }
  }

  @Test
  void parsesEveryTextFormBack() {
    for (DataType type : TYPES) {
      for (Object value : listValues(random.drawVector(type, 200))) {
        if (value != null) {
          assertThat(TextCodec.parseExact(TextCodec.format(value, type), type)).isEqualTo(value);
          assertThat(Values.fromLiteral(Values.toLiteral(value, type), type)).isEqualTo(value);
        }
      }
    }
  }

  @Test
  void exactParsingRefusesToDropPartOfAValue() {
    assertThat(TextCodec.parseExact("1.5", Types.INT)).isNull();
    assertThat(TextCodec.parseExact("1.0", Types.INT)).isEqualTo(1L);
    assertThat(TextCodec.parseExact("2", Types.BOOLEAN)).isNull();
    assertThat(TextCodec.parseExact("2024-02-29 00:00:01", Types.DATE)).isNull();
  }

  @Test
  void computesLongStringsInParts() {
    Vector counts = Vector.of(Types.BIGINT, 1_000_000L).repeat(0, 10);

    Vector results =
        callFunction("repeat", Types.STRING, Vector.of(Types.STRING, "x").repeat(0, 10), counts);

    assertThat(listValues(results)).hasSize(10).containsOnly("x".repeat(1_000_000));
  }

  /** Returns false if the call ended in one of the protocol's errors. */
  private boolean checkRandomCall(ScalarFunction function) {
    List<Expr> arguments = drawArguments(function.signature());
    List<DataType> types = Expr.getTypes(arguments);
    Batch rows =
        Batch.of(3, types.stream().map(type -> random.drawVector(type, 3)).toArray(Vector[]::new));
    Evaluator evaluator;
    Vector results;
    DataType type;
    try {
      type =
          function.resultRule() instanceof ResultRule.Declared
              ? random.drawElement(TYPES)
              : function.resultRule().inferType(arguments);
      evaluator = COMPILER.compile(new Call(function.name(), type, arguments), types);
      results = evaluator.evaluate(rows);
    } catch (EngineException _) {
      return false;
    }
    Batch decoded = BatchCodec.decode(BatchCodec.encode(Batch.of(3, results)), List.of(type));
    for (int row = 0; row < 3; row++) {
      assertThat(evaluator.evaluate(rows.slice(row, row + 1)).getObject(0))
          .as(function.name())
          .isEqualTo(decoded.getColumn(0).getObject(row));
    }
    assertThat(evaluator.evaluate(rows.slice(0, 0)).size()).isZero();
    return true;
  }

  private List<Expr> drawArguments(Signature signature) {
    int count =
        random.drawElement(
            IntStream.range(0, 6).filter(signature::acceptsArgumentCount).boxed().toList());
    DataType sharedType = random.drawElement(TYPES);
    List<Expr> arguments = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Parameter parameter = signature.getParameter(index, count);
      DataType type =
          parameter == Parameter.T
              ? sharedType
              : random.drawElement(TYPES.stream().filter(parameter::accepts).toList());
      arguments.add(
          random.drawInteger(3) == 0
              ? new Constant(type, random.drawValue(type))
              : new ColumnReference(index, type));
    }
    return arguments;
  }

  private static Vector callFunction(String name, DataType type, Vector... columns) {
    List<Expr> arguments = new ArrayList<>();
    for (Vector column : columns) {
      arguments.add(new ColumnReference(arguments.size(), column.getType()));
    }
    return COMPILER
        .compile(new Call(name, type, arguments), Expr.getTypes(arguments))
        .evaluate(Batch.of(columns[0].size(), columns));
  }
}
