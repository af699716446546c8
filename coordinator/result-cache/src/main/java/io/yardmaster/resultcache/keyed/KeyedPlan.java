package io.yardmaster.resultcache.keyed;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.List;
import java.util.OptionalInt;

/**
 * An operator tree whose rows for one key depend only on the source rows of that key, and on
 * dimensions. Its rows never depend on the order of its input, so a row that one evaluation has
 * added is the one that a later evaluation removes. Immutable, with structural equality.
 */
public sealed interface KeyedPlan {
  List<DataType> types();

  /**
   * Returns whether each row of the plan stems from one row of the source, whatever its other rows
   * are. The changed rows of such a source then give the change of the plan.
   */
  default boolean isLinearIn(int sourceIndex) {
    return switch (this) {
      case Source source -> source.index() == sourceIndex;
      case Filter filter -> filter.input().isLinearIn(sourceIndex);
      case Project project -> project.input().isLinearIn(sourceIndex);
      case Join join ->
          join.left().isLinearIn(sourceIndex)
              || (join.join().getKind() == PlanNode.Join.Kind.INNER
                  && join.right().isLinearIn(sourceIndex));
      case FirstRow _, Aggregate _ -> false;
    };
  }

  /** All rows of the source with this index in {@link KeyedView#sources}. */
  record Source(int index, List<DataType> types) implements KeyedPlan {}

  record Filter(KeyedPlan input, Expr predicate) implements KeyedPlan {
    @Override
    public List<DataType> types() {
      return input.types();
    }
  }

  record Project(KeyedPlan input, List<Expr> expressions) implements KeyedPlan {
    @Override
    public List<DataType> types() {
      return Expr.getTypes(expressions);
    }
  }

  /**
   * An inner, left, semi or anti join.
   *
   * @param dimensionColumn empty if the join includes the shared key. Otherwise the left column
   *     whose values are the keys of {@code right}.
   */
  record Join(KeyedPlan left, KeyedPlan right, PlanNode.Join join, OptionalInt dimensionColumn)
      implements KeyedPlan {
    @Override
    public List<DataType> types() {
      return switch (join.getKind()) {
        case SEMI, ANTI -> left.types();
        default -> Types.concat(left.types(), right.types());
      };
    }
  }

  /** The first row of each group in {@code order}. The other columns decide a tie. */
  record FirstRow(KeyedPlan input, List<Integer> groupColumns, List<PlanNode.Sort.Key> order)
      implements KeyedPlan {
    @Override
    public List<DataType> types() {
      return input.types();
    }
  }

  /** Counts, and the sums, minima and maxima of exact types. */
  record Aggregate(KeyedPlan input, PlanNode.Aggregate aggregate, List<DataType> types)
      implements KeyedPlan {}
}
