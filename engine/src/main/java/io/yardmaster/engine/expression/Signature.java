package io.yardmaster.engine.expression;

import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.Objects;

/**
 * The parameters of a function: {@code leading}, then {@code repeated} from 0 to {@code
 * maxRepeatCount} times, then {@code trailing}.
 */
public record Signature(
    List<Parameter> leading,
    List<Parameter> repeated,
    int maxRepeatCount,
    List<Parameter> trailing) {

  public static Signature of(Parameter... parameters) {
    return new Signature(List.of(parameters), List.of(), 0, List.of());
  }

  public Signature withOptional(Parameter parameter) {
    return new Signature(leading, List.of(parameter), 1, trailing);
  }

  public Signature withRepeated(Parameter... parameters) {
    return new Signature(leading, List.of(parameters), Integer.MAX_VALUE, trailing);
  }

  public Signature withTrailing(Parameter parameter) {
    return new Signature(leading, repeated, maxRepeatCount, List.of(parameter));
  }

  public boolean acceptsArgumentCount(int argumentCount) {
    int excess = argumentCount - leading.size() - trailing.size();
    return excess == 0
        || (excess > 0
            && maxRepeatCount > 0
            && excess % repeated.size() == 0
            && excess / repeated.size() <= maxRepeatCount);
  }

  /** Returns the parameter for argument {@code index} of a call with an accepted argument count. */
  public Parameter getParameter(int index, int argumentCount) {
    if (index < leading.size()) {
      return leading.get(index);
    }
    int trailingIndex = index - (argumentCount - trailing.size());
    return trailingIndex >= 0
        ? trailing.get(trailingIndex)
        : repeated.get((index - leading.size()) % repeated.size());
  }

  public boolean accepts(List<? extends Expr> arguments) {
    if (!acceptsArgumentCount(arguments.size())) {
      return false;
    }
    DataType sharedType = null;
    for (int index = 0; index < arguments.size(); index++) {
      Parameter parameter = getParameter(index, arguments.size());
      DataType type = arguments.get(index).type();
      if (parameter == Parameter.T && sharedType == null) {
        sharedType = type;
      }
      if (parameter == Parameter.T ? !Objects.equals(type, sharedType) : !parameter.accepts(type)) {
        return false;
      }
    }
    return true;
  }
}
