package io.yardmaster.storagenode.model;

import static io.yardmaster.storagenode.harness.TestMessages.MARKER;
import static io.yardmaster.storagenode.harness.TestMessages.SEQUENCE;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createColumn;
import static io.yardmaster.storagenode.harness.TestMessages.createCondition;
import static io.yardmaster.storagenode.harness.TestMessages.createSchema;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Draws a schema, and then writes and conditions from small domains, so that keys collide. */
final class WriteGenerator {
  private static final DataType WIDE_DECIMAL = Types.createDecimal(38, 2);
  private static final List<DataType> SUM_TYPES = List.of(Types.BIGINT, Types.DOUBLE, WIDE_DECIMAL);
  private static final List<DataType> TYPES =
      List.of(
          Types.BIGINT,
          Types.BIGINT,
          Types.STRING,
          Types.STRING,
          Types.SMALLINT,
          Types.DATE,
          Types.FLOAT,
          Types.DOUBLE,
          WIDE_DECIMAL);
  private static final List<String> STRING_PREFIXES =
      List.of("", "\0", "é", "shipment", "shipment-number-");

  private final Random random;
  private final List<Column> columns = new ArrayList<>();
  private final Schema schema;
  private final int domainSize;

  WriteGenerator(Random random, KeyModel keyModel) {
    this.random = random;
    domainSize = pick(List.of(3, 20, 2000));
    int keyColumnCount = random.nextInt(keyModel == KeyModel.DUPLICATE ? 0 : 1, 4);
    while (columns.size() < keyColumnCount) {
      columns.add(createColumn(10 + columns.size(), pick(TYPES)));
    }
    if (keyModel == KeyModel.UNIQUE) {
      columns.addAll(random.nextBoolean() ? List.of(MARKER, SEQUENCE) : List.of(MARKER));
    }
    for (int index = 0; index < 5; index++) {
      Aggregation aggregation =
          Aggregation.forNumber(keyModel == KeyModel.AGGREGATE ? random.nextInt(1, 6) : 0);
      DataType type = pick(aggregation == Aggregation.SUM ? SUM_TYPES : TYPES);
      columns.add(
          createColumn(
              10 + columns.size(),
              type,
              aggregation,
              aggregation == Aggregation.SUM ? null : drawValue(type)));
    }
    // The schema lacks the last two columns, as if they had been added later.
    schema = createSchema(keyModel, keyColumnCount, columns.subList(0, columns.size() - 2));
  }

  Schema getSchema() {
    return schema;
  }

  List<Column> getColumns() {
    return columns;
  }

  Write drawWrite() {
    int keyColumnCount = schema.getKeyColumnCount();
    if (random.nextInt(12) == 0) {
      List<Column> testable =
          schema.getKeyModel() == KeyModel.DUPLICATE ? columns : columns.subList(0, keyColumnCount);
      return new Write(
          allocateId(),
          List.of(),
          false,
          List.of(),
          Stream.generate(() -> drawCondition(pick(testable), drawOperator())).limit(2).toList());
    }
    List<Column> written = new ArrayList<>(columns);
    if (random.nextInt(3) == 0) {
      Collections.shuffle(written.subList(keyColumnCount, written.size()), random);
      written.subList(random.nextInt(keyColumnCount, written.size()), written.size()).clear();
    }
    int rowCount = random.nextInt(15) == 0 ? random.nextInt(6000) : random.nextInt(8);
    List<List<Object>> rows =
        Stream.generate(() -> written.stream().map(column -> drawValue(column.getType())).toList())
            .limit(rowCount)
            .toList();
    return new Write(
        allocateId(),
        written,
        schema.getKeyModel() == KeyModel.UNIQUE
            && written.size() < columns.size()
            && random.nextInt(4) > 0,
        rows,
        List.of());
  }

  /** Returns conditions on leading columns, mostly of the kind that a scan can seek by. */
  List<DeleteCondition> drawScanConditions() {
    return columns.subList(0, random.nextInt(1, 4)).stream()
        .map(
            column ->
                drawCondition(
                    column,
                    pick(
                        List.of(
                            DeleteCondition.Operator.EQUAL,
                            DeleteCondition.Operator.IN,
                            drawOperator()))))
        .toList();
  }

  private DeleteCondition.Operator drawOperator() {
    return DeleteCondition.Operator.forNumber(random.nextInt(1, 11));
  }

  private DeleteCondition drawCondition(Column column, DeleteCondition.Operator operator) {
    int valueCount =
        switch (operator) {
          case IS_NULL, IS_NOT_NULL -> 0;
          case IN, NOT_IN -> random.nextInt(1, 5);
          default -> 1;
        };
    return createCondition(
        column,
        operator,
        Stream.generate(() -> drawValue(column.getType())).limit(valueCount).toArray());
  }

  private Object drawValue(DataType type) {
    if (random.nextInt(8) == 0) {
      return null;
    }
    long number = random.nextInt(random.nextBoolean() ? 3 : domainSize) - 1L;
    boolean isExtreme = random.nextInt(20) == 0;
    return switch (type.getKind()) {
      case BOOLEAN -> random.nextInt(4) == 0;
      case BIGINT -> isExtreme ? pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE)) : number;
      case DATE -> LocalDate.ofEpochDay(number);
      case STRING -> pick(STRING_PREFIXES) + (number == 0 ? "" : Long.toString(number));
      // Sums of these are exact in any order.
      case FLOAT, DOUBLE -> isExtreme ? pick(List.of(-0.0, Double.NaN)) : number / 4.0;
      case DECIMAL ->
          new BigDecimal(
              BigInteger.valueOf(number)
                  .multiply(BigInteger.valueOf(isExtreme ? Long.MAX_VALUE : 1)),
              type.getScale());
      default -> number;
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
