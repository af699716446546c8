package io.yardmaster.sql;

/**
 * The name that a result column without an alias takes from the text of its expression, which
 * starts at {@code startOffset} code points.
 */
public record DerivedName(String name, int startOffset) {}
