package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.sql.tree.SqlExpression;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;

/** A value that may differ between two executions of one cached plan. */
public sealed interface SlotSource {
  /** Returns the value for a statement whose literals and parameters are {@code arguments}. */
  Constant readValue(List<Constant> arguments, PlanningContext context);

  /** A literal or parameter of the statement, counted in the order of the text. */
  record Argument(int index) implements SlotSource {
    @Override
    public Constant readValue(List<Constant> arguments, PlanningContext context) {
      return arguments.get(index);
    }
  }

  /** A system or user variable. */
  record VariableValue(SqlExpression.Variable variable) implements SlotSource {
    @Override
    public Constant readValue(List<Constant> arguments, PlanningContext context) {
      return createConstant(context.getVariable(variable));
    }
  }

  /** A property of the session, read by the SQL function of the same name. */
  enum SessionValue implements SlotSource {
    STATEMENT_UTC_TIMESTAMP,
    SESSION_TIME_ZONE,
    DATABASE,
    USER,
    CURRENT_USER,
    CONNECTION_ID,
    /** Differs between statements. No function returns it. */
    RANDOM_SEED;

    @Override
    public Constant readValue(List<Constant> arguments, PlanningContext context) {
      return createConstant(
          switch (this) {
            case STATEMENT_UTC_TIMESTAMP ->
                LocalDateTime.ofInstant(context.getStartTime(), ZoneOffset.UTC);
            case SESSION_TIME_ZONE -> context.getTimeZone().getId();
            case DATABASE -> context.getCurrentDatabase();
            case USER -> context.getUser();
            case CURRENT_USER -> context.getAccount();
            case CONNECTION_ID -> context.getConnectionId();
            case RANDOM_SEED -> context.getConnectionId() + " " + context.getStartTime();
          });
    }
  }
}
