package io.yardmaster.planner.binder;

import com.google.common.base.Suppliers;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.planner.expression.FunctionResolver;
import io.yardmaster.planner.expression.Slots;
import io.yardmaster.sql.InsertRows;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.tree.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** The state that all binders of one statement share. Not thread-safe. */
final class BindingContext {
  private final SqlTextParser parser;
  private final PlanningContext session;
  private final StatementArguments arguments;
  private final Slots slots;
  private final FunctionResolver functions;
  private final PlanLimits limits = new PlanLimits();
  private final ViewBarriers viewBarriers = new ViewBarriers();
  private final List<RelationDependency> dependencies = new ArrayList<>();

  /** Lazy, because the expressions of INSERT and SET need no algebra. */
  private final Supplier<Algebra> algebra = Suppliers.memoize(Algebra::new);

  private final IdentityHashMap<Scope.CommonTable, Relation> commonTables = new IdentityHashMap<>();
  private final Map<List<String>, Relation> views = new HashMap<>();
  private long blockCount;

  BindingContext(
      SqlTextParser parser,
      PlanningContext session,
      StatementArguments arguments,
      Function<Slots, FunctionResolver> resolverFactory) {
    this.parser = parser;
    this.session = session;
    this.arguments = arguments;
    this.slots = new Slots(arguments.values(), session);
    this.functions = resolverFactory.apply(slots);
  }

  StatementArguments getArguments() {
    return arguments;
  }

  Slots getSlots() {
    return slots;
  }

  FunctionResolver getFunctions() {
    return functions;
  }

  PlanLimits getLimits() {
    return limits;
  }

  ViewBarriers getViewBarriers() {
    return viewBarriers;
  }

  Algebra getAlgebra() {
    return algebra.get();
  }

  List<RelationDependency> getDependencies() {
    return List.copyOf(dependencies);
  }

  /**
   * Returns the first binding of {@code table}, so that all references share its operators and see
   * the same rows. Each is bound nevertheless, to count toward {@link PlanLimits}.
   */
  Relation shareCommonTable(Scope.CommonTable table, Relation binding) {
    return commonTables.computeIfAbsent(table, _ -> binding);
  }

  /** Like {@link #shareCommonTable}, for the view with the qualified {@code name}. */
  Relation shareView(List<String> name, Relation binding) {
    return views.computeIfAbsent(name, _ -> binding);
  }

  long allocateBlockId() {
    return blockCount++;
  }

  /** Tokenizes twice, so that a statement holds no tokens while it waits for their memory. */
  Query parseView(String queryText) {
    session.reserveViewMemory(InsertRows.countTreeTokens(SqlText.tokenizeStored(queryText)));
    return parser.parseStoredQuery(SqlText.tokenizeStored(queryText));
  }

  /** Looks a relation up, and records that the plan depends on the result. */
  RelationDependency resolveRelation(String database, String name, boolean insideView) {
    RelationDependency dependency = RelationDependency.resolve(session, database, name, insideView);
    dependencies.add(dependency);
    return dependency;
  }
}
