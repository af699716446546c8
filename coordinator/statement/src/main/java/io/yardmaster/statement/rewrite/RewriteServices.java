package io.yardmaster.statement.rewrite;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Futures;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.row.RowTranslator;
import io.yardmaster.ingest.transaction.TargetWriter;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.query.execution.DistributedQueryExecutor;
import java.time.Duration;
import java.util.List;

/** What the steps of all rewrites share. */
record RewriteServices(LoadService loads, DistributedQueryExecutor executor, Admission admission) {
  TransactionContext getTransactions() {
    return loads.getTransactionContext();
  }

  ClusterContext getCluster() {
    return getTransactions().cluster();
  }

  MetadataImage awaitReadBarrier() {
    return Futures.await(getCluster().metadata().awaitReadBarrier());
  }

  /** Returns false unless the commits of {@code partitions} in {@code image} become visible. */
  boolean awaitPublication(List<Partition> partitions, MetadataImage image, Duration timeout) {
    List<Partition> unpublished =
        partitions.stream().filter(partition -> !partition.isPublishedIn(image)).toList();
    return Futures.await(
        getCluster()
            .metadata()
            .awaitImage(
                later -> unpublished.stream().allMatch(partition -> partition.isPublishedIn(later)),
                timeout)
            .handle((_, failure) -> failure == null));
  }

  /** Returns the translation of writes with {@code schema} to the targets of its table. */
  RowTranslator createTranslator(WriteSchema schema, MetadataImage image) {
    return new RowTranslator(
        image.catalog().rewrites().viewTargetTable(image.catalog().getTable(schema.tableId())),
        schema,
        getCluster().settings().get(CoordinatorSettings.TIME_ZONE));
  }

  TargetWriter openWriter(WriteSchema schema, boolean isUrgent) {
    return new TargetWriter(
        getTransactions(), admission.getMemory(MemoryShare.LOADS), schema, isUrgent);
  }
}
