package io.yardmaster.statement.write;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeName;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Lists;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.expression.SqlTypes;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.query.QueryResult;
import io.yardmaster.sql.SyntaxTreeBuilder;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.ColumnAssignmentContext;
import io.yardmaster.sql.grammar.SqlParser.DeleteStatementContext;
import io.yardmaster.sql.grammar.SqlParser.IdentifierContext;
import io.yardmaster.sql.grammar.SqlParser.UpdateStatementContext;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.QueryBody;
import io.yardmaster.sql.tree.SelectItem;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.TableReference;
import io.yardmaster.statement.read.QueryRunner;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementResult;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * UPDATE and DELETE. One that has to read rows first commits only if the partitions that it read
 * have not changed since (S4), and otherwise starts again. So no update is lost.
 */
public final class UpdateStatements {
  private static final int MAX_ATTEMPTS = 100;

  /** How long the master holds other commits back. A slower attempt would only conflict again. */
  private static final Duration COMMIT_HOLD_TIME = Duration.ofSeconds(2);

  /** Sets {@code assignments} in the rows of {@code source} that satisfy {@code condition}. */
  private record Rewrite(
      TableReference.NamedTable source,
      List<SqlParser.JoinedRelationContext> joinedRelations,
      Map<String, SqlExpression> assignments,
      @Nullable SqlExpression condition) {}

  /** One attempt of a statement, at the context's current snapshot. */
  @FunctionalInterface
  private interface Attempt {
    StatementResult execute(Table table, boolean isRetry);
  }

  private final StatementContext context;
  private final QueryRunner queries;
  private final LoadService loads;
  private final SyntaxTreeBuilder trees;

  /** The partitions whose rows the last attempt read or deleted. */
  private List<Long> attemptPartitionIds = List.of();

  /** Whether the last attempt wrote rows, which a later one could validate. */
  private boolean wasRewrite;

  /** Whether attempts are too slow for a hold, so that only their validation runs during one. */
  private boolean validatesRows;

  public UpdateStatements(StatementContext context, QueryRunner queries, LoadService loads) {
    this.context = context;
    this.queries = queries;
    this.loads = loads;
    this.trees = new SyntaxTreeBuilder(context.getText());
  }

