package io.yardmaster.simulator.workload;

import com.google.common.collect.Lists;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.stream.TwoPhaseCommit;
import io.yardmaster.ingest.transaction.Chunk;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TabletPredicates;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Draws writes of every kind to the {@link DashboardTable}. Values are few, so that keys repeat.
 */
final class DashboardWriter {
  static final int VALUE_COUNT = 4;

  private static final int MAX_ROW_COUNT = 6;

  private final Scheduler scheduler;
  private long labelNumber;

  DashboardWriter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Starts a load, a partial update, a delete predicate or a schema change on one coordinator. */
  CompletableFuture<?> startRandomWrite(CoordinatorHost.Services services, Table table) {
    if (scheduler.drawBoolean(0.05)) {
      return services.context().master().execute(DashboardTable.drawSchemaChange(table, scheduler));
    }

    LoadRequest.Builder request = createRequest(table);
    if (scheduler.drawBoolean(0.1)) {
      DeletePredicate predicate = drawPredicate(table);
      Map<Long, TabletPredicates> tablets = new TreeMap<>();
      for (PartitionIndex.Entry entry : table.partitions().getEntries()) {
        Partition partition = services.context().metadata().getImage().getPartition(entry.id());
        tablets.put(entry.id(), TabletPredicates.ofAllBuckets(partition, predicate));
      }
      return services.loads().deleteRows(request.build(), new Chunk.Deletion(predicate, tablets));
    }

    request.setTwoPhase(scheduler.drawBoolean(0.15));
    CompletableFuture<LoadResult> load =
        scheduler.drawBoolean(0.1)
            ? new StreamingLoad(scheduler, services, request.build())
                .loadRows(drawRows(request.build()))
            : loadRows(services, drawPartialUpdate(table, request));
    return load.thenComposeAsync(
        result -> commitIfPrecommitted(services, result), services.clientLoop());
  }

  /** Starts a small load of whole rows, which joins a group. */
  CompletableFuture<LoadResult> startPlainLoad(CoordinatorHost.Services services, Table table) {
    return loadRows(services, createRequest(table).build());
  }

  private LoadRequest.Builder createRequest(Table table) {
    return LoadRequest.builder(table, "root")
        .setLabel("dashboard" + labelNumber++)
        .setColumns(table.definition().getColumnsList());
  }

  private CompletableFuture<LoadResult> loadRows(
      CoordinatorHost.Services services, LoadRequest request) {
    try (Load load = services.loads().beginLoad(request)) {
      load.appendRows(drawRows(request));
      return load.commit();
    }
  }

  private static CompletableFuture<?> commitIfPrecommitted(
      CoordinatorHost.Services services, LoadResult result) {
    if (result.state() != TransactionState.PRECOMMITTED) {
      return CompletableFuture.completedFuture(result);
    }
    MetadataView metadata = services.context().metadata();
    return metadata
        .awaitReadBarrier()
        .thenComposeAsync(
            _ ->
                new TwoPhaseCommit(services.loads())
                    .commitTransaction(metadata.getTransaction(result.txnId())),
            services.clientLoop());
  }

  private LoadRequest drawPartialUpdate(Table table, LoadRequest.Builder request) {
    if (table.definition().getKeyModel() == KeyModel.UNIQUE && scheduler.drawBoolean(0.3)) {
      List<ColumnDefinition> columns = new ArrayList<>();
      boolean isListed = true;
      for (ColumnDefinition column : table.definition().getColumnsList()) {
        if (!WidenedColumn.matches(column)) {
          isListed =
              column.getColumn().getColumnId() < DashboardTable.KEY_COLUMN_COUNT
                  || scheduler.drawBoolean(0.5);
        }
        if (isListed) {
          columns.add(column);
        }
      }
      request.setPartial(true).setColumns(columns);
    }
    return request.build();
  }

  private Batch drawRows(LoadRequest request) {
    List<Column> columns = Lists.transform(request.columns(), ColumnDefinition::getColumn);
    BatchBuilder rows = new BatchBuilder(Lists.transform(columns, Column::getType));
    for (int remaining = scheduler.getRandom().nextInt(MAX_ROW_COUNT);
        remaining >= 0;
        remaining--) {
      rows.getColumn(0)
          .appendLong(
              Tables.getKey(scheduler.drawElement(request.table().partitions().getEntries())));
      Object value = null;
      for (int index = 1; index < columns.size(); index++) {
        if (!WidenedColumn.matches(request.columns().get(index))) {
          value = drawValue(columns.get(index));
        }
        rows.getColumn(index).appendObject(value);
      }
      rows.finishRows(1);
    }
    return rows.build();
  }

  private @Nullable Object drawValue(Column column) {
    if (column.getType().equals(Types.BOOLEAN)) {
      return scheduler.drawBoolean(0.2);
    }
    return scheduler.drawBoolean(0.15)
        ? null
        : (Object) scheduler.getRandom().nextLong(VALUE_COUNT);
  }

  private DeletePredicate drawPredicate(Table table) {
    List<Column> columns =
        DashboardTable.listVisibleColumns(table).stream()
            .filter(column -> !StoredColumns.isWidened(column))
            .toList();
    if (table.definition().getKeyModel() != KeyModel.DUPLICATE) {
      columns = columns.subList(0, DashboardTable.KEY_COLUMN_COUNT);
    }

    DeletePredicate.Builder predicate = DeletePredicate.newBuilder();
    do {
      DeleteCondition.Operator operator =
          scheduler.drawElement(
              EnumSet.range(DeleteCondition.Operator.EQUAL, DeleteCondition.Operator.IS_NOT_NULL));
      DeleteCondition.Builder condition =
          predicate
              .addConditionsBuilder()
              .setColumn(scheduler.drawElement(columns))
              .setOperator(operator);
      if (operator != DeleteCondition.Operator.IS_NULL
          && operator != DeleteCondition.Operator.IS_NOT_NULL) {
        condition.addValuesBuilder().setIntegerValue(scheduler.getRandom().nextLong(VALUE_COUNT));
      }
    } while (scheduler.drawBoolean(0.5));
    return predicate.build();
  }
}
