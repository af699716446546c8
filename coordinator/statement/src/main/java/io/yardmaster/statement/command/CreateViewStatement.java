package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser.CreateViewStatementContext;
import io.yardmaster.statement.read.QueryRunner;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.VariableHints;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.Errors;
import io.yardmaster.statement.support.TableName;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** CREATE VIEW and ALTER VIEW. */
public record CreateViewStatement(
    StatementContext context, QueryRunner queries, SqlTextParser parser) {
  public void createView(CreateViewStatementContext statement) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    context.checkPrivilege(
        statement.alter == null ? Privilege.CREATE_PRIV : Privilege.ALTER_PRIV, name);
    boolean exists =
        context.getImage().catalog().getDatabase(name.database()).views().containsKey(name.table());
    boolean replaces = exists && (statement.replace != null || statement.alter != null);
    if (replaces) {
      context.checkPrivilege(Privilege.ALTER_PRIV, name);
    } else if (statement.alter != null) {
      throw createError(ErrorCode.TABLE_NOT_FOUND, "View '%s' doesn't exist", name);
    }
    checkValid(context.getText().parameterCount() == 0, "View '%s' cannot have parameters", name);
    ViewDefinition view =
        ViewDefinition.newBuilder()
            .setName(TableName.checkNewName(name.table()))
            .setQueryText(getSourceText(statement.query()))
            .setDefaultDatabase(context.findCurrentDatabase().orElse(name.database()))
            .addAllColumnNames(
                statement.viewColumn().stream()
                    .map(column -> decodeIdentifier(column.identifier()))
                    .toList())
            .setComment(Clauses.decodeComment(statement.commentClause()))
            .build();
    VariableHints.checkViewQuery(view.getQueryText());
    // Planned as the user's own query, which checks SELECT_PRIV on its tables.
    checkViewColumns(view, queries.planQuery(context, statement.query()).columns());
    if (replaces) {
      new ColumnOrderCheck(context.getImage(), parser).checkRedefinition(name, view);
    }

    Errors.ignoreErrorsIf(
        statement.ifNotExists() != null,
        () ->
            context.executeCommand(
                Command.newBuilder()
                    .setCreateView(
                        Command.CreateView.newBuilder()
                            .setDatabase(name.database())
                            .setView(addColumnPairs(view, statement))
                            .setReplace(replaces))),
        ErrorCode.TABLE_EXISTS);
  }

  private ViewDefinition addColumnPairs(ViewDefinition view, CreateViewStatementContext statement) {
    if (!context.getImage().supports(Feature.VIEW_COLUMN_PAIRS)
        || !context.getText().selectsAllColumns()) {
      return view;
    }
    return view.toBuilder()
        .setChecksColumnPairs(true)
        .addAllColumnPairs(
            queries.listColumnPairs(context, statement.query(), view.getColumnNamesList()))
        .build();
  }

  private static void checkViewColumns(ViewDefinition view, List<ResultColumn> columns) {
    List<String> names =
        view.getColumnNamesCount() > 0
            ? view.getColumnNamesList()
            : Lists.transform(columns, ResultColumn::name);
    checkValid(
        names.size() == columns.size(),
        "View '%s' names %d columns, but its query has %d",
        view.getName(),
        names.size(),
        columns.size());
    Set<String> distinctNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : names) {
      if (!distinctNames.add(name)) {
        throw createError(ErrorCode.COLUMN_EXISTS, "Duplicate column name '%s'", name);
      }
    }
  }
}