  public StatementResult updateRows(UpdateStatementContext statement) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    Map<String, SqlExpression> assignments = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (ColumnAssignmentContext assignment : statement.columnAssignment()) {
      String column =
          resolveAssignedColumn(decodeName(assignment.qualifiedName()), name, statement.alias);
      checkValid(
          assignments.put(column, trees.buildExpression(assignment.expression())) == null,
          "Column '%s' is assigned twice",
          column);
    }
    SqlExpression condition =
        statement.where == null ? null : trees.buildExpression(statement.where);
    Rewrite rewrite =
        new Rewrite(
            createSource(name, List.of(), statement.alias),
            statement.joinedRelation(),
            assignments,
            condition);
    return retryOnConflict(name, (table, _) -> attemptRewrite(rewrite, table));
  }

  private static String resolveAssignedColumn(
      List<String> nameParts, TableName table, @Nullable IdentifierContext alias) {
    String expectedQualifier = alias == null ? table.table() : decodeIdentifier(alias);
    if (nameParts.size() > 1
        && !nameParts.get(nameParts.size() - 2).equalsIgnoreCase(expectedQualifier)) {
      throw createError(
          ErrorCode.COLUMN_NOT_FOUND, "Unknown column '%s'", String.join(".", nameParts));
    }
    return nameParts.getLast();
  }

  /** A delete predicate reports 0 affected rows, as in Doris. */
  public StatementResult deleteRows(DeleteStatementContext statement, PredicateBudget budget) {
    PredicateDeletion deletion = new PredicateDeletion(context, queries, loads, budget);
    TableName name = context.resolveTableName(statement.qualifiedName());
    return retryOnConflict(
        name, (table, isRetry) -> attemptDelete(statement, name, table, deletion, isRetry));
  }

  private StatementResult attemptDelete(
      DeleteStatementContext statement,
      TableName name,
      Table table,
      PredicateDeletion deletion,
      boolean isRetry) {
    checkValid(
        statement.where != null,
        "DELETE needs a WHERE clause; use TRUNCATE TABLE to remove all rows");
    SqlExpression condition = trees.buildExpression(statement.where);
    List<String> partitionNames = Clauses.decodePartitionNames(statement.partitionSelection());
    TableDefinition definition = table.definition();

    TableReference.NamedTable source = createSource(name, partitionNames, statement.alias);
    Optional<Expr> compiled =
        statement.joinedRelation().isEmpty()
            ? compileCondition(condition, source, definition)
            : Optional.empty();
    if (compiled.orElse(null) instanceof Expr.Constant constant
        && !Objects.equals(constant.value(), true)) {
      return StatementResult.EMPTY;
    }
    Optional<DeletePredicate> predicate =
        compiled.flatMap(
            expression ->
                DeletePredicates.convertPredicate(
                    expression,
                    definition.getKeyModel() == KeyModel.DUPLICATE
                        ? definition.getColumnsList()
                        : Tables.getKeyColumns(definition)));
    predicate.ifPresent(converted -> DeletePredicates.checkColumns(converted, table));
    // A predicate also removes a row's sequence value (W5), so an outdated load would restore it.
    if (predicate.isPresent() && Tables.findSequenceColumn(definition).isEmpty()) {
      PartitionSelector selector = new PartitionSelector(context.getImage(), table);
      List<Partition> partitions =
          selector
              .selectPartitions(partitionNames, table.getColumns(), compiled.orElseThrow())
              .toList();
      attemptPartitionIds = Lists.transform(partitions, Partition::id);
      // The master can compare only the keys of delete markers with those of a pre-commit.
      Optional<StatementResult> result =
          selector.hasPrecommittedUpdate(attemptPartitionIds)
              ? Optional.empty()
              : deletion.tryDeleteRows(
                  table,
                  partitions,
                  predicate.get(),
                  compiled.orElseThrow(),
                  selector.findDeletePreconditions(partitions, isRetry));
      if (result.isPresent() || definition.getKeyModel() != KeyModel.UNIQUE) {
        return result.orElseThrow(() -> deletion.createLimitError(table));
      }
    }
    if (definition.getKeyModel() != KeyModel.UNIQUE) {
      throw createError(
          ErrorCode.NOT_SUPPORTED,
          "DELETE on a table with %s KEY supports only %s compared with non-NULL constants of their own type (=, !=, <, <=, >, >=, [NOT] IN, IS [NOT] NULL), joined by AND",
          definition.getKeyModel(),
          definition.getKeyModel() == KeyModel.AGGREGATE ? "key columns" : "columns");
    }
    String marker = table.getColumn(definition.getDeleteMarkerColumnId()).getName();
    return attemptRewrite(
        new Rewrite(
            source,
            statement.joinedRelation(),
            Map.of(marker, new SqlExpression.Constant(true)),
            condition),
        table);
  }

  private Optional<Expr> compileCondition(
      SqlExpression condition, TableReference.NamedTable source, TableDefinition table) {
    List<String> qualifier = source.alias() == null ? source.name() : List.of(source.alias());
    List<NamedColumn> columns =
        Lists.transform(
            table.getColumnsList(),
            column -> new NamedColumn(column.getName(), SqlTypes.getColumnType(column)));
    try {
      return Optional.of(queries.compilePredicate(context, condition, qualifier, columns));
    } catch (YardmasterException e) {
      if (table.getKeyModel() == KeyModel.UNIQUE) {
        return Optional.empty(); // A subquery needs the planner, which reports any real error.
      }
      throw e;
    }
  }

  private StatementResult retryOnConflict(TableName name, Attempt statement) {
    for (int attempt = 1; ; attempt++) {
      Table table = context.getTable(Privilege.LOAD_PRIV, name);
      Duration holdEnd = context.getElapsedTime().plus(COMMIT_HOLD_TIME);
      try {
        wasRewrite = false;
        return statement.execute(table, /* isRetry= */ attempt > 1);
      } catch (YardmasterException e) {
        boolean outlastedHold = attempt > 1 && context.getElapsedTime().compareTo(holdEnd) > 0;
        if (e.getCode() != ErrorCode.CONFLICT
            || validatesRows
            || (outlastedHold && !wasRewrite)
            || attempt == MAX_ATTEMPTS
            || !awaitCommittedVersions()) {
          throw e;
        }
        validatesRows = outlastedHold;
      }
      if (!validatesRows) {
        context.awaitResult(
            context
                .getCluster()
                .master()
                .executeAdminRequest(
                    AdminRequest.newBuilder()
                        .setHoldCommitsTableId(table.id())
                        .addAllAwaitedPartitionIds(attemptPartitionIds)
                        .build()));
      }
      context.discardImage();
    }
  }

  /**
   * Returns false if a commit into the last attempt's partitions does not become visible. A hold
   * would then only delay the table's other loads.
   */
  private boolean awaitCommittedVersions() {
    MetadataView metadata = context.getCluster().metadata();
    MetadataImage current = context.awaitResult(metadata.awaitReadBarrier());
    List<Partition> targets =
        attemptPartitionIds.stream()
            .map(current.partitions()::get)
            .filter(Objects::nonNull)
            .toList();
    return context.awaitResult(
        metadata
            .awaitImage(
                image -> targets.stream().allMatch(target -> target.isPublishedIn(image)),
                loads.getTransactionContext().commitTimeout())
            .handle((_, failure) -> failure == null));
  }

  /** Writes the keys and the assigned columns as a partial update (R6). */
  private StatementResult attemptRewrite(Rewrite rewrite, Table table) {
    TableDefinition definition = table.definition();
    if (definition.getKeyModel() != KeyModel.UNIQUE) {
      throw createUnsupportedError(
          "UPDATE of a table with %s KEY".formatted(definition.getKeyModel()));
    }
    Map<ColumnDefinition, SqlExpression> values = new LinkedHashMap<>();
    Tables.getKeyColumns(definition)
        .forEach(key -> values.put(key, referenceColumn(rewrite.source(), key)));
    rewrite
        .assignments()
        .forEach(
            (name, value) -> {
              ColumnDefinition column = Tables.getColumn(definition, name);
              checkValid(
                  values.put(column, SqlLoads.adaptToColumn(value, column, context)) == null,
                  "Cannot update key column '%s'",
                  name);
            });

    Optional<ColumnDefinition> sequence =
        Tables.findSequenceColumn(definition).filter(values::containsKey);
    List<SelectItem> items =
        Stream.concat(
                values.values().stream(),
                sequence.stream().map(column -> referenceColumn(rewrite.source(), column)))
            .<SelectItem>map(value -> new SelectItem.SingleColumn(value, null, "value"))
            .toList();
    Function<List<String>, QueryPlan> planner =
        partitionNames ->
            queries.planQuery(
                context,
                new Query(
                    new QueryBody.Select(
                        false,
                        items,
                        joinSource(rewrite, partitionNames),
                        rewrite.condition(),
                        List.of(),
                        null,
                        null)));
    QueryPlan plan = planner.apply(List.of());
    wasRewrite = true;
    Optional<RewriteValidator> validator =
        validatesRows
            ? Optional.of(new RewriteValidator(context, queries, table, planner))
            : Optional.empty();
    List<PartitionVersion> readVersions =
        new PartitionSelector(context.getImage(), table).findReadVersions(plan.root());
    attemptPartitionIds = Lists.transform(readVersions, PartitionVersion::getPartitionId);
    LoadRequest request =
        SqlLoads.createRequest(table, context)
            .setColumns(List.copyOf(values.keySet()))
            .setPartial(true)
            .setReadVersions(readVersions)
            .build();
    try (QueryResult result = queries.openResult(context, plan)) {
      return SqlLoads.loadRows(
          loads,
          request,
          () -> {
            Batch rows = result.nextBatch();
            if (rows != null && validator.isPresent()) {
              validator.get().addRows(rows);
            }
            return rows == null || sequence.isEmpty()
                ? rows
                : checkSequenceValues(rows, request, sequence.get());
          },
          validator,
          context);
    }
  }

  /** Unless they are empty, {@code partitionNames} replace those of the statement. */
  private TableReference joinSource(Rewrite rewrite, List<String> partitionNames) {
    TableReference source =
        partitionNames.isEmpty()
            ? rewrite.source()
            : new TableReference.NamedTable(
                rewrite.source().name(), partitionNames, rewrite.source().alias());
    return rewrite.joinedRelations().isEmpty()
        ? source
        : new TableReference.Join(
            TableReference.JoinType.INNER,
            source,
            trees.buildCrossJoins(rewrite.joinedRelations()),
            false,
            List.of(),
            null);
  }

  private static SqlExpression referenceColumn(
      TableReference.NamedTable source, ColumnDefinition column) {
    List<String> parts =
        new ArrayList<>(source.alias() == null ? source.name() : List.of(source.alias()));
    parts.add(column.getName());
    return new SqlExpression.ColumnName(parts);
  }

  /**
   * Throws for a row that nodes would ignore as outdated (R4), by the value that the load will
   * store. Returns {@code rows} without their last column, which has the stored sequence values.
   */
  private static Batch checkSequenceValues(
      Batch rows, LoadRequest request, ColumnDefinition sequence) {
    Vector assigned = rows.getColumn(request.columns().indexOf(sequence));
    Vector stored = rows.getColumn(request.columns().size());
    for (int row = 0; row < rows.getRowCount(); row++) {
      Object source = assigned.getObject(row);
      boolean isNull = source == null || source.equals("");
      Object value =
          source == null || isNull
              ? null
              : ColumnValues.convertValue(source, assigned.getType(), sequence, request.timeZone());
      // The load rejects a value that does not fit its column.
      checkValid(
          (value == null && !isNull) || Values.compare(value, stored.getObject(row)) >= 0,
          "UPDATE cannot lower a row's sequence column");
    }
    return rows.selectColumns(IntStream.range(0, request.columns().size()).boxed().toList());
  }

  private static TableReference.NamedTable createSource(
      TableName name, List<String> partitionNames, @Nullable IdentifierContext alias) {
    return new TableReference.NamedTable(
        List.of(name.database(), name.table()),
        partitionNames,
        alias == null ? null : decodeIdentifier(alias));
  }
}
