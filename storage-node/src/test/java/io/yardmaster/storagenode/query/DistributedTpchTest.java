package io.yardmaster.storagenode.query;

import static io.yardmaster.storagenode.query.PlanTree.SortKey.ascending;
import static io.yardmaster.storagenode.query.PlanTree.SortKey.descending;
import static io.yardmaster.storagenode.query.Term.call;
import static io.yardmaster.storagenode.query.Term.column;
import static io.yardmaster.storagenode.query.Term.literal;
import static io.yardmaster.storagenode.query.TpchTables.MONEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.trino.tpch.TpchTable;
import io.yardmaster.protocol.PlanNode.Aggregate.Function;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.storagenode.harness.TestNode;
import io.yardmaster.storagenode.query.PlanTree.JoinKey;
import io.yardmaster.storagenode.query.PlanTree.Measure;
import io.yardmaster.storagenode.query.TestQuery.TestFragment;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs hand-built plans of TPC-H Q9, Q18 and Q21 across three nodes, and compares them with DuckDB.
 */
class DistributedTpchTest {
  private final List<TestNode> nodes =
      List.of(TestNode.start(), TestNode.start(), TestNode.start());
  private final TestQuery query = new TestQuery();
  @AutoClose private final DuckDb duckDb;

  // Each gives the plan for a node index.
  private IntFunction<PlanTree> lineitem;
  private IntFunction<PlanTree> orders;
  private IntFunction<PlanTree> customer;
  private IntFunction<PlanTree> part;
  private IntFunction<PlanTree> partsupp;
  private IntFunction<PlanTree> supplier;
  private IntFunction<PlanTree> nation;

  DistributedTpchTest() throws SQLException {
    duckDb = new DuckDb();
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
  }

  @Test
  void givesTheResultsOfDuckDb() throws SQLException {
    compareQueries(0.01);
  }

  @Test
  @Tag("long")
  void givesTheResultsOfDuckDbAtScaleOne() throws SQLException {
    compareQueries(1);
  }

  private void compareQueries(double scaleFactor) throws SQLException {
    loadTables(new TpchTables(nodes, duckDb, scaleFactor));
    compareQuery(
        "Q9",
        this::startQuery9,
        """
        SELECT n_name, year(o_orderdate), sum(l_extendedprice * (1 - l_discount) - ps_supplycost * l_quantity)
        FROM lineitem JOIN part ON p_partkey = l_partkey JOIN orders ON o_orderkey = l_orderkey
          JOIN partsupp ON ps_suppkey = l_suppkey AND ps_partkey = l_partkey
          JOIN supplier ON s_suppkey = l_suppkey JOIN nation ON n_nationkey = s_nationkey
        WHERE p_name LIKE '%green%' GROUP BY ALL ORDER BY 1, 2 DESC
        """);
    compareQuery(
        "Q18",
        this::startQuery18,
        """
        SELECT c_name, c_custkey, o_orderkey, o_orderdate, o_totalprice, sum(l_quantity)
        FROM lineitem JOIN orders ON o_orderkey = l_orderkey JOIN customer ON c_custkey = o_custkey
        WHERE o_orderkey IN (SELECT l_orderkey FROM lineitem GROUP BY 1 HAVING sum(l_quantity) > 300)
        GROUP BY ALL ORDER BY o_totalprice DESC, o_orderdate LIMIT 100
        """);
    compareQuery(
        "Q21",
        this::startQuery21,
        """
        SELECT s_name, count(*)
        FROM lineitem a JOIN orders ON o_orderkey = l_orderkey JOIN supplier ON s_suppkey = l_suppkey
          JOIN nation ON n_nationkey = s_nationkey
        WHERE o_orderstatus = 'F' AND l_receiptdate > l_commitdate AND n_name = 'SAUDI ARABIA'
          AND EXISTS (FROM lineitem b WHERE b.l_orderkey = a.l_orderkey AND b.l_suppkey <> a.l_suppkey)
          AND NOT EXISTS (FROM lineitem b WHERE b.l_orderkey = a.l_orderkey AND b.l_suppkey <> a.l_suppkey
            AND b.l_receiptdate > b.l_commitdate)
        GROUP BY ALL ORDER BY 2 DESC, 1 LIMIT 100
        """);
  }

