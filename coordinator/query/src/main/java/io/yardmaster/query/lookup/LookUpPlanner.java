package io.yardmaster.query.lookup;

import com.google.common.base.Equivalence;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Join;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.plan.Fragmenter;
import io.yardmaster.query.plan.PlanShape;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the joins of one query while it runs. An input that turns out small becomes literal
 * rows, and its keys become a condition on the other input's scans. The result is an ordinary plan,
 * which is pruned, classified and cached like any other. Confined to the query's thread.
 */
public final class LookUpPlanner {
  /** Runs a part of the query at the query's versions. */
  public interface InputRunner {
    /** Returns all rows of {@code input}, or null if they are too many for a broadcast. */
    @Nullable List<Batch> tryReadRows(LogicalPlan input);
  }

  /** Bounds the round trips and the wasted scans of a query with many joins. */
  private static final int MAX_RUN_COUNT = 8;

  private static final int MAX_FEW_ROW_COUNT = 999;

  /** An inner join may drop some of the first rows. */
  private static final int MIN_SPARE_ROW_COUNT = 10;

  private final LookUpSelector selector;
  private final LookUpHistory history;
  private final IndexPlanner indexes;
  private final InputRunner runner;

  /** The inputs that the coordinator must hold, each with the shape of its look-up. */
  private final IdentityHashMap<LogicalPlan, Long> shapesByLocalInput = new IdentityHashMap<>(2);

  /** The rewritten plans whose rows arise on the coordinator. */
  private final Set<LogicalPlan> localPlans = Sets.newIdentityHashSet();

  private final List<Long> appliedShapes = new ArrayList<>();
  private int runCount;

  public LookUpPlanner(
      MetadataImage image, LookUpHistory history, IndexPlanner indexes, InputRunner runner) {
    this.indexes = indexes;
    this.selector = new LookUpSelector(image);
    this.history = history;
    this.runner = runner;
  }

  /** Returns the lines by which EXPLAIN names the look-ups that a run would try first. */
  public static List<String> describeLookUps(LogicalPlan plan, MetadataImage image) {
    List<String> lines = new ArrayList<>();
    if (plan instanceof Join join) {
      LookUpSelector selector = new LookUpSelector(image);
      for (boolean isLeftSmall : listSides(join)) {
        LookUp lookUp = new LookUp(join, isLeftSmall);
        if (selector.isWorthTrying(lookUp)) {
          lines.add(
              "LookUp in %s with the keys of %s, if those are few"
                  .formatted(
                      selector.listTableNames(lookUp.getLargeInput()),
                      selector.listTableNames(lookUp.getSmallInput())));
        }
      }
    }
    TopRowsSource source = plan instanceof LogicalPlan.Sort sort ? findTopRowsSource(sort) : null;
    if (source != null) {
      lines.add(
          "LookUp with only the top rows of "
              + new LookUpSelector(image).listTableNames(source.input()));
    }
    if (!(plan instanceof LogicalPlan.Shared)) {
      plan.getInputs().forEach(input -> lines.addAll(describeLookUps(input, image)));
    }
    return lines;
  }

