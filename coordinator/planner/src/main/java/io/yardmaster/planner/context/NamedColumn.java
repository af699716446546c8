package io.yardmaster.planner.context;

import io.yardmaster.protocol.DataType;

/** A column that SQL text can refer to by {@code name}, in any letter case. */
public record NamedColumn(String name, DataType type) {}
