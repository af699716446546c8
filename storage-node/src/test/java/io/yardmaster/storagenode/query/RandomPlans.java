package io.yardmaster.storagenode.query;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode.Aggregate.Function;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.storagenode.query.PlanTree.JoinKey;
import io.yardmaster.storagenode.query.PlanTree.Measure;
import io.yardmaster.storagenode.query.PlanTree.SortKey;
import io.yardmaster.storagenode.query.RandomExpressions.Scalar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws plans together with their equivalent in DuckDB's SQL. */
final class RandomPlans {
  /** Bounds the pairs that a join may have to test. */
  private static final long MAX_PAIR_COUNT = 100_000;

  record Query(PlanTree plan, String sql, long maxRowCount) {}

  private final Random random;
  private final RandomExpressions expressions;
  private final List<Query> tables;
  private int nameCount;

  RandomPlans(Random random, List<Query> tables) {
    this.random = random;
    this.tables = tables;
    expressions = new RandomExpressions(random);
  }

  Query drawQuery(int depth) {
    if (depth == 0) {
      return expressions.drawElement(tables);
    }
    Query input = renameColumns(drawQuery(depth - 1));
    return switch (random.nextInt(9)) {
      case 0 -> drawFilter(input);
      case 1 ->
          drawProject(
              input,
              Stream.generate(() -> expressions.drawElement(RandomExpressions.TYPES))
                  .limit(4)
                  .toList());
      case 2, 3 -> drawAggregate(input);
      case 4 -> drawSort(input);
      case 5 -> createUnion(input, drawProject(drawQuery(depth - 1), input.plan().types()));
      default -> drawJoin(input, renameColumns(drawQuery(random.nextInt(depth))));
    };
  }

  private Query renameColumns(Query query) {
    PlanTree plan = query.plan().prefixNames(createName());
    return new Query(
        plan,
        "SELECT * FROM (%s) AS t(%s)".formatted(query.sql(), String.join(", ", plan.names())),
        query.maxRowCount());
  }

  private Query drawFilter(Query input) {
    Scalar predicate = expressions.drawExpression(input.plan(), Types.BOOLEAN, 3);
    return new Query(
        input.plan().filter(predicate.term()),
        input.sql() + " WHERE " + predicate.sql(),
        input.maxRowCount());
  }

  private Query drawProject(Query input, List<DataType> types) {
    List<Scalar> scalars =
        types.stream().map(type -> expressions.drawExpression(input.plan(), type, 2)).toList();
    return new Query(
        input
            .plan()
            .project(
                types.stream().map(_ -> createName()).toList(),
                scalars.stream().map(Scalar::term).toList()),
        "SELECT %s FROM (%s) AS t(%s)"
            .formatted(
                scalars.stream().map(Scalar::sql).collect(Collectors.joining(", ")),
                input.sql(),
                String.join(", ", input.plan().names())),
        input.maxRowCount());
  }

  private Query drawAggregate(Query input) {
    List<String> groupNames =
        Stream.generate(() -> drawName(input)).limit(random.nextInt(4)).distinct().toList();
    List<Measure> measures = Stream.generate(() -> drawMeasure(input)).limit(3).toList();
    String selectList =
        Stream.concat(groupNames.stream(), measures.stream().map(RandomPlans::formatMeasure))
            .collect(Collectors.joining(", "));
    return new Query(
        input.plan().aggregate(groupNames, measures.toArray(Measure[]::new)),
        "SELECT %s FROM (%s) GROUP BY ALL".formatted(selectList, input.sql()),
        groupNames.isEmpty() ? 1 : input.maxRowCount());
  }

  private Measure drawMeasure(Query input) {
    String name = drawName(input);
    DataType type = input.plan().getType(name);
    boolean isNumber =
        Types.isInteger(type) || Types.isDecimal(type) || Types.isFloatingPoint(type);
    Function function =
        (isNumber && random.nextBoolean())
            ? Function.SUM
            : expressions.drawElement(List.of(Function.COUNT, Function.MIN, Function.MAX));
    return new Measure(createName(), function, random.nextInt(3) == 0, List.of(name));
  }

