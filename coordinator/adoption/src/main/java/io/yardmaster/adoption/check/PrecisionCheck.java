package io.yardmaster.adoption.check;

import com.google.common.math.LongMath;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.TypeKind;
import io.yardmaster.statement.support.Tables;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Finds columns whose stored values exceed the precision or length in a manifest, which only the
 * catalog knows. UPDATE and DELETE would round the DATETIME keys that they read to those of other
 * rows, and no statement could copy the longer strings.
 */
record PrecisionCheck(StorageTier tier) {
  private static final int MAX_PRECISION = 6;

  /**
   * Scans the partitions with loads after the manifest, since which any column may have been
   * widened.
   */
  List<Finding> checkLaterRows(Collection<ObservedPartition> partitions) {
    return ReplicaScanner.checkTablets(
        tier,
        "Checking the precision of later rows",
        partitions,
        scanner ->
            Tables.getVisibleColumns(scanner.getTable().definition()).stream()
                .flatMap(
                    column ->
                        checkDigits(scanner, column)
                            .or(() -> checkLength(scanner, column))
                            .stream())
                .toList());
  }

  /** Scans only the columns that identify a row. */
  List<Finding> checkKeys(Collection<ObservedPartition> partitions) {
    return ReplicaScanner.checkTablets(
        tier,
        "Checking the precision of keys",
        partitions.stream()
            .filter(observed -> observed.table().definition().getKeyModel() != KeyModel.DUPLICATE)
            .toList(),
        scanner ->
            scanner.getTable().definition().getColumnsList().stream()
                .limit(scanner.getTable().definition().getKeyColumnCount())
                .flatMap(column -> checkDigits(scanner, column).stream())
                .toList());
  }

  private static Optional<Finding> checkDigits(ReplicaScanner scanner, ColumnDefinition column) {
    if (column.getColumn().getType().getKind() != TypeKind.DATETIME
        || column.getDatetimePrecision() >= MAX_PRECISION
        || !scanner.hasMatchingRow(List.of(column.getColumn()), createPredicate(column))) {
      return Optional.empty();
    }
    return Optional.of(
        Kind.WIDENED_COLUMN.createFinding(
            "column '%s' of table '%s' has values with more than its %d fractional digits. Raise its precision in ddl",
            column.getName(), scanner.getTable().name(), column.getDatetimePrecision()));
  }

  private static Optional<Finding> checkLength(ReplicaScanner scanner, ColumnDefinition column) {
    if (column.getMaxLength() == 0
        || !scanner.hasMatchingRow(List.of(column.getColumn()), createLengthPredicate(column))) {
      return Optional.empty();
    }
    return Optional.of(
        Kind.WIDENED_COLUMN.createFinding(
            "column '%s' of table '%s' has values with more than its %d bytes. Raise its length in ddl",
            column.getName(), scanner.getTable().name(), column.getMaxLength()));
  }

  /** Returns {@code length(column) > max_length}. */
  private static Expression createLengthPredicate(ColumnDefinition column) {
    Expression.Builder predicate = Expression.newBuilder();
    predicate.addNodesBuilder().setType(Types.STRING).setColumn(0);
    predicate.addNodesBuilder().setType(Types.INT).setFunction("length").addArguments(0);
    predicate
        .addNodesBuilder()
        .setType(Types.INT)
        .getLiteralBuilder()
        .setIntegerValue(column.getMaxLength());
    predicate
        .addNodesBuilder()
        .setType(Types.BOOLEAN)
        .setFunction("greater")
        .addArguments(1)
        .addArguments(2);
    return predicate.build();
  }

  /** Returns {@code microsecond(column) % unit != 0}. */
  private static Expression createPredicate(ColumnDefinition column) {
    long unitMicros = LongMath.pow(10, MAX_PRECISION - column.getDatetimePrecision());
    Expression.Builder predicate = Expression.newBuilder();
    predicate.addNodesBuilder().setType(column.getColumn().getType()).setColumn(0);
    predicate.addNodesBuilder().setType(Types.INT).setFunction("microsecond").addArguments(0);
    predicate
        .addNodesBuilder()
        .setType(Types.BIGINT)
        .getLiteralBuilder()
        .setIntegerValue(unitMicros);
    predicate
        .addNodesBuilder()
        .setType(Types.BIGINT)
        .setFunction("modulo")
        .addArguments(1)
        .addArguments(2);
    predicate.addNodesBuilder().setType(Types.BIGINT).getLiteralBuilder().setIntegerValue(0);
    predicate
        .addNodesBuilder()
        .setType(Types.BOOLEAN)
        .setFunction("not_equal")
        .addArguments(3)
        .addArguments(4);
    return predicate.build();
  }
}
