package io.yardmaster.statement.write;

import com.google.common.base.Ascii;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.ExplicitTransaction;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.sql.grammar.SqlParser.InsertStatementContext;
import io.yardmaster.sql.grammar.SqlParser.WriteStatementContext;
import io.yardmaster.statement.session.Session;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementResult;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The writes between BEGIN and COMMIT, and their commit. */
public final class TransactionStatements {
  private TransactionStatements() {}

  /** Throws if the session is between BEGIN and COMMIT, and {@code statement} cannot join. */
  public static void checkWrite(WriteStatementContext statement, Session session) {
    if (!session.isAfterBegin()) {
      return;
    }
    InsertStatementContext insert = statement.insertStatement();
    if (insert == null) {
      throw ExplicitTransaction.createRefusal(Ascii.toUpperCase(statement.start.getText()));
    } else if (insert.overwrite != null) {
      throw ExplicitTransaction.createRefusal("INSERT OVERWRITE");
    } else if (insert.label != null) {
      throw ExplicitTransaction.createRefusal("INSERT WITH LABEL (use BEGIN WITH LABEL)");
    } else if (insert.temporary != null) {
      throw ExplicitTransaction.createRefusal("An INSERT into a temporary partition");
    }
  }

  static StatementResult insertRows(
      LoadService loads,
      LoadRequest request,
      Supplier<@Nullable Batch> source,
      StatementContext context) {
    ExplicitTransaction transaction = context.getSession().openTransaction(loads::beginTransaction);
    return new StatementResult(
        transaction.insertRows(request, source),
        "{'label':'%s', 'status':'PREPARE', 'txnId':''}".formatted(transaction.getLabel()));
  }

  /** Ends the session's transaction, also if it throws. */
  public static StatementResult commitTransaction(
      ExplicitTransaction transaction, StatementContext context) {
    try {
      return SqlLoads.awaitCommit(
          transaction.commit(context.getRemainingTime()),
          transaction.getLabel(),
          /* rowCount= */ 0,
          context);
    } finally {
      context.getSession().endTransaction(/* rollback= */ false);
    }
  }
}
