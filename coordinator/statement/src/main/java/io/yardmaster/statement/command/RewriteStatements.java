package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.createUnsupportedError;

import io.yardmaster.metadata.Table;
import io.yardmaster.sql.grammar.SqlParser.CancelAlterStatementContext;
import io.yardmaster.statement.definition.RewriteRequest;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.TableName;

/** Starts and cancels the changes of a table that rewrite its rows. */
@SuppressWarnings("DoNotCallSuggester") // Both statements are refused so far.
public record RewriteStatements(StatementContext context) {
  void startRewrite(TableName name, Table table, RewriteRequest request) {
    throw createUnsupportedError(
        "%s, which needs a rewrite of table '%s',".formatted(request.cause(), name));
  }

  public void cancelRewrite(CancelAlterStatementContext statement) {
    var _ =
        context.getTable(Privilege.ALTER_PRIV, context.resolveTableName(statement.qualifiedName()));
    throw createUnsupportedError("CANCEL ALTER TABLE");
  }
}
