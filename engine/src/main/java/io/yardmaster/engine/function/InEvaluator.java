package io.yardmaster.engine.function;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * IN: looks the value up among the literals of the list, and compares it with the other entries.
 */
final class InEvaluator implements Evaluator {
  private final Evaluator operand;
  private final KeyTable literals;
  private final List<Evaluator> otherEntries = new ArrayList<>();

  InEvaluator(Call call, List<Evaluator> arguments) {
    operand = arguments.getFirst();
    List<DataType> types = List.of(call.arguments().getFirst().type());
    BatchBuilder literalRows = new BatchBuilder(types, arguments.size());
    for (int index = 1; index < arguments.size(); index++) {
      if (call.arguments().get(index) instanceof Constant constant && constant.value() != null) {
        literalRows.appendValues(constant.value());
      } else {
        otherEntries.add(arguments.get(index));
      }
    }
    literals = new KeyTable(types);
    literals.addKeys(literalRows.build());
  }

  @Override
  public Vector evaluate(Batch batch) {
    Vector values = operand.evaluate(batch);
    int[] literalIds = literals.findKeys(Batch.of(values.size(), values));
    boolean[] hasEqualEntry = new boolean[values.size()];
    boolean[] hasNullEntry = new boolean[values.size()];
    for (Evaluator otherEntry : otherEntries) {
      Vector entries = otherEntry.evaluate(batch);
      for (int row = 0; row < values.size(); row++) {
        hasEqualEntry[row] |= values.isEqual(row, entries, row);
        hasNullEntry[row] |= entries.isNull(row);
      }
    }
    VectorBuilder results = new VectorBuilder(Types.BOOLEAN, values.size());
    for (int row = 0; row < values.size(); row++) {
      boolean found = hasEqualEntry[row] || literalIds[row] != KeyTable.ABSENT;
      if (values.isNull(row) || (hasNullEntry[row] && !found)) {
        results.appendNull();
      } else {
        results.appendBoolean(found);
      }
    }
    return results.build();
  }
}
