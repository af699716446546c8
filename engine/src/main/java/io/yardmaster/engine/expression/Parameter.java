package io.yardmaster.engine.expression;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;

/** The types that one parameter of a function accepts (FUNCTIONS.md, section 1). */
public enum Parameter {
  BOOLEAN,
  INTEGER,
  DOUBLE,
  DECIMAL,
  TEMPORAL,
  STRING,
  /** Any type, but the same one for every such parameter of a call. */
  T,
  ANY;

  public boolean accepts(DataType type) {
    return switch (this) {
      case BOOLEAN -> type.getKind() == TypeKind.BOOLEAN;
      case INTEGER -> Types.isInteger(type);
      case DOUBLE -> type.getKind() == TypeKind.DOUBLE;
      case DECIMAL -> Types.isDecimal(type);
      case TEMPORAL -> Types.isTemporal(type);
      case STRING -> Types.isString(type);
      case T, ANY -> true;
    };
  }
}
