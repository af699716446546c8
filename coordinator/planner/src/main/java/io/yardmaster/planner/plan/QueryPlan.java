package io.yardmaster.planner.plan;

import java.util.List;

/** A plan, and a description of each column of its root. */
public record QueryPlan(LogicalPlan root, List<ResultColumn> columns) {}
