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
import io.yardmaster.planner.algebra.ExplodeNode;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.expression.Coercions;
import io.yardmaster.planner.plan.Generator;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.TableReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;

/** Binds LATERAL VIEW and table functions. */
record GeneratorBinder(BindingContext context, Scope scope) {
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

  /**
   * Rows that start with the columns of a lateral view's input, and the value of each one's
   * element.
   */
  private record Expansion(RelNode node, Expr element) {}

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
    Expansion expansion =
        expandRows(
            input,
            name.replaceFirst("_outer$", ""),
            view.generator().arguments(),
            view.outer() || name.endsWith("_outer"));
    List<Field> fields = new ArrayList<>(input.fields());
    fields.add(
        new Field(
            List.of(view.alias()),
            view.columnName(),
            Coercions.ensureType(expansion.element()),
            null,
            Field.Visibility.VISIBLE));
    return new Relation(expansion.node(), fields);
  }

  private Expansion expandRows(
      Relation input, String name, List<SqlExpression> arguments, boolean outer) {
    if (name.equals("explode")
        && arguments.size() == 1
        && arguments.getFirst() instanceof SqlExpression.Call list) {
      return list.name().equals("array")
          ? expandArrayLiteral(input, list.arguments(), outer)
          : expandRows(input, list.name(), list.arguments(), outer);
    }
    Generator generator = getGenerator(name);
    List<Expr> values = createBinder(input.fields()).bindExpressions(arguments);
    List<Expr> columns = new ArrayList<>(Algebra.getColumns(input.node()));
    columns.add(
        context.getFunctions().resolveCall(name.replaceFirst("_array_.*", "") + " list", values));
    if (generator == Generator.SPLIT) {
      columns.add(resolveCall("split delimiter", values.getLast()));
    }
    RelNode node =
        new ExplodeNode(
            context.getAlgebra().createProjection(input.node(), columns), generator, outer);
    Expr element = Algebra.getColumns(node).getLast();
    return new Expansion(
        node,
        generator == Generator.JSON_ARRAY ? resolveCall(name + " element", element) : element);
  }

  private static Generator getGenerator(String name) {
    return switch (name) {
      case "explode_numbers" -> Generator.NUMBERS;
      case "explode_split", "split_by_string" -> Generator.SPLIT;
      case "explode_json_array_int",
          "explode_json_array_double",
          "explode_json_array_string",
          "explode_json_array_json" ->
          Generator.JSON_ARRAY;
      default ->
          throw Syntax.createUnsupportedError(
              "LATERAL VIEW over this form of %.100s".formatted(name));
    };
  }

  /** A list of fixed length is a join with its indexes, which storage nodes can run. */
  private Expansion expandArrayLiteral(
      Relation input, List<SqlExpression> elements, boolean outer) {
    RelNode node =
        context
            .getAlgebra()
            .createJoin(
                outer ? JoinRelType.LEFT : JoinRelType.INNER,
                input.node(),
                createNumbers(elements.size()).node(),
                List.of());
    List<Expr> values = createBinder(input.fields()).bindExpressions(elements);
    return new Expansion(
        node, context.getFunctions().selectByIndex(Algebra.getColumns(node).getLast(), 0, values));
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
    return createNumbers(rowCount);
  }

  private Relation createNumbers(long rowCount) {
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