  private void loadTables(TpchTables tables) throws SQLException {
    lineitem =
        tables.loadTable(
            TpchTable.LINE_ITEM,
            "l_orderkey",
            "l_partkey",
            "l_suppkey",
            "l_quantity",
            "l_extendedprice",
            "l_discount",
            "l_commitdate",
            "l_receiptdate");
    orders =
        tables.loadTable(
            TpchTable.ORDERS,
            "o_orderkey",
            "o_custkey",
            "o_orderstatus",
            "o_totalprice",
            "o_orderdate");
    customer = tables.loadTable(TpchTable.CUSTOMER, "c_custkey", "c_name");
    part = tables.loadTable(TpchTable.PART, "p_partkey", "p_name");
    partsupp =
        tables.loadTable(TpchTable.PART_SUPPLIER, "ps_partkey", "ps_suppkey", "ps_supplycost");
    supplier = tables.loadTable(TpchTable.SUPPLIER, "s_suppkey", "s_name", "s_nationkey");
    nation = tables.loadTable(TpchTable.NATION, "n_nationkey", "n_name");
  }

  private void compareQuery(String name, Supplier<PlanTree> starter, String sql)
      throws SQLException {
    long startNanos = System.nanoTime();
    PlanTree root = starter.get();
    List<List<Object>> rows = query.execute(nodes.getFirst(), root);
    System.out.printf(
        "%s: %d rows in %d ms%n",
        name, rows.size(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));

    assertThat(rows).as(name).isNotEmpty().isEqualTo(duckDb.queryRows(sql, root.types()));
  }

  private PlanTree startQuery9() {
    var greenParts =
        startStage(
            node ->
                part.apply(node)
                    .filter(call("like", column("p_name"), literal("%green%")))
                    .selectColumns("p_partkey"));
    var greenItems =
        startStage(
            node ->
                lineitem
                    .apply(node)
                    .join(Kind.SEMI, greenParts.apply(node), new JoinKey("l_partkey", "p_partkey")),
            "l_partkey",
            "l_suppkey");
    var costs = startStage(partsupp, "ps_partkey", "ps_suppkey");
    Term revenue =
        call(
            "multiply",
            column("l_extendedprice"),
            call("subtract", literal(MONEY, BigDecimal.ONE), column("l_discount")));
    Term amount =
        call("subtract", revenue, call("multiply", column("ps_supplycost"), column("l_quantity")));
    var amounts =
        startStage(
            node ->
                costs
                    .apply(node)
                    .join(
                        Kind.INNER,
                        greenItems.apply(node),
                        new JoinKey("ps_partkey", "l_partkey"),
                        new JoinKey("ps_suppkey", "l_suppkey"))
                    .addColumn("amount", amount)
                    .selectColumns("l_orderkey", "l_suppkey", "amount"),
            "l_orderkey");
    var years =
        startStage(
            node ->
                orders
                    .apply(node)
                    .addColumn("year", call("year", column("o_orderdate")))
                    .selectColumns("o_orderkey", "year"),
            "o_orderkey");
    var suppliers = broadcastSuppliers(nation);
    List<String> groups = List.of("n_name", "year");
    Measure sum = new Measure("amount", Function.SUM, "amount");
    return gatherStage(
            node ->
                years
                    .apply(node)
                    .join(Kind.INNER, amounts.apply(node), new JoinKey("o_orderkey", "l_orderkey"))
                    .join(Kind.INNER, suppliers.apply(node), new JoinKey("l_suppkey", "s_suppkey"))
                    .aggregate(groups, sum))
        .aggregate(groups, sum)
        .sort(0, OptionalLong.empty(), ascending("n_name"), descending("year"));
  }

  private PlanTree startQuery18() {
    List<String> groups = List.of("l_orderkey");
    Measure sum = new Measure("l_quantity", Function.SUM, "l_quantity");
    var partialSums = startStage(node -> lineitem.apply(node).aggregate(groups, sum), "l_orderkey");
    Term isLarge =
        call(
            "greater", column("l_quantity").castTo(MONEY), literal(MONEY, BigDecimal.valueOf(300)));
    var largeSums =
        startStage(node -> partialSums.apply(node).aggregate(groups, sum).filter(isLarge));
    var largeOrders =
        startStage(
            node ->
                orders
                    .apply(node)
                    .join(
                        Kind.INNER,
                        largeSums.apply(node),
                        new JoinKey("o_orderkey", "l_orderkey")));
    return gatherStage(
            node ->
                customer
                    .apply(node)
                    .join(
                        Kind.INNER, largeOrders.apply(node), new JoinKey("c_custkey", "o_custkey")))
        .selectColumns(
            "c_name", "c_custkey", "o_orderkey", "o_orderdate", "o_totalprice", "l_quantity")
        .limit(100, descending("o_totalprice"), ascending("o_orderdate"));
  }

