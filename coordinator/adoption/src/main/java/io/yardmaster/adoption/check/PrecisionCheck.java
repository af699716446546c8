package io.yardmaster.adoption.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.TypeKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds DATETIME columns that were widened after a manifest. Only the catalog knows a precision,
 * and with the earlier one, UPDATE and DELETE would round the keys that they read to those of other
 * rows.
 */
record PrecisionCheck(StorageTier tier) {
  private static final int MAX_PRECISION = 6;
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(5);

  /** Scans {@code partitions}, which are those with later loads. */
  List<Finding> checkPartitions(List<ObservedPartition> partitions) {
    Map<Long, ListMultimap<Table, StoredReplica>> replicasByNode = new HashMap<>();
    for (ObservedPartition observed : partitions) {
      observed
          .streamBuckets()
          .mapToObj(observed::findNewestReplica)
          .flatMap(Optional::stream)
          .forEach(
              replica ->
                  replicasByNode
                      .computeIfAbsent(replica.node().id(), _ -> ArrayListMultimap.create())
                      .put(observed.table(), replica));
    }
    return tier
        .mapNodes("Checking the precision of later rows", replicasByNode.values(), this::checkNode)
        .stream()
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private List<Finding> checkNode(ListMultimap<Table, StoredReplica> replicasByTable) {
    List<Finding> findings = new ArrayList<>();
    try {
      for (Table table : replicasByTable.keySet()) {
        for (ColumnDefinition column : table.definition().getColumnsList()) {
          if (hasExcessDigits(column, replicasByTable.get(table))) {
            findings.add(
                Kind.WIDENED_COLUMN.createFinding(
                    "column '%s' of table '%s' has values with more than its %d fractional digits. Raise its precision in ddl",
                    column.getName(), table.name(), column.getDatetimePrecision()));
          }
        }
      }
    } catch (YardmasterException e) {
      findings.add(new Finding(Kind.UNSAMPLED_NODE, e.getMessage()));
    }
    return findings;
  }

  private boolean hasExcessDigits(ColumnDefinition column, List<StoredReplica> replicas) {
    if (column.getHidden()
        || column.getColumn().getType().getKind() != TypeKind.DATETIME
        || column.getDatetimePrecision() >= MAX_PRECISION) {
      return false;
    }
    ReplicaScanner scanner = new ReplicaScanner(tier, /* rowsPerTablet= */ 1, SCAN_TIMEOUT);
    return Lists.partition(replicas, ReplicaScanner.TABLETS_PER_FRAGMENT).stream()
        .flatMap(
            batch ->
                scanner
                    .readRows(
                        batch, List.of(column.getColumn()), Optional.of(createPredicate(column)))
                    .stream())
        .anyMatch(rows -> rows.getRowCount() > 0);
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
