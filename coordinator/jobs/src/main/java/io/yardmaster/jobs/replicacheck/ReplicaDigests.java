package io.yardmaster.jobs.replicacheck;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.rpc.FragmentPages;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Has the voting replicas of {@code table} compute a digest of their rows at the visible version.
 * Compaction changes a replica's files but not its digest.
 */
public record ReplicaDigests(
    StorageClient client, MetadataImage image, Table table, Duration timeout) {
  private static final long FRAGMENT_MEMORY_BYTES = 64 << 20;
  private static final long OUTPUT_BUFFER_BYTES = 1 << 20;
  private static final DataType HASH_SUM_TYPE = Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 0);
  private static final ImmutableList<DataType> OUTPUT_TYPES =
      ImmutableList.of(Types.BIGINT, Types.BIGINT, HASH_SUM_TYPE);

  /** {@code text} is a replica's digest, or the reason why it has none. */
  public record Finding(long tabletId, long nodeId, boolean readable, String text) {}

  public static boolean isInconsistent(List<Finding> findings) {
    return findings.stream().filter(Finding::readable).map(Finding::text).distinct().count() > 1;
  }

  public static String formatFindings(List<Finding> findings) {
    return findings.stream()
        .map(finding -> "backend " + finding.nodeId() + ": " + finding.text())
        .collect(joining("; "));
  }

  /** Returns one finding for each voter among {@code replicas}. None of the futures fails. */
  public List<CompletableFuture<Finding>> fetchFindings(List<PlacedReplica> replicas) {
    List<PlacedReplica> voters =
        replicas.stream().filter(placement -> placement.replica().isVoting()).toList();
    Map<Long, CompletableFuture<Map<Long, String>>> digestsByNodeId =
        Map.copyOf(Maps.transformEntries(PlacedReplica.groupByNode(voters), this::fetchDigests));
    return voters.stream()
        .map(
            voter -> {
              long nodeId = voter.replica().nodeId();
              return requireNonNull(digestsByNodeId.get(nodeId))
                  .handle(
                      (digests, failure) ->
                          new Finding(
                              voter.tabletId(),
                              nodeId,
                              failure == null,
                              failure == null
                                  ? digests.getOrDefault(voter.tabletId(), "0 rows")
                                  : YardmasterException.from(failure).getMessage()));
            })
        .toList();
  }

  private CompletableFuture<Map<Long, String>> fetchDigests(
      long nodeId, List<PlacedReplica> replicas) {
    ExecuteFragmentRequest.Builder fragment =
        ExecuteFragmentRequest.newBuilder()
            .setQueryId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
            .setPlan(createPlan(replicas))
            .setOutput(Output.newBuilder().setStreamCount(1))
            .setOutputBufferBytes(OUTPUT_BUFFER_BYTES)
            .setTimeoutMillis(timeout.toMillis())
            .setMemoryLimitBytes(FRAGMENT_MEMORY_BYTES);
    FragmentPages.NodeCaller node =
        request ->
            client.call(
                image.getNode(nodeId).getAddress(),
                TrafficClass.QUERY,
                image.newRequest(nodeId).mergeFrom(request.build()).build(),
                timeout);
    return FragmentPages.readAllBatches(fragment, node).thenApply(ReplicaDigests::decodeDigests);
  }

  private static Map<Long, String> decodeDigests(List<ColumnBatch> batches) {
    Map<Long, String> digestsByTabletId = new HashMap<>();
    for (ColumnBatch encoded : batches) {
      Batch batch = BatchCodec.decode(encoded, OUTPUT_TYPES);
      for (int row = 0; row < batch.getRowCount(); row++) {
        digestsByTabletId.put(
            batch.getColumn(0).getLong(row),
            "%d rows, hash %016x"
                .formatted(batch.getColumn(1).getLong(row), batch.getColumn(2).getLong(row)));
      }
    }
    return digestsByTabletId;
  }

  /** {@code SELECT tablet_id, COUNT(*), SUM(row hash) GROUP BY tablet_id}. */
  private Plan createPlan(List<PlacedReplica> replicas) {
    ScanReplicas.Builder scanned = ScanReplicas.newBuilder();
    replicas.forEach(
        placement ->
            scanned
                .addTabletIds(placement.tabletId())
                .addReplicaIds(placement.replica().id())
                .addVersions(placement.visibleVersion()));
    // A DOUBLE sum may round differently after compaction (P4).
    List<Column> columns =
        table.toStorageSchema().getColumnsList().stream()
            .filter(
                column ->
                    column.getAggregation() != Aggregation.SUM
                        || !Types.isFloatingPoint(column.getType()))
            .toList();
    List<Expr> hashes =
        IntStream.range(0, columns.size())
            .mapToObj(
                index -> createHash(new Expr.ColumnReference(index, columns.get(index).getType())))
            .toList();
    return Plan.newBuilder()
        .addScanReplicas(scanned)
        .addNodes(
            PlanNode.newBuilder()
                .setScan(
                    PlanNode.Scan.newBuilder().addAllColumns(columns).setIncludeTabletId(true)))
        .addNodes(
            PlanNode.newBuilder()
                .addInputs(0)
                .setProject(
                    PlanNode.Project.newBuilder()
                        .addExpressions(
                            ExpressionCodec.encode(
                                new Expr.ColumnReference(columns.size(), Types.BIGINT)))
                        .addExpressions(
                            ExpressionCodec.encode(combineHashes(hashes).castTo(HASH_SUM_TYPE)))))
        .addNodes(
            PlanNode.newBuilder()
                .addInputs(1)
                .setAggregate(
                    PlanNode.Aggregate.newBuilder()
                        .addGroupColumns(0)
                        .addCalls(
                            PlanNode.Aggregate.Call.newBuilder()
                                .setFunction(PlanNode.Aggregate.Function.COUNT))
                        .addCalls(
                            PlanNode.Aggregate.Call.newBuilder()
                                .setFunction(PlanNode.Aggregate.Function.SUM)
                                .addArguments(1))))
        .build();
  }

  /** A balanced tree stays within the protocol's depth limit for any number of columns. */
  private static Expr combineHashes(List<Expr> hashes) {
    if (hashes.size() == 1) {
      return hashes.getFirst();
    }
    int middle = hashes.size() / 2;
    return new Expr.Call(
        "bit_xor",
        Types.BIGINT,
        List.of(
            createHash(combineHashes(hashes.subList(0, middle))),
            combineHashes(hashes.subList(middle, hashes.size()))));
  }

  private static Expr createHash(Expr value) {
    return new Expr.Call(
        "coalesce",
        Types.BIGINT,
        List.of(
            new Expr.Call("hash64", Types.BIGINT, List.of(value)),
            new Expr.Constant(Types.BIGINT, 0L)));
  }
}
