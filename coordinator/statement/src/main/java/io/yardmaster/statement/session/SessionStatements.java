package io.yardmaster.statement.session;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeInt;
import static io.yardmaster.sql.Syntax.decodeKeyword;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.SyntaxTreeBuilder;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.AssignCharacterSetContext;
import io.yardmaster.sql.grammar.SqlParser.AssignSystemVariableContext;
import io.yardmaster.sql.grammar.SqlParser.AssignUserVariableContext;
import io.yardmaster.sql.grammar.SqlParser.BeginTransactionContext;
import io.yardmaster.sql.grammar.SqlParser.EndTransactionContext;
import io.yardmaster.sql.grammar.SqlParser.KillContext;
import io.yardmaster.sql.grammar.SqlParser.SessionStatementContext;
import io.yardmaster.sql.grammar.SqlParser.SetTransactionContext;
import io.yardmaster.sql.grammar.SqlParser.SetVariablesContext;
import io.yardmaster.sql.grammar.SqlParser.TransactionModeContext;
import io.yardmaster.sql.grammar.SqlParser.UseDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.VariableAssignmentContext;
import io.yardmaster.sql.grammar.SqlParser.VariableScopeContext;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.statement.proto.KillRequest;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.Session.TransactionMode;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.TableName;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** USE, SET, KILL and the transaction statements. */
public final class SessionStatements {
  /** Evaluates the right side of an assignment. */
  public interface ConstantEvaluator {
    Expr.Constant evaluateConstant(StatementContext context, SqlExpression expression);
  }

  private final SessionRegistry registry;
  private final SqlTextParser parser;
  private final ConstantEvaluator evaluator;

  public SessionStatements(
      SessionRegistry registry, SqlTextParser parser, ConstantEvaluator evaluator) {
    this.registry = registry;
    this.parser = parser;
    this.evaluator = evaluator;
  }

  public void executeStatement(SessionStatementContext statement, StatementContext context) {
    Session session = context.getSession();
    context.setVariables(session.getVariables()); // A hint must not become permanent.
    switch (statement) {
      case UseDatabaseContext use -> {
        String database = TableName.decodeDatabaseName(use.qualifiedName());
        if (!MysqlDatabase.isVirtual(context, database)) {
          context.checkDatabaseAccess(database);
        }
        session.setDatabase(database);
      }
      case SetVariablesContext set ->
          assignVariables(set, context.getText(), context, () -> new SettingChange(context));
      case SetTransactionContext set ->
          set.transactionMode()
              .forEach(mode -> setTransactionMode(set.variableScope(), mode, context));
      case BeginTransactionContext begin -> beginTransaction(begin, session);
      case EndTransactionContext end -> session.endTransaction(end.rollback != null);
      case SqlParser.LockTablesContext lock -> {
        session.requireNoUncommittedRows("LOCK TABLES or UNLOCK TABLES");
        TableLocks.replaceLocks(lock.tableLock(), session);
      }
      case SqlParser.NoOperationContext _ -> {} // Every read is current.
      case KillContext kill -> killSession(kill, context);
      default -> throw createUnsupportedError(statement.start.getText());
    }
    if (context.getVariables().isEnabled(SystemVariables.AUTOCOMMIT)
        && !session.getVariables().isEnabled(SystemVariables.AUTOCOMMIT)) {
      session.requireNoUncommittedRows("SET autocommit = 1");
      session.endTransaction(/* rollback= */ false); // An implicit COMMIT, as in MySQL.
    }
    session.setVariables(context.getVariables());
  }

  /** Applies the statement's SET_VAR hints, which last until it ends. */
  public void applyVariableHints(StatementContext context) {
    String assignments = VariableHints.findAssignments(context.getText().sql());
    if (!assignments.isEmpty()) {
      SqlText text = SqlText.tokenize("SET " + assignments);
      checkValid(text.parameterCount() == 0, "A SET_VAR hint cannot have parameters");
      if (parser.parse(text, SqlParser::standaloneStatement).sessionStatement()
          instanceof SetVariablesContext set) {
        assignVariables(
            set,
            text,
            context,
            () -> {
              throw createUnsupportedError("A global variable in a SET_VAR hint");
            });
      }
    }
  }

  /** Journals the global assignments once all assignments have proved valid. */
  private void assignVariables(
      SetVariablesContext statement,
      SqlText text,
      StatementContext context,
      Supplier<SettingChange> changeFactory) {
    SyntaxTreeBuilder trees = new SyntaxTreeBuilder(text);
    SettingChange change = null;
    // As in MySQL, GLOBAL applies to the later assignments too, until another scope is named.
    boolean isInGlobalScope = false;
    for (VariableAssignmentContext assignment : statement.variableAssignment()) {
      if (assignment instanceof AssignSystemVariableContext system) {
        if (system.variableScope() != null) {
          isInGlobalScope = isGlobal(system.variableScope());
        }
        String name = decodeVariableName(system);
        if ((system.identifier() == null ? name.startsWith("@@global.") : isInGlobalScope)
            && !removeScope(name).equals(SystemVariables.INNODB_STATS_AUTO_RECALC.name())) {
          change = change == null ? changeFactory.get() : change;
          String value = evaluateAssignedText(system, trees, context);
          if (value == null) {
            change.resetVariable(removeScope(name));
          } else {
            change.assignVariable(removeScope(name), value);
          }
          continue;
        }
      }
      context.setVariables(assignSessionVariable(assignment, trees, context));
    }
    if (change != null) {
      change.commitChange();
    }
  }

