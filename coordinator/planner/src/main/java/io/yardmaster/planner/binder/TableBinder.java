package io.yardmaster.planner.binder;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.planner.algebra.SourceNode;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.SqlTypes;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.tree.TableReference;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.jspecify.annotations.Nullable;

/** Binds the tables, views and derived tables of a FROM clause. */
final class TableBinder {
  /** The name that Doris gives its own catalog in three-part table names. */
  static final String CATALOG_NAME = "internal";

  /** The input of a SELECT without FROM. Calcite does not allow an operator without columns. */
  private static final LogicalPlan ONE_ROW =
      new LogicalPlan.Values(List.of(Types.BOOLEAN), List.of(List.of(Expressions.TRUE)));

  private final BindingContext context;
  private final Scope scope;

  TableBinder(BindingContext context, Scope scope) {
    this.context = context;
    this.scope = scope;
  }

  Relation bindFrom(@Nullable TableReference from) {
    return switch (from) {
      case null -> new Relation(readSource(_ -> ONE_ROW, ONE_ROW.types()), List.of());
      case TableReference.NamedTable table -> {
        Relation relation = bindNamedTable(table);
        yield table.alias() == null ? relation : relation.rename(List.of(table.alias()), List.of());
      }
      case TableReference.DerivedTable table -> {
        Relation relation = new QueryBinder(context).bindQuery(table.query(), scope);
        scope.positionalColumns().matchColumnList(table.columnNames(), relation);
        yield relation.rename(
            table.alias() == null ? List.of() : List.of(table.alias()), table.columnNames());
      }
      case TableReference.LateralView view ->
          new GeneratorBinder(context, scope).bindLateralView(view, bindFrom(view.input()));
      case TableReference.TableFunction function ->
          new GeneratorBinder(context, scope).bindTableFunction(function);
      case TableReference.Join join -> {
        context.getLimits().countJoin();
        yield new JoinBinder(context, scope, join, bindFrom(join.left()), bindFrom(join.right()))
            .bindJoin();
      }
    };
  }

  private Relation bindNamedTable(TableReference.NamedTable table) {
    String name = table.name().getLast();
    Scope.CommonTable commonTable = table.name().size() == 1 ? scope.findCommonTable(name) : null;
    if (commonTable != null) {
      checkNoPartitions(table);
      Relation binding =
          new QueryBinder(context).bindQuery(commonTable.definition().query(), commonTable.scope());
      scope.positionalColumns().matchColumnList(commonTable.definition().columnNames(), binding);
      return context
          .shareCommonTable(commonTable, binding)
          .rename(List.of(name), commonTable.definition().columnNames());
    }
    String database = getDatabase(table.name());
    RelationDependency dependency = context.resolveRelation(database, name, scope.viewDepth() > 0);
    if (dependency.hidden()) {
      context.getViewBarriers().markHiddenRelation(scope.viewDepth());
    }
    if (!(dependency.relation() instanceof CatalogRelation.StoredTable)) {
      checkNoPartitions(table);
    }
    List<String> qualifier = List.of(database, name);
    return switch (dependency.relation()) {
      case CatalogRelation.StoredTable(Table stored) -> {
        checkPartitionKind(stored, table);
        yield bindStoredTable(stored, table.partitionNames(), dependency);
      }
      case CatalogRelation.VirtualTable virtual ->
          createRelation(
              new VirtualTableReader(virtual, context.getSlots())::readRows,
              Field.createFields(qualifier, virtual.columns()));
      case CatalogRelation.View(ViewDefinition view) ->
          bindView(view, qualifier).rename(qualifier, view.getColumnNamesList());
    };
  }

  private Relation bindView(ViewDefinition view, List<String> name) {
    Scope viewScope = scope.enterView(view);
    Relation binding =
        new QueryBinder(context).bindQuery(context.parseView(view.getQueryText()), viewScope);
    viewScope.positionalColumns().matchColumnList(view.getColumnNamesList(), binding);
    Relation relation = context.shareView(name, binding);
    return context
        .getViewBarriers()
        .finishView(relation, scope.viewDepth() + 1, context.getAlgebra());
  }

  private String getDatabase(List<String> name) {
    if (name.size() > 3 || (name.size() == 3 && !name.getFirst().equalsIgnoreCase(CATALOG_NAME))) {
      throw new YardmasterException(
          ErrorCode.TABLE_NOT_FOUND, "Table '%s' doesn't exist".formatted(String.join(".", name)));
    }
    String database = name.size() > 1 ? name.get(name.size() - 2) : scope.database();
    if (database == null) {
      throw new YardmasterException(ErrorCode.NO_DATABASE_SELECTED, "No database selected");
    }
    return database;
  }

  /** A stored view is exempt, because earlier versions ignored TEMPORARY. */
  private void checkPartitionKind(Table stored, TableReference.NamedTable table) {
    List<String> names = table.partitionNames();
    if (!names.isEmpty() && scope.viewDepth() == 0) {
      var _ =
          (table.temporary() ? stored.viewTemporaryPartitions(names) : stored)
              .selectPartitions(names);
    }
  }

  private static void checkNoPartitions(TableReference.NamedTable table) {
    if (!table.partitionNames().isEmpty()) {
      throw new YardmasterException(
          ErrorCode.PARTITION_NOT_FOUND,
          "'%s' is not a stored table and has no partitions".formatted(table.name().getLast()));
    }
  }

  private Relation bindStoredTable(
      Table table, List<String> partitionNames, RelationDependency source) {
    List<Field> fields = new ArrayList<>();
    List<Column> columns = new ArrayList<>();
    for (ColumnDefinition definition : table.definition().getColumnsList()) {
      fields.add(
          new Field(
              List.of(source.database(), source.name()),
              definition.getName(),
              new ColumnReference(columns.size(), SqlTypes.getColumnType(definition)),
              new ResultColumn.Origin(source.database(), source.name(), definition),
              definition.getHidden() ? Field.Visibility.NOT_IN_STAR : Field.Visibility.VISIBLE));
      columns.add(definition.getColumn());
    }
    return createRelation(
        new SourceNode.ScanReader(
            new LogicalPlan.Scan(
                table.id(), partitionNames, columns, null, (double) source.rowCount())),
        fields);
  }

  Relation createRelation(SourceNode.Reader source, List<Field> fields) {
    return new Relation(
        readSource(source, fields.stream().map(field -> field.value().type()).toList()), fields);
  }

  private RelNode readSource(SourceNode.Reader source, List<DataType> types) {
    context.getLimits().countSource();
    return context.getAlgebra().createSource(source, types);
  }
}
