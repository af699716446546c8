package io.yardmaster.query.plan;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Prints a physical plan, one operator per line and its inputs indented below it. A computed column
 * is named {@code $1}, {@code $2} and so on in the line that defines it.
 */
public final class PlanPrinter {
  private final Function<PhysicalPlan, String> annotator;
  private final List<String> lines = new ArrayList<>();
  private int computedColumnCount;

  /** The text of one operator, and the names of its output columns. */
  private record Description(String text, List<String> columns) {}

  private PlanPrinter(Function<PhysicalPlan, String> annotator) {
    this.annotator = annotator;
  }

  /** Returns the lines of {@code plan}, each followed by what {@code annotator} returns for it. */
  public static List<String> printPlan(
      PhysicalPlan plan, Function<PhysicalPlan, String> annotator) {
    PlanPrinter printer = new PlanPrinter(annotator);
    printer.printNode(plan, 0);
    return printer.lines;
  }

  private List<String> printNode(PhysicalPlan node, int depth) {
    int lineIndex = lines.size();
    lines.add("");
    List<String> columns = new ArrayList<>();
    node.getInputs().forEach(input -> columns.addAll(printNode(input, depth + 1)));
    Description description =
        switch (node) {
          case PhysicalPlan.Operation operation -> describeOperator(operation.operator(), columns);
          case PhysicalPlan.TableScan scan -> describeScan(scan);
          case PhysicalPlan.ViewJoin join -> describeViewJoin(join.join(), columns);
          case PhysicalPlan.Gather _ -> new Description("Gather from storage nodes", columns);
          case PhysicalPlan.Broadcast _ -> new Description("Broadcast from coordinator", columns);
          case PhysicalPlan.Exchange(var _, Output output) ->
              new Description(
                  "Exchange "
                      + output.getDistribution()
                      + formatField("columns", output.getHashColumnsList(), columns::get),
                  columns);
        };
    lines.set(lineIndex, "  ".repeat(depth) + description.text() + annotator.apply(node));
    return description.columns();
  }

  private static Description describeViewJoin(DimensionJoin join, List<String> columns) {
    int factWidth = join.facts().types().size();
    List<String> outputs =
        new ArrayList<>(columns.subList(factWidth + join.keyCount(), columns.size() - 1));
    outputs.addAll(columns.subList(join.keyCount(), factWidth));
    return new Description(
        "ViewJoin "
            + (join.unmatchedAttributes() == null ? "INNER" : "LEFT")
            + formatField(
                "keys",
                SplitAggregate.listIndexes(join.keyCount()),
                key -> columns.get(key) + " = " + columns.get(factWidth + key))
            + formatField("columns", join.outputColumns(), outputs::get),
        Lists.transform(join.outputColumns(), outputs::get));
  }

  private static Description describeScan(PhysicalPlan.TableScan scan) {
    Table table = scan.table();
    List<String> columns =
        scan.scan().columns().stream()
            .map(column -> table.getColumn(column.getColumnId()).getName())
            .toList();
    String text =
        "Scan %s partitions=%d/%d tablets=%d"
                .formatted(
                    table.name(),
                    scan.partitions().size(),
                    table.partitions().size(),
                    PartitionScan.countTablets(scan.partitions()))
            + formatField("columns", columns, name -> name)
            + formatField(
                "predicates", scan.getConjuncts(), conjunct -> formatExpression(conjunct, columns));
    return new Description(text, columns);
  }

