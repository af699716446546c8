package io.yardmaster.storagenode.query;

import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.createComparison;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createScanPlan;
import static io.yardmaster.storagenode.harness.TestMessages.defineSiblingTablet;
import static io.yardmaster.storagenode.query.PlanTree.SortKey.ascending;
import static io.yardmaster.storagenode.query.PlanTree.SortKey.descending;
import static io.yardmaster.storagenode.query.PlanTree.ofLongs;
import static io.yardmaster.storagenode.query.PlanTree.ofRange;
import static io.yardmaster.storagenode.query.Term.call;
import static io.yardmaster.storagenode.query.Term.column;
import static io.yardmaster.storagenode.query.Term.literal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Aggregate.Function;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import io.yardmaster.storagenode.query.PlanTree.JoinKey;
import io.yardmaster.storagenode.query.PlanTree.Measure;
import io.yardmaster.storagenode.query.TestQuery.TestFragment;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rules Q1, Q2, Q3 and Q6, and the part of N4 that concerns plans. */
class PlanConformanceTest {
  @AutoClose private static final TestNode NODE = TestNode.connectOrStart();

  private final ProtocolClient client = NODE.getClient();
  private final TestQuery query = new TestQuery();

  @Test
  void q1MarkJoinIsThreeValued() {
    PlanTree left = ofLongs("a", 1L, 2L, null);
    JoinKey key = new JoinKey("a", "b");

    assertThat(query.execute(NODE, left.join(Kind.MARK, ofLongs("b", 1L), key)))
        .containsExactlyInAnyOrder(
            createRow(1L, true), createRow(2L, false), createRow(null, null));
    assertThat(query.execute(NODE, left.join(Kind.MARK, ofLongs("b", 1L, null), key)))
        .containsExactlyInAnyOrder(createRow(1L, true), createRow(2L, null), createRow(null, null));
    assertThat(query.execute(NODE, left.join(Kind.MARK, ofLongs("b"), key)))
        .containsExactlyInAnyOrder(
            createRow(1L, false), createRow(2L, false), createRow(null, false));
  }

  @Test
  void q1MinByAndMaxBySkipNullKeysButNotNullValues() {
    List<List<Object>> rows =
        List.of(
            createRow("a", null),
            createRow("b", 2L),
            createRow(null, 3L),
            createRow("c", 1L),
            createRow("b", 2L));
    PlanTree plan =
        PlanTree.ofRows(List.of("value", "key"), List.of(Types.STRING, Types.BIGINT), rows, 2)
            .aggregate(
                List.of(),
                new Measure("first", Function.MIN_BY, "value", "key"),
                new Measure("last", Function.MAX_BY, "value", "key"),
                new Measure("pairs", Function.COUNT, true, List.of("value", "key")));

    assertThat(query.execute(NODE, plan)).containsExactly(createRow("c", null, 2L));
  }

  @Test
  void q1JoinAndLimitedSortDoNotHoldTheirLargeInput() {
    PlanTree plan =
        ofRange("a", 1000)
            .join(Kind.INNER, ofRange("b", 1000))
            .join(Kind.LEFT, ofRange("c", 10), new JoinKey("b", "c"))
            .sort(1, OptionalLong.of(1), descending("a"), ascending("b"));

    TestFragment fragment =
        query
            .createFragment(NODE, plan)
            .configure(request -> request.setMemoryLimitBytes(1 << 20))
            .start();

    assertThat(fragment.fetchRows(0)).containsExactly(createRow(999L, 1L, 1L));
  }

  @Test
  void q2ReturnsTheMatchingRowsOfTheVersionWithTheirIds() {
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    client.loadRows(
        replica, 2, List.of(createRow(1L, "a"), createRow(2L, "b"), createRow(3L, null)));
    client.loadRows(replica, 3, List.of(createRow(4L, "b")));
    PlanNode.Scan.Builder scan =
        createScan("not_equal", 1, "a").setIncludePartitionId(true).setIncludeTabletId(true);

    List<Page> pages = client.executePlan(createScanPlan(scan, List.of(replica), 2));

    assertThat(
            ProtocolClient.decodeRows(
                pages, List.of(Types.BIGINT, Types.STRING, Types.BIGINT, Types.BIGINT)))
        .containsExactly(createRow(2L, "b", replica.getPartitionId(), replica.getTabletId()));
  }

  @Test
  void q2SeeksOnAKeyPrefix() {
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    client.loadRows(
        replica, 2, LongStream.range(0, 100_000).mapToObj(key -> createRow(key, "a")).toList());

    List<Page> pages =
        client.executePlan(createScanPlan(createScan("equal", 0, 54_321L), List.of(replica), 2));

    assertThat(pages.getLast().getStatistics(0).getOutputRowCount()).isEqualTo(1);
    assertThat(pages.getLast().getStatistics(0).getScannedRowCount()).isBetween(1L, 10_000L);
  }

  @Test
  void q2NamesEveryReplicaAtFault() {
    ReplicaDefinition current = client.createReplica(DUPLICATE_SCHEMA);
    client.loadRows(current, 2, List.of(createRow(1L, "a")));
    ReplicaDefinition lagging = client.createReplica(defineSiblingTablet(current));
    ReplicaDefinition absent = defineSiblingTablet(current);
    PlanTree plan =
        PlanTree.ofScan(
            createScanPlan(PlanNode.Scan.newBuilder(), List.of(current, lagging, absent), 2),
            List.of());

    Reply reply = executeInline(plan);

    assertThat(reply.getStatus()).isEqualTo(Status.VERSION_NOT_FOUND);
    assertThat(reply.getExecuteFragment().hasPage()).isFalse();
    assertThat(reply.getExecuteFragment().getReplicaFaultsList())
        .extracting(ReplicaResult::getTabletId, ReplicaResult::getStatus)
        .containsExactly(
            tuple(lagging.getTabletId(), Status.VERSION_NOT_FOUND),
            tuple(absent.getTabletId(), Status.REPLICA_NOT_FOUND));
  }