  private static String formatMeasure(Measure measure) {
    return "%s(%s%s)"
        .formatted(
            measure.function(),
            measure.distinct() ? "DISTINCT " : "",
            measure.arguments().getFirst());
  }

  /** Sorts by every column, so that ties cannot change the result. */
  private Query drawSort(Query input) {
    List<String> names = new ArrayList<>(input.plan().names());
    Collections.shuffle(names, random);
    List<SortKey> keys =
        names.stream()
            .map(name -> new SortKey(name, random.nextBoolean(), random.nextBoolean()))
            .toList();
    String order =
        keys.stream()
            .map(
                key ->
                    key.name()
                        + (key.descending() ? " DESC" : "")
                        + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
            .collect(Collectors.joining(", "));
    int offset = random.nextInt(3);
    OptionalLong limit =
        random.nextInt(4) == 0 ? OptionalLong.empty() : OptionalLong.of(random.nextInt(30));
    return new Query(
        input.plan().sort(offset, limit, keys.toArray(SortKey[]::new)),
        "%s ORDER BY %s%s OFFSET %d"
            .formatted(
                input.sql(), order, limit.isPresent() ? " LIMIT " + limit.getAsLong() : "", offset),
        limit.orElse(input.maxRowCount()));
  }

  private static Query createUnion(Query first, Query second) {
    return new Query(
        first.plan().unionAll(second.plan()),
        first.sql() + " UNION ALL " + second.sql(),
        first.maxRowCount() + second.maxRowCount());
  }

  private Query drawJoin(Query left, Query right) {
    long maxPairCount = (left.maxRowCount() + 1) * (right.maxRowCount() + 1);
    if (maxPairCount > MAX_PAIR_COUNT) {
      return left;
    }
    List<JoinKey> keys = drawJoinKeys(left, right);
    StringBuilder condition = new StringBuilder("TRUE");
    keys.forEach(
        key ->
            condition.append(
                " AND (%s %s %s)"
                    .formatted(
                        key.left(), key.nullSafe() ? "IS NOT DISTINCT FROM" : "=", key.right())));
    Term residual = null;
    if (random.nextBoolean()) {
      Scalar scalar =
          expressions.drawExpression(left.plan().join(Kind.INNER, right.plan()), Types.BOOLEAN, 2);
      residual = scalar.term();
      condition.append(" AND ").append(scalar.sql());
    }
    Kind kind = Kind.forNumber(random.nextInt(Kind.INNER_VALUE, Kind.MARK_VALUE + 1));
    String sqlFormat =
        switch (kind) {
          case MARK ->
              "SELECT *, (SELECT CASE WHEN bool_or(c) THEN TRUE WHEN count(c) = count(*) THEN FALSE END FROM (SELECT %4$s AS c FROM (%3$s))) FROM (%1$s)";
          default -> "SELECT * FROM (%s) %s JOIN (%s) ON %s";
        };
    return new Query(
        left.plan().joinWithResidual(kind, right.plan(), residual, keys.toArray(JoinKey[]::new)),
        sqlFormat.formatted(left.sql(), kind, right.sql(), condition),
        maxPairCount);
  }

  private List<JoinKey> drawJoinKeys(Query left, Query right) {
    return Stream.generate(
            () -> new JoinKey(drawName(left), drawName(right), random.nextInt(4) == 0))
        .limit(9)
        .filter(key -> left.plan().getType(key.left()).equals(right.plan().getType(key.right())))
        .toList();
  }

  private String drawName(Query query) {
    return expressions.drawElement(query.plan().names());
  }

  private String createName() {
    return "c" + nameCount++ + "_";
  }
}