  private SessionVariables assignSessionVariable(
      VariableAssignmentContext assignment, SyntaxTreeBuilder trees, StatementContext context) {
    SessionVariables variables = context.getVariables();
    return switch (assignment) {
      case AssignCharacterSetContext names -> assignCharacterSet(names, variables);
      case AssignUserVariableContext user ->
          variables.withUserValue(
              decodeIdentifier(user.identifier()).toLowerCase(Locale.ROOT),
              evaluator
                  .evaluateConstant(context, trees.buildExpression(user.expression()))
                  .value());
      default -> assignSystemVariable((AssignSystemVariableContext) assignment, trees, context);
    };
  }

  private static SessionVariables assignCharacterSet(
      AssignCharacterSetContext assignment, SessionVariables variables) {
    return variables
        .withCharacterSet(
            assignment.name == null
                ? SystemVariables.CHARACTER_SET
                : Clauses.decodeNameOrString(assignment.name))
        .withSystemValue(
            SystemVariables.COLLATION_CONNECTION,
            assignment.collation == null
                ? SystemVariables.COLLATION
                : Clauses.decodeNameOrString(assignment.collation));
  }

  private SessionVariables assignSystemVariable(
      AssignSystemVariableContext assignment, SyntaxTreeBuilder trees, StatementContext context) {
    SystemVariable variable =
        SystemVariables.getByName(removeScope(decodeVariableName(assignment)));
    String text = evaluateAssignedText(assignment, trees, context);
    return text == null
        ? context.getVariables().withoutSystemValue(variable)
        : context.getVariables().withSystemValue(variable, text);
  }

  private static String decodeVariableName(AssignSystemVariableContext assignment) {
    return Ascii.toLowerCase(
        assignment.identifier() == null
            ? assignment.start.getText()
            : decodeIdentifier(assignment.identifier()));
  }

  private static String removeScope(String name) {
    return name.replaceFirst("^@@(global\\.|session\\.|local\\.)?", "");
  }

  /** Returns null for DEFAULT. */
  private @Nullable String evaluateAssignedText(
      AssignSystemVariableContext assignment, SyntaxTreeBuilder trees, StatementContext context) {
    if (assignment.keyword == null) {
      return evaluateText(trees.buildExpression(assignment.expression()), context);
    }
    String keyword = decodeKeyword(assignment.keyword);
    return keyword.equals("default") ? null : keyword;
  }

  /** A bare word such as OFF stands for itself, and NULL for the empty string. */
  private String evaluateText(SqlExpression expression, StatementContext context) {
    if (expression instanceof SqlExpression.ColumnName word) {
      return String.join(".", word.parts());
    }
    Expr.Constant constant = evaluator.evaluateConstant(context, expression);
    return constant.value() == null ? "" : TextCodec.format(constant.value(), constant.type());
  }

  private static void beginTransaction(BeginTransactionContext statement, Session session) {
    session.requireNoUncommittedRows("BEGIN");
    String label = statement.label == null ? null : Clauses.decodeNameOrString(statement.label);
    if (label != null) {
      LoadRequest.checkLabel(label);
    }
    // SET TRANSACTION READ ONLY applies to the next transaction.
    boolean isReadOnly =
        statement.transactionMode() == null
            ? session.getTransactionMode() == TransactionMode.READ_ONLY
            : statement.transactionMode().readOnly != null;
    session.beginTransaction(
        isReadOnly ? TransactionMode.READ_ONLY : TransactionMode.EXPLICIT, label);
  }

  private static void setTransactionMode(
      @Nullable VariableScopeContext scope, TransactionModeContext mode, StatementContext context) {
    if (isGlobal(scope)) {
      throw createUnsupportedError("SET GLOBAL TRANSACTION");
    }
    if (mode.isolationLevel() != null) {
      String level =
          mode.isolationLevel().children.stream()
              .map(word -> Ascii.toUpperCase(word.getText()))
              .collect(joining("-"));
      context.setVariables(
          context.getVariables().withSystemValue(SystemVariables.ISOLATION, level));
    } else if (scope != null) {
      context.setVariables(
          context
              .getVariables()
              .withSystemValue(SystemVariables.READ_ONLY, String.valueOf(mode.readOnly != null)));
    } else if (mode.readOnly != null) {
      if (context.getSession().getTransactionMode() == TransactionMode.WRITTEN) {
        throw new YardmasterException(
            ErrorCode.INVALID_TRANSACTION_STATE,
            "Cannot set READ ONLY in a transaction that has written rows; send COMMIT first");
      }
      context.getSession().requireNoUncommittedRows("SET TRANSACTION READ ONLY");
      context.getSession().beginTransaction(TransactionMode.READ_ONLY, /* label= */ null);
    }
  }

  private void killSession(KillContext statement, StatementContext context) {
    KillRequest.Builder request =
        KillRequest.newBuilder()
            .setConnectionId(decodeInt(statement.stop))
            .setQueryOnly(statement.queryOnly != null);
    if (!context.getIdentity().hasGlobalPrivilege(context.getImage(), Privilege.ADMIN_PRIV)) {
      request.setOwner(context.getIdentity().user());
    }
    if (!registry.killSession(request.build())) {
      context.checkGlobalPrivilege(Privilege.ADMIN_PRIV);
      throw createError(
          ErrorCode.OBJECT_NOT_FOUND, "Unknown thread id: %d", request.getConnectionId());
    }
  }

  private static boolean isGlobal(@Nullable VariableScopeContext scope) {
    return scope != null && scope.global != null;
  }
}