  @Test
  void q3ServesEveryReadableVersion() {
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    client.loadRows(replica, 2, List.of(createRow(1L, "a")));
    client.loadRows(replica, 3, List.of(createRow(2L, "b")));

    assertThat(client.scanRows(replica, 3))
        .containsExactlyInAnyOrder(createRow(1L, "a"), createRow(2L, "b"));
    assertThat(client.scanRows(replica, 2)).containsExactly(createRow(1L, "a"));
    assertThat(client.scanRows(replica, 1)).isEmpty();
  }

  @Test
  void q6CaseEvaluatesABranchOnlyForItsRows() {
    Term guarded =
        call(
            "case",
            call("less", column("a"), literal(2)),
            column("a"),
            Term.raiseError(Types.BIGINT, "too large"));

    assertThat(query.execute(NODE, ofRange("a", 2).addColumn("b", guarded)))
        .containsExactly(createRow(0L, 0L), createRow(1L, 1L));
    Reply reply = executeInline(ofRange("a", 3).addColumn("b", guarded));
    assertThat(reply.getStatus()).isEqualTo(Status.EVALUATION_ERROR);
    assertThat(reply.getMessage()).contains("too large");
  }

  @Test
  void q6OnlyAFinalSumOverflows() {
    Measure sum = new Measure("sum", Function.SUM, "a");

    assertThat(query.execute(NODE, ofLongs("a", Long.MAX_VALUE, 1L, -1L).aggregate(List.of(), sum)))
        .containsExactly(createRow(Long.MAX_VALUE));
    assertThat(
            executeInline(ofLongs("a", Long.MAX_VALUE, 1L).aggregate(List.of(), sum)).getStatus())
        .isEqualTo(Status.EVALUATION_ERROR);
  }

  @Test
  void q6RefusesAnImplicitCast() {
    Term mixedTypes =
        input ->
            new Call(
                "equal",
                Types.BOOLEAN,
                List.of(column("a").resolve(input), new Constant(Types.INT, 1L)));

    assertThat(executeInline(ofRange("a", 1).filter(mixedTypes)).getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);
  }

  @Test
  void n4AcceptsPlansAndExpressionsUpToTheDepthLimit() {
    assertThat(query.execute(NODE, createDeepPlan(1000, 1000))).containsExactly(createRow(1L));
    assertThat(executeInline(createDeepPlan(1001, 1)).getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);
    assertThat(executeInline(createDeepPlan(2, 1001)).getStatus())
        .isEqualTo(Status.INVALID_ARGUMENT);
  }

  @Test
  void n4RefusesInvalidFragments() {
    PlanTree valid = ofRange("a", 1).join(Kind.INNER, ofRange("b", 1), new JoinKey("a", "b"));
    List<Consumer<ExecuteFragmentRequest.Builder>> faults =
        List.of(
            request -> request.clearPlan(),
            request -> request.setTimeoutMillis(0),
            request -> request.getOutputBuilder().setDistribution(Output.Distribution.BROADCAST),
            request ->
                request
                    .getOutputBuilder()
                    .setDistribution(Output.Distribution.HASH)
                    .setStreamCount(2)
                    .addHashColumns(2),
            request -> request.getPlanBuilder().removeNodes(2),
            request -> request.getPlanBuilder().getNodesBuilder(2).setInputs(1, 0),
            request -> request.getPlanBuilder().getNodesBuilder(2).setInputs(1, 2),
            request ->
                request
                    .getPlanBuilder()
                    .getNodesBuilder(2)
                    .getJoinBuilder()
                    .getKeysBuilder(0)
                    .setRightColumn(1),
            request ->
                request
                    .getPlanBuilder()
                    .getNodesBuilder(0)
                    .getValuesBuilder()
                    .getBatchesBuilder(0)
                    .setRowCount(2));

    assertThat(faults)
        .extracting(fault -> query.createFragment(NODE, valid).configure(fault).send().getStatus())
        .containsOnly(Status.INVALID_ARGUMENT);
  }

  private Reply executeInline(PlanTree plan) {
    return query
        .createFragment(NODE, plan)
        .configure(request -> request.setInlineFirstPage(true))
        .send();
  }

  private static PlanNode.Scan.Builder createScan(
      String comparison, int columnIndex, Object value) {
    List<Column> columns = DUPLICATE_SCHEMA.getColumnsList();
    return PlanNode.Scan.newBuilder()
        .addAllColumns(columns)
        .setPredicate(
            ExpressionCodec.encode(createComparison(comparison, columns, columnIndex, value)));
  }

  private static PlanTree createDeepPlan(int planDepth, int expressionDepth) {
    Term deepTerm =
        input -> {
          Expr expression = column("a").resolve(input);
          for (int depth = 1; depth < expressionDepth; depth++) {
            expression = new Call("abs", Types.BIGINT, List.of(expression));
          }
          return expression;
        };
    PlanTree plan = ofLongs("a", 1L).project(List.of("a"), List.of(deepTerm));
    for (int depth = 2; depth < planDepth; depth++) {
      plan = plan.limit(5, ascending("a"));
    }
    return plan;
  }
}
