package io.yardmaster.engine.operator;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns the rows of each input in turn. */
public final class UnionAllOperator implements Operator {
  private final List<DataType> types;
  private final List<Operator> inputs;
  private int inputIndex;

  /** Throws INVALID_ARGUMENT unless every input returns {@code types}. */
  public UnionAllOperator(List<DataType> types, List<? extends Operator> inputs) {
    this.types = types;
    this.inputs = List.copyOf(inputs);
    for (Operator input : inputs) {
      if (!input.getTypes().equals(types)) {
        throw EngineException.invalidArgument(
            "An input of UnionAll has types=%s, expected %s"
                .formatted(Types.format(input.getTypes()), Types.format(types)));
      }
    }
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    for (; inputIndex < inputs.size(); inputIndex++) {
      Batch batch = inputs.get(inputIndex).readBatch();
      if (batch != null) {
        return batch;
      }
    }
    return null;
  }

  @Override
  public void close() {
    inputs.forEach(Operator::close);
  }
}
