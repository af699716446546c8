package io.yardmaster.planner.algebra;

import com.google.common.collect.ImmutableList;
import org.apache.calcite.rel.RelCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.metadata.RelMetadataQuery;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Answers "unknown" to what Calcite's builder and trimmer ask about an operator. Calcite's own
 * answers simplify predicates by its semantics, fail on mark joins, and compile Java code at first
 * use.
 */
final class UnknownMetadata extends RelMetadataQuery {
  @Override
  public @Nullable Boolean areColumnsUnique(
      RelNode node, ImmutableBitSet columns, boolean ignoreNulls) {
    return null;
  }

  @Override
  public @Nullable Double getMaxRowCount(RelNode node) {
    return null;
  }

  @Override
  public ImmutableList<RelCollation> collations(RelNode node) {
    return ImmutableList.of();
  }
}
