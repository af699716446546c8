package io.yardmaster.ingest;

import com.google.common.collect.Maps;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.LabelLineageResolver;
import io.yardmaster.metadata.history.LabelRowState;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Keeps a taken label from being reported as loaded into a table that lacks its rows (S7). */
record DuplicateLabelCheck(TransactionContext context, LoadRequest request) {

  /** Fails with {@code LABEL_EXISTS} if {@code result} describes a load into another table. */
  CompletableFuture<LoadResult> checkResult(LoadResult result) {
    return checkTables(context, List.of(request), result);
  }

  /** Like {@link #checkResult}, for a transaction with one of {@code requests} for each table. */
  static CompletableFuture<LoadResult> checkTables(
      TransactionContext context, List<LoadRequest> requests, LoadResult result) {
    if (!result.duplicate() || requests.isEmpty()) {
      return CompletableFuture.completedFuture(result);
    }
    // The master or a peer may have reported a transaction that the local index still lacks.
    return context
        .cluster()
        .metadata()
        .awaitReadBarrier()
        .thenApplyAsync(
            image -> {
              Map<String, LoadResult> resultsByTable = new TreeMap<>();
              for (LoadRequest request : requests) {
                resultsByTable.put(
                    request.table().name(),
                    new DuplicateLabelCheck(context, request)
                        .checkDuplicate(result, image.catalog()));
              }
              return mergeNotices(resultsByTable);
            },
            context.workers());
  }

  /** The remedy for one table would load the rows of the others twice. */
  private static LoadResult mergeNotices(Map<String, LoadResult> resultsByTable) {
    LoadResult first = resultsByTable.values().iterator().next();
    if (resultsByTable.values().stream().allMatch(first::equals)) {
      return first;
    }
    return addNotice(
        first,
        "Its rows in %s were or may have been removed by TRUNCATE or DROP PARTITION, and this request loaded nothing. Its other rows may still be stored, so load only missing rows under another label"
            .formatted(
                Maps.filterValues(resultsByTable, result -> !result.notice().isEmpty())
                    .keySet()
                    .stream()
                    .collect(Collectors.joining("', '", "'", "'"))));
  }

  private LoadResult checkDuplicate(LoadResult result, Catalog catalog) {
    MetadataView metadata = context.cluster().metadata();
    LabelStatus label =
        metadata
            .findLabel(request.table().databaseId(), request.label())
            .orElse(LabelStatus.getDefaultInstance());
    TransactionStatus earlier =
        LabelLineageResolver.restrictToLabel(metadata.getTransaction(result.txnId()), label);
    LabelRowState presence = metadata.getLabelRowState(earlier, request.table());
    if (presence == LabelRowState.PRESENT && label.getPossiblyRemoved()) {
      presence = LabelRowState.POSSIBLY_REMOVED;
    }
    return switch (presence) {
      case PRESENT ->
          isInOtherTemporaryPartition(earlier)
              ? addNotice(
                  result,
                  "Its rows are in temporary partitions until REPLACE PARTITION installs those, and this request loaded nothing")
              : result;
      case POSSIBLY_REMOVED ->
          addNotice(
              result,
              "A later TRUNCATE or DROP PARTITION may have removed its rows, and this request loaded nothing");
      case PARTLY_REMOVED ->
          addNotice(
              result,
              "Some partitions that its transaction wrote were removed by TRUNCATE or DROP PARTITION, and this request loaded nothing. Its rows in the other partitions are still stored, so load only missing rows under another label");
      case REMOVED ->
          addNotice(
              result,
              "Its rows were removed by TRUNCATE or DROP PARTITION, and this request loaded nothing. "
                  + describeRemedy(result, catalog));
      case OTHER_TABLE ->
          throw new YardmasterException(
              ErrorCode.LABEL_EXISTS,
              "Nothing was loaded into table '%s': label=%s was used for %s, by txnId=%d with state=%s. If this table took the name and the rows of that one, it has them already. %s"
                  .formatted(
                      request.table().name(),
                      request.label(),
                      catalog
                          .findTable(earlier.getTableId())
                          .map(this::describeTable)
                          .orElse("a dropped table"),
                      result.txnId(),
                      result.state(),
                      describeRemedy(result, catalog)));
    };
  }

  private boolean isInOtherTemporaryPartition(TransactionStatus load) {
    Map<Long, Partition> partitions = context.getImage().partitions();
    return load.getPartitionsList().stream()
        .map(write -> partitions.get(write.getPartitionId()))
        .anyMatch(
            partition ->
                partition != null
                    && partition.definition().hasStaging()
                    && request
                        .table()
                        .partitions()
                        .findByName(partition.definition().getName())
                        .filter(entry -> entry.id() == partition.id())
                        .isEmpty());
  }

  private String describeTable(Table table) {
    return table.id() == request.table().id()
        ? "this table under an earlier name (check whether it still has those rows)"
        : "table '%s'".formatted(table.name());
  }

  private static LoadResult addNotice(LoadResult result, String notice) {
    return new LoadResult(
        result.txnId(), result.state(), result.duplicate(), notice, result.times());
  }

  private String describeRemedy(LoadResult earlier, Catalog catalog) {
    if (earlier.state() != TransactionState.VISIBLE) {
      return "That load is unfinished, so use another label";
    }
    Database database = catalog.databases().get(request.table().databaseId());
    return database == null
        ? "The database was dropped"
        : "To load the rows, use another label or first run CLEAN LABEL `%s` FROM `%s` FORCE"
            .formatted(request.label(), database.name());
  }
}