  /** Both subqueries stream lineitem past the few candidates, which are the right input. */
  private PlanTree startQuery21() {
    Term isLate = call("greater", column("l_receiptdate"), column("l_commitdate"));
    var withOther = findOtherSuppliers(startCandidates(isLate), lineitem);
    var withLateOther =
        findOtherSuppliers(startCandidates(isLate), node -> lineitem.apply(node).filter(isLate));
    var candidates = startCandidates(isLate);
    JoinKey[] keys = {
      new JoinKey("l_orderkey", "x_l_orderkey"), new JoinKey("l_suppkey", "x_l_suppkey")
    };
    return gatherStage(
            node ->
                candidates
                    .apply(node)
                    .join(Kind.SEMI, withOther.apply(node).prefixNames("x_"), keys)
                    .join(Kind.ANTI, withLateOther.apply(node).prefixNames("x_"), keys)
                    .aggregate(List.of("s_name"), new Measure("count", Function.COUNT)))
        .aggregate(List.of("s_name"), new Measure("count", Function.SUM, "count"))
        .limit(100, descending("count"), ascending("s_name"));
  }

  /** Returns the late items of Saudi suppliers in finished orders, hashed by order. */
  private IntFunction<PlanTree> startCandidates(Term isLate) {
    var suppliers =
        broadcastSuppliers(
            node ->
                nation
                    .apply(node)
                    .filter(call("equal", column("n_name"), literal("SAUDI ARABIA"))));
    var items =
        startStage(
            node ->
                lineitem
                    .apply(node)
                    .filter(isLate)
                    .join(Kind.INNER, suppliers.apply(node), new JoinKey("l_suppkey", "s_suppkey"))
                    .selectColumns("l_orderkey", "l_suppkey", "s_name"),
            "l_orderkey");
    var finishedOrders =
        startStage(
            node ->
                orders
                    .apply(node)
                    .filter(call("equal", column("o_orderstatus"), literal("F")))
                    .selectColumns("o_orderkey"),
            "o_orderkey");
    return node ->
        items
            .apply(node)
            .join(Kind.SEMI, finishedOrders.apply(node), new JoinKey("l_orderkey", "o_orderkey"));
  }

  /** Returns the candidates whose order has one of {@code items} from another supplier. */
  private IntFunction<PlanTree> findOtherSuppliers(
      IntFunction<PlanTree> candidates, IntFunction<PlanTree> items) {
    var others =
        startStage(
            node ->
                items.apply(node).selectColumns("l_orderkey", "l_suppkey").prefixNames("other_"),
            "other_l_orderkey");
    Term isOtherSupplier = call("not_equal", column("other_l_suppkey"), column("l_suppkey"));
    return node ->
        others
            .apply(node)
            .joinWithResidual(
                Kind.INNER,
                candidates.apply(node),
                isOtherSupplier,
                new JoinKey("other_l_orderkey", "l_orderkey"));
  }

  private IntFunction<PlanTree> broadcastSuppliers(IntFunction<PlanTree> selectedNations) {
    var nations = startStage(selectedNations);
    return startStage(
        node ->
            supplier
                .apply(node)
                .join(Kind.INNER, nations.apply(node), new JoinKey("s_nationkey", "n_nationkey")));
  }

  /** Runs {@code stage} on every node, hashed on {@code hashColumns} or else broadcast. */
  private IntFunction<PlanTree> startStage(IntFunction<PlanTree> stage, String... hashColumns) {
    List<TestFragment> fragments =
        createFragments(stage)
            .map(fragment -> fragment.distribute(nodes.size(), hashColumns).start())
            .toList();
    return node -> TestQuery.readStream(fragments, node);
  }

  private PlanTree gatherStage(IntFunction<PlanTree> stage) {
    return TestQuery.readStream(createFragments(stage).map(TestFragment::start).toList(), 0);
  }

  private Stream<TestFragment> createFragments(IntFunction<PlanTree> stage) {
    return IntStream.range(0, nodes.size())
        .mapToObj(node -> query.createFragment(nodes.get(node), stage.apply(node)));
  }
}
