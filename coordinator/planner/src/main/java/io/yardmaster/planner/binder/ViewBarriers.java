package io.yardmaster.planner.binder;

import com.google.common.collect.Sets;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.EngineOperators;
import java.util.BitSet;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;

/**
 * Protects the rows that a view hides from a user who cannot read its tables. The optimizer may
 * evaluate the user's conditions before the view's own, and an error would then reveal a hidden
 * row. If one of them can fail, the query is bound again, with a barrier above each such view.
 */
final class ViewBarriers {
  private final Set<RelNode> views = Sets.newIdentityHashSet();
  private boolean isEnabled;

  /** The depths of the views that are being bound and name a hidden relation. */
  private final BitSet markedDepths = new BitSet();

  void markHiddenRelation(int viewDepth) {
    markedDepths.set(viewDepth);
  }

  /**
   * Returns what replaces {@code view} in the query. It is protected and trusted only if it names a
   * hidden relation itself, since the user may have defined a view around it.
   */
  Relation finishView(Relation view, int viewDepth, Algebra algebra) {
    if (!markedDepths.get(viewDepth)) {
      return view;
    }
    markedDepths.clear(viewDepth);
    views.add(view.node());
    return isEnabled ? new Relation(algebra.createBarrier(view.node()), view.fields()) : view;
  }

  void enableBarriers() {
    isEnabled = true;
  }

  /** Returns whether the query {@code root}, which was bound without barriers, needs them. */
  boolean needsBarriers(RelNode root) {
    return !views.isEmpty() && mayLeakRows(root, /* isBelowCondition= */ false);
  }

  /** A projection moves toward the scans only as a part of a condition above it. */
  private boolean mayLeakRows(RelNode node, boolean isBelowCondition) {
    if (views.contains(node)) {
      return false;
    }
    boolean isLeakproof =
        switch (node) {
          case Filter filter -> EngineOperators.isLeakproof(filter.getCondition());
          case Join join -> EngineOperators.isLeakproof(join.getCondition());
          case Project project ->
              !isBelowCondition
                  || project.getProjects().stream().allMatch(EngineOperators::isLeakproof);
          default -> true;
        };
    boolean hasCondition = isBelowCondition || node instanceof Filter || node instanceof Join;
    return !isLeakproof
        || node.getInputs().stream().anyMatch(input -> mayLeakRows(input, hasCondition));
  }
}