  /** {@code columns} names the columns of all inputs, from left to right. */
  private Description describeOperator(LogicalPlan operator, List<String> columns) {
    int outputCount = operator.types().size();
    List<String> outputs =
        new ArrayList<>(columns.subList(0, Math.min(columns.size(), outputCount)));
    String text =
        switch (operator) {
          case LogicalPlan.Scan _ ->
              throw new IllegalArgumentException("A scan is not an operation");
          case LogicalPlan.Values values -> "Values rows=" + (long) values.estimatedRowCount();
          case LogicalPlan.UnionAll _ -> "UnionAll";
          case LogicalPlan.Shared shared ->
              "Shared id=%d cause='%s'".formatted(shared.id(), shared.cause());
          case LogicalPlan.Filter filter ->
              "Filter " + formatExpression(filter.predicate(), columns);
          case LogicalPlan.Join join -> formatJoin(join, columns);
          case LogicalPlan.Sort sort -> formatSort(sort, columns);
          case LogicalPlan.Project project -> {
            outputs.clear();
            yield "Project"
                + formatField(
                    "columns",
                    project.expressions(),
                    output -> addOutput(output, columns, outputs));
          }
          case LogicalPlan.Aggregate aggregate -> {
            outputs.clear();
            aggregate.groupColumns().forEach(column -> outputs.add(columns.get(column)));
            yield "Aggregate"
                + formatField("groups", aggregate.groupColumns(), columns::get)
                + formatField(
                    "calls",
                    aggregate.calls(),
                    call -> defineColumn(outputs) + "=" + formatAggregateCall(call, columns));
          }
          case LogicalPlan.Explode explode ->
              "Explode "
                  + explode.generator()
                  + (explode.outer() ? " outer" : "")
                  + formatField(
                      "arguments", columns.subList(outputCount - 1, columns.size()), name -> name);
          case LogicalPlan.Window window ->
              "Window"
                  + formatField("partition", window.partitionColumns(), columns::get)
                  + formatField("order", window.orderKeys(), key -> formatSortKey(key, columns))
                  + formatField(
                      "calls",
                      window.calls(),
                      call -> defineColumn(outputs) + "=" + formatWindowCall(call, columns));
        };
    List<String> otherOutputs = new ArrayList<>();
    while (outputs.size() < outputCount) {
      otherOutputs.add(defineColumn(outputs));
    }
    return new Description(text + formatField("columns", otherOutputs, name -> name), outputs);
  }

  private String addOutput(Expr output, List<String> columns, List<String> outputs) {
    String text = formatExpression(output, columns);
    if (output instanceof Expr.ColumnReference) {
      outputs.add(text);
      return text;
    }
    return defineColumn(outputs) + "=" + text;
  }

  private String defineColumn(List<String> outputs) {
    outputs.add("$" + ++computedColumnCount);
    return outputs.getLast();
  }

  private static String formatJoin(LogicalPlan.Join join, List<String> columns) {
    int leftWidth = join.left().types().size();
    return "Join "
        + join.kind()
        + formatField(
            "keys",
            join.keys(),
            key ->
                columns.get(key.getLeftColumn())
                    + (key.getNullSafe() ? " <=> " : " = ")
                    + columns.get(leftWidth + key.getRightColumn()))
        + (join.residual() == null ? "" : " residual=" + formatExpression(join.residual(), columns))
        + " estimatedRows="
        + Math.round(join.estimatedRowCount());
  }

  private static String formatSort(LogicalPlan.Sort sort, List<String> columns) {
    return (sort.keys().isEmpty() ? "Limit" : "Sort")
        + formatField("keys", sort.keys(), key -> formatSortKey(key, columns))
        + (sort.offset() > 0 ? " offset=" + sort.offset() : "")
        + (sort.limit().isPresent() ? " limit=" + sort.limit().getAsLong() : "");
  }

  private static String formatSortKey(PlanNode.Sort.Key key, List<String> columns) {
    return columns.get(key.getColumn()) + (key.getDescending() ? " DESC" : "");
  }

  private static String formatWindowCall(WindowCall call, List<String> columns) {
    return switch (call) {
      case WindowCall.Aggregation aggregation -> formatAggregateCall(aggregation.call(), columns);
      case WindowCall.Analytic analytic ->
          analytic.kind() + "(" + formatList(analytic.arguments(), columns::get) + ")";
    };
  }

  private static String formatAggregateCall(AggregateCall call, List<String> columns) {
    return call.kind()
        + (call.distinct() ? "(DISTINCT " : "(")
        + formatList(call.arguments(), columns::get)
        + ")";
  }

  private static String formatExpression(Expr expression, List<String> columns) {
    return switch (expression) {
      case Expr.ColumnReference column -> columns.get(column.index());
      case Expr.Constant constant ->
          switch (constant.value()) {
            case null -> "NULL";
            case Number _, Boolean _ -> String.valueOf(constant.value());
            default -> "'" + constant.value() + "'";
          };
      case Expr.Call call ->
          call.function()
              + "("
              + formatList(call.arguments(), argument -> formatExpression(argument, columns))
              + (call.function().equals("cast") ? " AS " + Types.format(call.type()) : "")
              + ")";
    };
  }

  private static <T> String formatField(String name, List<T> items, Function<T, String> formatter) {
    return items.isEmpty() ? "" : " " + name + "=[" + formatList(items, formatter) + "]";
  }

  private static <T> String formatList(List<T> items, Function<T, String> formatter) {
    return items.stream().map(formatter).collect(joining(", "));
  }
}
