package io.yardmaster.sql.tree;

/** A key of ORDER BY. Unless the text says otherwise, NULL sorts as the lowest value. */
public record SortItem(SqlExpression expression, boolean descending, boolean nullsFirst) {}
