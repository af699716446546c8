package io.yardmaster.planner.plan;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;

/** A function from a row's arguments to a list of elements, which is empty if one is NULL. */
public enum Generator {
  /** (BIGINT count): the numbers from 0 to count - 1. */
  NUMBERS,
  /** (STRING text, STRING delimiter): the parts of the text, also the empty ones. */
  SPLIT,
  /** (STRING document): each element as JSON, if the document is a valid array. */
  JSON_ARRAY;

  public int getArgumentCount() {
    return this == SPLIT ? 2 : 1;
  }

  public DataType getElementType() {
    return this == NUMBERS ? Types.BIGINT : Types.STRING;
  }
}
