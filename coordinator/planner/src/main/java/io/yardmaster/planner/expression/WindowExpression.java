package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.plan.WindowCall;
import java.util.List;

/** A window function. The argument indexes in {@code call} refer to {@code arguments}. */
public record WindowExpression(
    WindowCall call, List<Expr> arguments, List<Expr> partitionBy, List<SortExpression> orderBy) {}
