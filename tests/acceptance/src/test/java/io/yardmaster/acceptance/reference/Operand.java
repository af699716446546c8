package io.yardmaster.acceptance.reference;

/** A column, group key or aggregate from which expressions are generated. */
record Operand(String sql, ValueType type) {}
