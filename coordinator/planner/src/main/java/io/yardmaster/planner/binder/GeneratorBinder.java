package io.yardmaster.planner.binder;

import static io.yardmaster.planner.expression.Expressions.createConstant;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.expression.Coercions;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.TableReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.calcite.rel.core.JoinRelType;

/**
 * Binds LATERAL VIEW and table functions. Storage nodes have no operator that expands a row, so a
 * lateral view is a join with a table of element indexes (journal/everyday-sql.md).
 */
record GeneratorBinder(BindingContext context, Scope scope) {
  private static final int MAX_LENGTH_BITS = 10;
  private static final long MAX_ELEMENT_COUNT = (1 << MAX_LENGTH_BITS) - 1;
  private static final List<String> MATERIALIZED_VIEW_COLUMNS =
      List.of(
          "Id",
          "Name",
          "JobName",
          "State",
          "SchemaChangeDetail",
          "RefreshState",
          "RefreshInfo",
          "QuerySql",
          "MvProperties",
          "MvPartitionInfo",
          "SyncWithBaseTables");

  /** The length of each row's list, and the element at an index from 0. */
  private record Elements(Expr count, UnaryOperator<Expr> getter) {}

  Relation bindTableFunction(TableReference.TableFunction function) {
    List<String> properties =
        createBinder(List.of()).bindExpressions(function.properties()).stream()
            .map(
                value ->
                    String.valueOf(
                        context.getSlots().evaluateConstant(value, "A property").value()))
            .toList();
    Relation relation =
        switch (function.name()) {
          case "numbers" -> createNumbers(properties);
          case "mv_infos" -> createRelation(MATERIALIZED_VIEW_COLUMNS, Types.STRING, List.of(), 0);
          default ->
              throw Syntax.createUnsupportedError(
                  "Table function %.100s".formatted(function.name()));
        };
    return relation.rename(
        List.of(requireNonNullElse(function.alias(), function.name())), List.of());
  }

  Relation bindLateralView(TableReference.LateralView view, Relation input) {
    context.getLimits().countJoin();
    String name = view.generator().name();
    Elements elements =
        bindElements(
            name.replaceFirst("_outer$", ""),
            view.generator().arguments(),
            createBinder(input.fields()));
    Relation indexes = createIndexTable();
    int width = Algebra.getWidth(input.node());
    Expr index = new Expr.ColumnReference(width + 1, Types.BIGINT);
    Expr count =
        resolveCall(
            "fail if",
            resolveCall(">", elements.count(), createConstant(MAX_ELEMENT_COUNT)),
            createConstant("LATERAL VIEW expands a row to at most " + MAX_ELEMENT_COUNT),
            elements.count());
    List<Expr> conjuncts =
        List.of(
            resolveCall(
                "=",
                resolveCall("bit length", count),
                new Expr.ColumnReference(width, Types.BIGINT)),
            resolveCall("<", index, elements.count()));
    List<Field> fields = new ArrayList<>(input.fields());
    fields.add(
        new Field(
            List.of(view.alias()),
            view.columnName(),
            Coercions.ensureType(elements.getter().apply(index)),
            null,
            Field.Visibility.VISIBLE));
    JoinRelType type =
        view.outer() || name.endsWith("_outer") ? JoinRelType.LEFT : JoinRelType.INNER;
    return new Relation(
        context.getAlgebra().createJoin(type, input.node(), indexes.node(), conjuncts), fields);
  }

  private Elements bindElements(
      String name, List<SqlExpression> arguments, ExpressionBinder binder) {
    if (name.equals("explode")
        && arguments.size() == 1
        && arguments.getFirst() instanceof SqlExpression.Call list) {
      return list.name().equals("array")
          ? listElements(binder.bindExpressions(list.arguments()))
          : bindElements(list.name(), list.arguments(), binder);
    }
    if (!name.matches(
        "split_by_string|explode_(split|numbers|json_array_(int|double|string|json))")) {
      throw Syntax.createUnsupportedError("LATERAL VIEW over this form of %.100s".formatted(name));
    }
    List<Expr> values = binder.bindExpressions(arguments);
    return new Elements(
        context.getFunctions().resolveCall(name.replaceFirst("_array_.*", "") + " count", values),
        index ->
            context
                .getFunctions()
                .resolveCall(name + " element", Expressions.concatLists(values, List.of(index))));
  }

  private Elements listElements(List<Expr> values) {
    return new Elements(
        createConstant((long) values.size()),
        index -> context.getFunctions().selectByIndex(index, 0, values));
  }

  /** A row joins the indexes for the bit length of its count, of which it keeps at least half. */
  private Relation createIndexTable() {
    List<List<Expr.Constant>> rows = new ArrayList<>();
    for (long bitLength = 1; bitLength <= MAX_LENGTH_BITS; bitLength++) {
      for (long index = 0; index < (1L << bitLength) - 1; index++) {
        rows.add(List.of(createConstant(bitLength), createConstant(index)));
      }
    }
    return createRelation(List.of("bit_length", "index"), Types.BIGINT, rows, rows.size());
  }

  private Relation createNumbers(List<String> properties) {
    Long rowCount =
        properties.size() == 2 && properties.getFirst().equalsIgnoreCase("number")
            ? Longs.tryParse(properties.getLast())
            : null;
    if (rowCount == null || rowCount < 0) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid properties %.100s of numbers, expected 'number' = 'row count'"
              .formatted(properties));
    }
    return createRelation(
        List.of("number"),
        Types.BIGINT,
        () ->
            LongStream.range(0, rowCount)
                .mapToObj(number -> List.of(createConstant(number)))
                .iterator(),
        rowCount);
  }

  private Relation createRelation(
      List<String> columnNames, DataType type, Iterable<List<Expr.Constant>> rows, long rowCount) {
    LogicalPlan values =
        new LogicalPlan.Values(
            Collections.nCopies(columnNames.size(), type), rows, (double) rowCount);
    return new TableBinder(context, scope)
        .createRelation(
            _ -> values,
            Field.createFields(
                List.of(), Lists.transform(columnNames, name -> new NamedColumn(name, type))));
  }

  private ExpressionBinder createBinder(List<Field> fields) {
    return new ExpressionBinder(new QueryBlock(context, scope, fields), Clause.FROM);
  }

  private Expr resolveCall(String name, Expr... arguments) {
    return context.getFunctions().resolveCall(name, arguments);
  }
}