  /** Returns a plan with the same rows as {@code plan}, or {@code plan} itself. */
  public LogicalPlan rewritePlan(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Shared _, LogicalPlan.Scan _, LogicalPlan.Values _ -> plan;
      case Join join -> rewriteJoin(join);
      case LogicalPlan.Sort sort -> {
        LogicalPlan topRows = tryJoinTopRows(sort);
        yield sort.withInputs(List.of(topRows == null ? rewritePlan(sort.input()) : topRows));
      }
      case Project project when project.input() instanceof Join join ->
          addProject(rewriteJoin(join), project);
      default -> plan.withInputs(List.copyOf(Lists.transform(plan.getInputs(), this::rewritePlan)));
    };
  }

  /**
   * Declares that {@code operator} of a rewritten plan has exceeded its size limit. Returns true if
   * the original plan must run instead, because the rewritten one cannot move it to the nodes.
   */
  public boolean revokeIfRequired(LogicalPlan operator) {
    Long shape = shapesByLocalInput.get(operator);
    if (shape != null) {
      appliedShapes.remove(shape);
      history.recordFailure(shape);
    }
    return shape != null;
  }

  /** Declares that the query has computed the start of its result. */
  public void recordSuccess() {
    appliedShapes.forEach(history::recordSuccess);
  }

  /**
   * Joins only the first rows of the input that has the sort keys. Returns a plan with the same top
   * rows as the input of {@code sort}, or null if the joins drop too many.
   */
  private @Nullable LogicalPlan tryJoinTopRows(LogicalPlan.Sort sort) {
    TopRowsSource source = findTopRowsSource(sort);
    if (source == null) {
      return null;
    }
    long rowCount = countTopRows(sort);
    long shape = PlanShape.computeHash(sort);
    if (!tryBeginRun(shape)) {
      return null;
    }
    long candidateCount = rowCount + rowCount / 2 + MIN_SPARE_ROW_COUNT;
    SmallInput candidates = tryRun(source.selectFirstRows(candidateCount));
    if (candidates != null) {
      LogicalPlan candidateRows = candidates.toPlan();
      localPlans.add(candidateRows);
      LogicalPlan joined = rewritePlan(source.replacer().apply(candidateRows));
      SmallInput topRows =
          gathersLargeInput(joined)
              ? null
              : tryRun(new LogicalPlan.Sort(joined, sort.keys(), 0, OptionalLong.of(rowCount)));
      if (topRows != null
          && (topRows.countRows() == rowCount || candidates.countRows() < candidateCount)) {
        appliedShapes.add(shape);
        return topRows.toPlan();
      }
    }
    history.recordFailure(shape);
    return null;
  }

  private static @Nullable TopRowsSource findTopRowsSource(LogicalPlan.Sort sort) {
    TopRowsSource source =
        sort.keys().isEmpty() || countTopRows(sort) > MAX_FEW_ROW_COUNT
            ? null
            : TopRowsSource.find(sort);
    return source != null && LookUpSelector.canRunAlone(sort) ? source : null;
  }

  private static long countTopRows(LogicalPlan.Sort sort) {
    return LongMath.saturatedAdd(sort.offset(), sort.limit().orElse(Long.MAX_VALUE));
  }

  private boolean tryBeginRun(long shape) {
    if (runCount == MAX_RUN_COUNT || !history.tryBeginAttempt(shape)) {
      return false;
    }
    runCount++;
    return true;
  }

  private LogicalPlan rewriteJoin(Join original) {
    Join join = original;
    for (boolean isLeftSmall : listSides(original)) {
      join =
          (Join)
              join.withInputs(
                  isLeftSmall
                      ? List.of(rewritePlan(join.left()), join.right())
                      : List.of(join.left(), rewritePlan(join.right())));
      LookUp lookUp = new LookUp(join, isLeftSmall);
      LogicalPlan rewritten = selector.isWorthTrying(lookUp) ? tryLookUp(lookUp) : null;
      if (rewritten != null) {
        return rewritten;
      }
    }
    return gathersLargeInput(join) ? original : join;
  }

  private @Nullable LogicalPlan tryLookUp(LookUp lookUp) {
    long shape = 2 * PlanShape.computeHash(lookUp.join()) + (lookUp.isLeftSmall() ? 1 : 0);
    if (!tryBeginRun(shape)) {
      return null;
    }
    SmallInput rows = readSmallInput(lookUp, shape);
    LogicalPlan rewritten = rows == null ? null : tryJoinRows(lookUp, rows, shape);
    if (rewritten == null) {
      history.recordFailure(shape);
    } else {
      appliedShapes.add(shape);
    }
    return rewritten;
  }

  /** The result cache maintains top rows for all values of a filter, but not a plain selection. */
  private @Nullable SmallInput readSmallInput(LookUp lookUp, long shape) {
    LogicalPlan input = lookUp.getSmallInput();
    SmallInput rows = null;
    if (history.expectsFewRows(shape) && selector.isFullScanWithFilter(input)) {
      List<PlanNode.Sort.Key> order =
          List.of(
              PlanNode.Sort.Key.newBuilder()
                  .setColumn(lookUp.getSmallColumn(lookUp.join().keys().getFirst()))
                  .build());
      rows = tryRun(new LogicalPlan.Sort(input, order, 0, OptionalLong.of(MAX_FEW_ROW_COUNT + 1)));
    }
    if (rows == null || rows.countRows() > MAX_FEW_ROW_COUNT) {
      rows = tryRun(input);
    }
    history.recordSize(shape, rows != null && rows.countRows() <= MAX_FEW_ROW_COUNT);
    return rows;
  }

  private @Nullable SmallInput tryRun(LogicalPlan input) {
    List<Batch> batches = runner.tryReadRows(input);
    return batches == null ? null : new SmallInput(input.types(), batches);
  }

  private @Nullable LogicalPlan tryJoinRows(LookUp lookUp, SmallInput rows, long shape) {
    LogicalPlan restricted = lookUp.restrictLargeInput(rows);
    if (!lookUp.canBroadcast() && isExpectedLarge(restricted)) {
      return null;
    }
    LogicalPlan narrowed =
        selector.reachesIndex(lookUp, restricted) ? indexes.rewritePlan(restricted) : restricted;
    LogicalPlan large = rewritePlan(narrowed);
    LogicalPlan small = rows.toPlan();
    LogicalPlan join = lookUp.createJoin(small, large);
    shapesByLocalInput.put(lookUp.canBroadcast() ? small : large, shape);
    if (!lookUp.canBroadcast()
        || large instanceof LogicalPlan.Values
        || !Equivalence.identity().equivalent(narrowed, restricted)) {
      localPlans.add(join instanceof Project project ? project.input() : join);
    }
    return join;
  }

  /** Merges the projection of a swapped join, which would hide the join from an aggregate. */
  private static LogicalPlan addProject(LogicalPlan join, Project project) {
    if (!(join instanceof Project(LogicalPlan swapped, List<Expr> columns))) {
      return project.withInputs(List.of(join));
    }
    return new Project(
        swapped,
        project.expressions().stream()
            .map(output -> output.replaceColumns(column -> columns.get(column.index())))
            .toList());
  }

  /** A join with rows on the coordinator brings all of its other input there. */
  private boolean gathersLargeInput(LogicalPlan plan) {
    return !localPlans.isEmpty()
        && ((plan instanceof Join join && isExpectedLarge(join.right()) && hasLocalRows(join))
            || Iterables.any(plan.getInputs(), this::gathersLargeInput));
  }

  private boolean hasLocalRows(LogicalPlan plan) {
    return localPlans.contains(plan) || Iterables.any(plan.getInputs(), this::hasLocalRows);
  }

  private static boolean isExpectedLarge(LogicalPlan plan) {
    return plan.estimatedRowCount() > Fragmenter.MAX_BROADCAST_ROW_COUNT;
  }

  /** Returns the values of {@link LookUp#isLeftSmall}, the smaller estimate first. */
  private static List<Boolean> listSides(Join join) {
    boolean isLeftSmaller = join.left().estimatedRowCount() < join.right().estimatedRowCount();
    return List.of(isLeftSmaller, !isLeftSmaller);
  }
}
