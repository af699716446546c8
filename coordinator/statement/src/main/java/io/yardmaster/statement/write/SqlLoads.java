package io.yardmaster.statement.write;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementResult;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The steps that every statement which writes rows shares. */
final class SqlLoads {
  private SqlLoads() {}

  static LoadRequest.Builder createRequest(Table table, StatementContext context) {
    return LoadRequest.builder(table, context.getIdentity().user())
        .setSourceImage(context.getImage())
        .setTimeZone(context.getVariables().getTimeZone())
        .setTimeout(context.getRemainingTime());
  }

  /**
   * Turns a literal or parameter into text, which must fit {@code column} as a field of a file
   * must. A hexadecimal literal is a string or a number, depending on the column.
   */
  static SqlExpression adaptToColumn(
      SqlExpression value, ColumnDefinition column, StatementContext context) {
    // As an expression, it would be refused.
    BigDecimal number = findLongDecimal(value, context);
    if (number != null) {
      return new SqlExpression.Constant(number.toString());
    }
    if (ColumnValues.holdsJson(column) && findValue(value, context) instanceof Boolean truthValue) {
      return new SqlExpression.Constant(truthValue.toString());
    }
    boolean isHexNumber =
        value instanceof SqlExpression.HexLiteral && !Types.isString(column.getColumn().getType());
    return isLiteral(value)
        ? new SqlExpression.Cast(value, isHexNumber ? "bigint" : "char", List.of())
        : StoredQuotients.roundForColumn(value, column.getColumn().getType());
  }

  /** Returns the value of a literal or parameter that no DECIMAL holds, and otherwise null. */
  static @Nullable BigDecimal findLongDecimal(SqlExpression value, StatementContext context) {
    return findValue(value, context) instanceof BigDecimal number
            && Math.max(number.precision(), number.scale()) > Types.MAX_DECIMAL_PRECISION
        ? number
        : null;
  }

  /** Returns the value of a literal, a parameter or a negated decimal, and otherwise null. */
  private static @Nullable Object findValue(SqlExpression value, StatementContext context) {
    return switch (value) {
      case SqlExpression.Constant constant -> constant.value();
      case SqlExpression.Parameter parameter -> context.getParameters().get(parameter.index());
      case SqlExpression.Call call
          when call.name().equals("negative")
              && call.arguments().size() == 1
              && findValue(call.arguments().getFirst(), context) instanceof BigDecimal number ->
          number.negate();
      default -> null;
    };
  }

  private static boolean isLiteral(SqlExpression value) {
    return switch (value) {
      case SqlExpression.Argument _, SqlExpression.HexLiteral _ -> true;
      case SqlExpression.Call call ->
          call.name().equals("negative") && call.arguments().stream().allMatch(SqlLoads::isLiteral);
      default -> false;
    };
  }

  /** Loads batches until {@code source} returns null. A failure before the commit aborts all. */
  static StatementResult loadRows(
      LoadService loads,
      LoadRequest request,
      Supplier<@Nullable Batch> source,
      StatementContext context) {
    return loadRows(loads, request, source, Optional.empty(), context);
  }

  static StatementResult loadRows(
      LoadService loads,
      LoadRequest request,
      Supplier<@Nullable Batch> source,
      Optional<RewriteValidator> validator,
      StatementContext context) {
    if (context.getSession().isAfterBegin()) {
      return TransactionStatements.insertRows(loads, request, source, context);
    }
    context.getTrace().setLoad(request);
    try (Load load = loads.beginLoad(request)) {
      validator.ifPresent(load::setReadValidator);
      long rowCount = 0;
      for (Batch batch = source.get(); batch != null; batch = source.get()) {
        load.appendRows(batch);
        rowCount += batch.getRowCount();
      }
      return awaitCommit(load.commit(), request.label(), rowCount, context);
    }
  }

  /** Ignores cancellation, because the client must learn the true outcome. */
  static StatementResult awaitCommit(
      CompletableFuture<LoadResult> commit, String label, long rowCount, StatementContext context) {
    LoadResult result;
    try {
      result = Futures.await(commit);
    } catch (YardmasterException e) {
      if (e.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        throw e;
      }
      context.markRowsCommitted(); // They may be, so a ROLLBACK must not report success.
      throw new YardmasterException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The statement may still take effect; check with SHOW TRANSACTION WHERE label = '%1$s'. Until that finds it, repeat an INSERT or a transaction only WITH LABEL `%1$s`. %2$s"
              .formatted(label, e.getMessage()),
          e);
    }
    if (result.duplicate()) {
      throw new YardmasterException(ErrorCode.LABEL_EXISTS, result.describeDuplicate(label));
    }
    context.markRowsCommitted();
    return new StatementResult(
        rowCount,
        "{'label':'"
            + label
            + "', 'status':'"
            + result.state()
            + "', 'txnId':'"
            + result.txnId()
            + "'}");
  }
}
