package io.yardmaster.resultcache.keyed;

import com.google.common.collect.ImmutableList;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.List;

/** A plan and the partitions that it reads. Immutable, with structural equality. */
public record KeyedView(KeyedPlan plan, List<Source> sources) {
  /** What the key of a source is. */
  public enum Role {
    /** The key that all joins and groups of the plan include. */
    SHARED,
    /**
     * The key of a dimension. The next source is the {@link #INDEX} of the column that refers to
     * it.
     */
    DIMENSION,
    /** The key of a dimension without an index. Any change of it needs new outer views. */
    UNINDEXED_DIMENSION,
    /** Any other column. Column 0 has the shared key, and the plan does not read the source. */
    INDEX
  }

  /** Columns of some partitions of one table. */
  public record Source(long tableId, List<Long> partitionIds, KeyedColumns layout, Role role) {}

  /** Excludes the rows of a source in which an integer or a time exceeds {@code maxValue}. */
  public record UpperBound(int sourceIndex, int columnIndex, long maxValue) {}

  /**
   * A filter that some row of each key in a query's answer satisfies.
   *
   * @param predicate refers to the columns of {@code index}
   * @param values the only values of the key of {@code index} that can satisfy {@code predicate}
   */
  public record KeyFilter(Source index, Vector values, Expr predicate) {}

  /** Returns whether {@code image} has all partitions of the sources. */
  public boolean existsIn(MetadataImage image) {
    return sources.stream()
        .allMatch(source -> image.partitions().keySet().containsAll(source.partitionIds()));
  }

  /** Returns this view with {@code index} as its last source. */
  public KeyedView withIndex(Source index) {
    return new KeyedView(plan, ImmutableList.<Source>builder().addAll(sources).add(index).build());
  }

  /** Returns the columns of {@code plan} for an outer view. Their ids are their indexes. */
  public static List<Column> listOutputColumns(KeyedPlan plan) {
    List<Column> columns = new ArrayList<>();
    for (DataType type : plan.types()) {
      columns.add(
          Column.newBuilder().setColumnId(columns.size()).setType(type).setNullable(true).build());
    }
    return columns;
  }
}
