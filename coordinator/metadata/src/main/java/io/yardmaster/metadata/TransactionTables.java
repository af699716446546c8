package io.yardmaster.metadata;

import com.google.common.collect.Iterables;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import java.util.stream.Stream;

/** The tables of a transaction: its {@code table_id}, and then its {@code other_table_ids}. */
public final class TransactionTables {
  private TransactionTables() {}

  public static List<Long> listIds(Commit commit) {
    return concatIds(commit.getTableId(), commit.getOtherTableIdsList());
  }

  public static List<Long> listIds(TransactionStatus transaction) {
    return concatIds(transaction.getTableId(), transaction.getOtherTableIdsList());
  }

  public static boolean includes(TransactionStatus transaction, long tableId) {
    return transaction.getTableId() == tableId
        || (transaction.getOtherTableIdsCount() > 0
            && transaction.getOtherTableIdsList().contains(tableId));
  }

  public static boolean includesAny(TransactionStatus transaction, List<Long> tableIds) {
    for (long tableId : tableIds) {
      if (includes(transaction, tableId)) {
        return true;
      }
    }
    return false;
  }

  /** Returns, for each of its tables, {@code transaction} as if it had written only that one. */
  public static List<TransactionStatus> splitByTable(TransactionStatus transaction) {
    if (transaction.getOtherTableIdsCount() == 0) {
      return List.of(transaction);
    }
    return listIds(transaction).stream()
        .map(
            tableId ->
                transaction.toBuilder()
                    .setTableId(tableId)
                    .clearOtherTableIds()
                    .clearPartitions()
                    .addAllPartitions(
                        Iterables.filter(
                            transaction.getPartitionsList(),
                            write -> write.getTableId() == tableId))
                    .build())
        .toList();
  }

  /** Returns {@code transaction} with only {@code writes}, and only the tables of those. */
  public static TransactionStatus restrictToWrites(
      TransactionStatus transaction, List<PartitionWrite> writes) {
    TransactionStatus.Builder result =
        transaction.toBuilder().clearPartitions().addAllPartitions(writes);
    if (transaction.getOtherTableIdsCount() > 0 && !writes.isEmpty()) {
      List<Long> tableIds = writes.stream().map(PartitionWrite::getTableId).distinct().toList();
      result
          .setTableId(tableIds.getFirst())
          .clearOtherTableIds()
          .addAllOtherTableIds(Iterables.skip(tableIds, 1));
    }
    return result.build();
  }

  private static List<Long> concatIds(long tableId, List<Long> otherIds) {
    return otherIds.isEmpty()
        ? List.of(tableId)
        : Stream.concat(Stream.of(tableId), otherIds.stream()).toList();
  }
}
