package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeInt;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.metadata.PartitionPeriod;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Distribution;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Literal;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.grammar.SqlParser.AddPartitionsContext;
import io.yardmaster.sql.grammar.SqlParser.ConstantValueContext;
import io.yardmaster.sql.grammar.SqlParser.PartitionDefinitionContext;
import io.yardmaster.sql.grammar.SqlParser.PartitionElementContext;
import io.yardmaster.sql.grammar.SqlParser.PartitionSeriesContext;
import io.yardmaster.sql.grammar.SqlParser.PartitionValueContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import java.time.DateTimeException;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes the partitions of one table. */
public final class PartitionDecoder {
  static final int MAX_PARTITIONS_PER_STATEMENT = 4_096;

  /** With {@code false}, a lower bound at the types' minimums excludes NULL like any other. */
  static final String INCLUDES_NULL = "includes_null";

  static final String BUCKETS = "buckets";

  private final TableDefinition table;
  private final DefinitionOrigin origin;
  private final List<ColumnDefinition> columns;

  public PartitionDecoder(TableDefinition table) {
    this(table, DefinitionOrigin.NEW);
  }

  /** A {@code STORED} lower bound is decoded as it is written, even if it {@link #isMinimum}. */
  public PartitionDecoder(TableDefinition table, DefinitionOrigin origin) {
    this.origin = origin;
    this.table = table;
    this.columns = Tables.getPartitionColumns(table);
  }

  /** Decodes {@code ALTER TABLE ... ADD PARTITION[S]}. */
  public List<PartitionDefinition> decodeAddition(AddPartitionsContext syntax) {
    int replicationFactor =
        decodeReplicationFactor(Clauses.decodeProperties(syntax.propertiesClause()));
    Distribution distribution =
        syntax.distributionClause() == null
            ? table.getDistribution()
            : TableDecoder.decodeDistribution(syntax.distributionClause(), table);
    checkValid(
        distribution.getColumnIdsList().equals(table.getDistribution().getColumnIdsList()),
        "A partition must have the distribution columns of its table");
    PartitionDefinition defaults =
        PartitionDefinition.newBuilder()
            .setBucketCount(distribution.getIsAutomatic() ? 0 : distribution.getBucketCount())
            .setReplicationFactor(replicationFactor)
            .build();
    return decodeElement(syntax.partitionDefinition(), syntax.partitionSeries()).stream()
        .map(partition -> defaults.toBuilder().mergeFrom(partition).build())
        .toList();
  }

  /** Returns 0 for the table's own factor, which needs no feature level. */
  private int decodeReplicationFactor(Map<String, String> properties) {
    int factor = TableProperties.decodePartitionProperties(properties).orElse(0);
    return factor == table.getReplicationFactor() ? 0 : factor;
  }

  List<PartitionDefinition> decodeElements(List<PartitionElementContext> elements) {
    List<PartitionDefinition> partitions = new ArrayList<>();
    for (PartitionElementContext element : elements) {
      partitions.addAll(decodeElement(element.partitionDefinition(), element.partitionSeries()));
      checkPartitionCount(partitions.size());
    }
    return partitions;
  }

  private List<PartitionDefinition> decodeElement(
      @Nullable PartitionDefinitionContext single, PartitionSeriesContext series) {
    Partitioning.Kind kind =
        single != null && single.in != null ? Partitioning.Kind.LIST : Partitioning.Kind.RANGE;
    checkValid(
        table.getPartitioning().getKind() == kind,
        "Cannot add a %s partition: the table's partitioning is %s",
        kind,
        table.getPartitioning().getKind());
    return single == null ? expandSeries(series) : List.of(decodePartition(single));
  }

  private PartitionDefinition decodePartition(PartitionDefinitionContext syntax) {
    Map<String, String> properties = Clauses.decodePropertyList(syntax.propertyList());
    PartitionDefinition.Builder partition =
        PartitionDefinition.newBuilder()
            .setName(TableName.checkNewName(decodeIdentifier(syntax.identifier())));
    syntax.listedKeys.forEach(key -> partition.addListKeys(decodeListKey(key.partitionValue())));
    syntax.partitionValue().forEach(value -> partition.addListKeys(decodeListKey(List.of(value))));
    if (syntax.lower != null) {
      PartitionKey lowerBound = decodeKey(syntax.lower.partitionValue());
      boolean includesNull =
          isMinimum(lowerBound, columns)
              && Clauses.removeFlag(properties, INCLUDES_NULL, origin == DefinitionOrigin.NEW);
      partition.setLowerBound(includesNull ? PartitionKey.getDefaultInstance() : lowerBound);
    }
    if (syntax.upper != null && syntax.upper.partitionValue(0).constantValue() != null) {
      partition.setUpperBound(decodeKey(syntax.upper.partitionValue()));
    }
    String bucketCount = properties.remove(BUCKETS);
    if (bucketCount != null) {
      partition.setBucketCount(TableDecoder.parseBucketCount(bucketCount));
    }
    return partition.setReplicationFactor(decodeReplicationFactor(properties)).build();
  }

