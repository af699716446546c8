package io.yardmaster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.expression.ScalarFunction;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ColumnVector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.TypeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Runs the test vectors of the protocol's appendix. */
class ProtocolVectorsTest {
  private static final Path PROTOCOL_DIRECTORY =
      Path.of(System.getProperty("yardmaster.root"), "protocol");
  private static final Pattern LINE =
      Pattern.compile("(\\w+)\\((.*)\\) -> (.*?)(?: # differs: .*)?");
  private static final Pattern VALUE =
      Pattern.compile(
          "(?:(?<kind>[A-Z]+)(?:\\((?<precision>\\d+),(?<scale>\\d+)\\))? )?(?<token>\"(?:[^\"\\\\]|\\\\.)*\"|[^\\s,()]+)");
  private static final ObjectMapper JSON = new ObjectMapper();

  @TestFactory
  Stream<DynamicTest> givesTheResultOfEachVector() throws IOException {
    return readLines().stream().map(line -> DynamicTest.dynamicTest(line, () -> checkVector(line)));
  }

  @Test
  void everyFunctionHasVectorsAndIsSpecified() throws IOException {
    List<String> lines = readLines();
    String specification = Files.readString(PROTOCOL_DIRECTORY.resolve("FUNCTIONS.md"));

    for (ScalarFunction function : BuiltInFunctions.REGISTRY.getFunctions()) {
      assertThat(lines)
          .as(function.name())
          .anyMatch(line -> line.startsWith(function.name() + "("));
      assertThat(specification).containsPattern("`" + function.name() + "[(`]");
    }
  }

  private static void checkVector(String line) {
    Matcher parts = LINE.matcher(line);
    assertThat(parts.matches()).as(line).isTrue();
    List<Constant> arguments = parseValues(parts.group(2));
    Constant expected = parseValues(parts.group(3)).getFirst();
    Supplier<Object> evaluation = () -> evaluate(parts.group(1), arguments, expected.type());

    if (parts.group(3).endsWith(" ERROR")) {
      assertThatThrownBy(evaluation::get, "%s", line)
          .hasFieldOrPropertyWithValue("status", Status.EVALUATION_ERROR);
    } else if (expected.value() instanceof Double number && Double.isFinite(number)) {
      assertThat((Double) evaluation.get())
          .as("%s", line)
          .isCloseTo(number, withinPercentage(1e-12));
    } else {
      assertThat(evaluation.get()).as("%s", line).isEqualTo(expected.value());
    }
  }

  private static Object evaluate(String name, List<Constant> arguments, DataType type) {
    return switch (name) {
      case "encode" -> encodeAndDecode(arguments);
      case "bucket", "stream" -> {
        int count = Math.toIntExact((Long) arguments.getFirst().value());
        Batch keys = createRows(arguments.subList(1, arguments.size()));
        yield (long)
            (name.equals("bucket")
                    ? BucketHash.getBuckets(keys, count)
                    : BucketHash.getStreams(keys, count))
                [0];
      }
      default -> callFunction(name, arguments, type);
    };
  }

  /** Calls the function on literals, through the flat form, and on columns, which must agree. */
  private static Object callFunction(String name, List<Constant> arguments, DataType type) {
    Expr onLiterals =
        ExpressionCodec.decode(
            ExpressionCodec.encode(new Call(name, type, List.copyOf(arguments))));
    Object result = BuiltInFunctions.COMPILER.evaluateConstant(onLiterals).value();

    boolean takesUnit =
        List.of("date_trunc", "date_add", "date_sub", "timestampdiff").contains(name);
    List<Expr> columns = new ArrayList<>();
    for (Constant argument : arguments) {
      boolean isUnit = takesUnit && Types.isString(argument.type());
      columns.add(isUnit ? argument : new ColumnReference(columns.size(), argument.type()));
    }
    Vector results =
        BuiltInFunctions.COMPILER
            .compile(new Call(name, type, columns), Expr.getTypes(arguments))
            .evaluate(createRows(arguments));
    assertThat(results.getType()).isEqualTo(type);
    assertThat(results.getObject(1)).isEqualTo(result);
    return result;
  }

  private static String encodeAndDecode(List<Constant> values) {
    DataType type = values.getFirst().type();
    Object[] objects = values.stream().map(Constant::value).toArray();
    ColumnBatch encoded = BatchCodec.encode(Batch.of(objects.length, Vector.of(type, objects)));
    Vector decoded = BatchCodec.decode(encoded, List.of(type)).getColumn(0);
    assertThat(IntStream.range(0, objects.length).mapToObj(decoded::getObject))
        .containsExactly(objects);
    ColumnVector column = encoded.getColumns(0);
    return Stream.of(column.getValidity(), column.getValues(), column.getOffsets())
        .map(buffer -> HexFormat.of().formatHex(buffer.toByteArray()))
        .collect(Collectors.joining("/"));
  }

  private static Batch createRows(List<Constant> values) {
    BatchBuilder rows = new BatchBuilder(Expr.getTypes(values));
    Object[] row = values.stream().map(Constant::value).toArray();
    rows.appendValues(row);
    rows.appendValues(row);
    return rows.build();
  }

  private static List<Constant> parseValues(String text) {
    return VALUE.matcher(text).results().map(ProtocolVectorsTest::parseValue).toList();
  }

  private static Constant parseValue(MatchResult match) {
    String token = match.group("token");
    DataType type = token.startsWith("\"") ? Types.STRING : Types.BIGINT;
    if (match.group("precision") != null) {
      type =
          Types.createDecimal(
              Integer.parseInt(match.group("precision")), Integer.parseInt(match.group("scale")));
    } else if (match.group("kind") != null) {
      type = DataType.newBuilder().setKind(TypeKind.valueOf(match.group("kind"))).build();
    }
    if (token.equals("NULL") || token.equals("ERROR")) {
      return new Constant(type, null);
    }
    try {
      String text = token.startsWith("\"") ? JSON.readValue(token, String.class) : token;
      return new Constant(type, Objects.requireNonNull(TextCodec.parseExact(text, type), token));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> readLines() throws IOException {
    List<String> lines = new ArrayList<>();
    try (var files = Files.newDirectoryStream(PROTOCOL_DIRECTORY.resolve("vectors"), "*.txt")) {
      for (Path file : files) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    lines.removeIf(String::isEmpty);
    return lines;
  }
}