  /** Doris prints a missing lower bound as the types' minimums, and routes NULL to that range. */
  public static boolean isMinimum(PartitionKey key, List<ColumnDefinition> columns) {
    return key.getValuesCount() > 0
        && IntStream.range(0, key.getValuesCount())
            .allMatch(
                index ->
                    key.getValues(index).hasIntegerValue()
                        && key.getValues(index).getIntegerValue()
                            == Types.getMinLong(columns.get(index).getColumn().getType()));
  }

  private PartitionKey decodeListKey(List<PartitionValueContext> values) {
    checkValid(
        values.size() == columns.size(),
        "A list partition key has %d values, expected %d",
        values.size(),
        columns.size());
    return decodeKey(values);
  }

  private PartitionKey decodeKey(List<PartitionValueContext> values) {
    checkValid(
        values.size() <= columns.size(),
        "A partition bound has %d values, expected at most %d",
        values.size(),
        columns.size());
    PartitionKey.Builder key = PartitionKey.newBuilder();
    for (int index = 0; index < values.size(); index++) {
      ConstantValueContext constant = values.get(index).constantValue();
      if (constant == null) {
        throw createUnsupportedError("MAXVALUE anywhere but first in an upper bound");
      }
      key.addValues(
          ColumnTypes.parseLiteral(Clauses.decodeConstant(constant), columns.get(index), origin));
    }
    return key.build();
  }

  private List<PartitionDefinition> expandSeries(PartitionSeriesContext syntax) {
    DataType type = columns.getFirst().getColumn().getType();
    PartitionPeriod unit =
        syntax.unit == null
            ? null
            : PartitionPeriod.valueOf(syntax.unit.getText().toUpperCase(Locale.ROOT));
    boolean fitsType =
        unit == null
            ? Types.isInteger(type)
            : type.equals(Types.DATETIME)
                || (type.equals(Types.DATE) && unit.getLength().isDateBased());
    checkValid(
        columns.size() == 1 && fitsType,
        "%s does not fit the partition columns %s",
        getSourceText(syntax),
        Tables.getNames(columns));
    Literal first = decodeKey(syntax.lower.partitionValue()).getValues(0);
    Literal last = decodeKey(syntax.upper.partitionValue()).getValues(0);
    long step = decodeInt(syntax.INTEGER_LITERAL().getSymbol());
    long start = first.getIntegerValue();
    long end = last.getIntegerValue();
    checkValid(
        first.hasIntegerValue() && last.hasIntegerValue() && start < end && step > 0,
        "%s contains no partition",
        getSourceText(syntax));

    List<PartitionDefinition> partitions = new ArrayList<>();
    for (long lower = start; lower < end; ) {
      checkPartitionCount(partitions.size() + 1);
      // Counted from the start, so that a monthly series from the 31st does not drift to the 28th.
      long upper = Math.min(end, advanceBound(start, step * (partitions.size() + 1), unit, type));
      String suffix =
          unit == null
              ? (lower + "_" + upper).replace('-', 'n')
              : unit.formatNameSuffix(toTemporal(lower, type));
      partitions.add(
          PartitionDefinition.newBuilder()
              .setName("p_" + suffix)
              .setLowerBound(createKey(lower))
              .setUpperBound(createKey(upper))
              .build());
      lower = upper;
    }
    return partitions;
  }

  private static long advanceBound(
      long bound, long amount, @Nullable PartitionPeriod unit, DataType type) {
    try {
      return unit == null
          ? Math.addExact(bound, amount)
          : Values.toLong(toTemporal(bound, type).plus(amount, unit.getLength()));
    } catch (ArithmeticException | DateTimeException e) {
      return Long.MAX_VALUE; // Past the end of any series.
    }
  }

  private static Temporal toTemporal(long value, DataType type) {
    return (Temporal) Values.fromLong(value, type.getKind());
  }

  private static PartitionKey createKey(long value) {
    return PartitionKey.newBuilder().addValues(Literal.newBuilder().setIntegerValue(value)).build();
  }

  private static void checkPartitionCount(int count) {
    SqlLimits.checkLimit("the partition count", count, MAX_PARTITIONS_PER_STATEMENT);
  }
}
