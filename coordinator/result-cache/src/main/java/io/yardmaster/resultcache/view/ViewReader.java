package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.expression.RowFilter;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.resultcache.run.KeyComparison;
import io.yardmaster.resultcache.run.KeyCondition;
import io.yardmaster.resultcache.run.KeyPredicate;
import io.yardmaster.resultcache.run.RowRanges;
import io.yardmaster.resultcache.run.SearchCost;
import io.yardmaster.resultcache.run.SortedRun;
import io.yardmaster.resultcache.run.SubstringFilter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Defines the view for a grouping under a {@link FilterSplit}, and selects rows of its states. */
final class ViewReader {
  private final ViewDefinition view;
  private final List<Expr> keys;
  private final List<Expr> pulledUpConjuncts;
  private final List<KeyCondition> conditions = new ArrayList<>();

  /** The pulled-up conjuncts that are not among {@link #conditions}, over the view's rows. */
  private final @Nullable RowFilter residualFilter;

  /** The index of each group expression among the view's keys. */
  private final List<Integer> groupKeys;

  private ViewReader(
      RowSource source,
      FilterSplit filter,
      List<Expr> groups,
      List<Measure> measures,
      List<Expr> rowColumns,
      @Nullable Truncation truncation,
      RangeOrder order) {
    pulledUpConjuncts = filter.pulledUpConjuncts();
    List<Expr> leadingKeys = new ArrayList<>(groups);
    List<Expr> rangeKeys = new ArrayList<>();
    List<LiteralComparison> literalComparisons = new ArrayList<>();
    List<Expr> residuals = new ArrayList<>();
    List<Expr> operands = new ArrayList<>();
    for (Expr conjunct : filter.pulledUpConjuncts()) {
      LiteralComparison comparison = LiteralComparison.tryParse(conjunct);
      if (comparison == null) {
        residuals.add(conjunct);
        operands.addAll(FilterOperands.listOperands(conjunct));
      } else {
        literalComparisons.add(comparison);
        (comparison.isRange() && order == RangeOrder.LAST ? rangeKeys : leadingKeys)
            .add(comparison.operand());
      }
    }
    leadingKeys.addAll(operands);
    keys = ExpressionOrder.sortDistinct(leadingKeys);
    int leadingKeyCount = keys.size();
    rangeKeys.removeAll(keys);
    keys.addAll(ExpressionOrder.sortDistinct(rangeKeys));
    keys.addAll(rowColumns);
    groupKeys = List.copyOf(Lists.transform(groups, keys::indexOf));
    for (LiteralComparison comparison : literalComparisons) {
      conditions.add(
          new KeyComparison(
              keys.indexOf(comparison.operand()), comparison.kind(), comparison.encodeLiterals()));
    }
    // An equality may leave far fewer rows than the dictionary of another key has values.
    if (Iterables.all(literalComparisons, LiteralComparison::isRange)) {
      residuals.removeIf(this::tryAddKeyPredicate);
    }
    view =
        ViewDefinition.of(
            new ViewQuery(source, filter.viewConjuncts(), keys, leadingKeyCount, measures),
            truncation,
            findFilterKeys(residuals));
    residualFilter =
        residuals.isEmpty()
            ? null
            : InterruptibleFunctions.COMPILER.compileFilter(
                Expressions.replaceParts(
                    Expressions.createConjunction(residuals), referenceKeys(operands)),
                view.getBuildTypes());
  }

  static ViewReader forMeasures(
      RowSource source,
      FilterSplit filter,
      List<Expr> groups,
      List<Measure> measures,
      RangeOrder order) {
    return new ViewReader(source, filter, groups, measures, List.of(), null, order);
  }

  /** The view's trailing keys are {@code rowColumns}. */
  static ViewReader forFirstRows(
      RowSource source,
      FilterSplit filter,
      List<Expr> groups,
      List<Expr> rowColumns,
      Truncation truncation) {
    return new ViewReader(
        source,
        filter,
        groups,
        Truncation.MEASURES,
        rowColumns,
        truncation,
        RangeOrder.BY_CARDINALITY);
  }

  ViewDefinition getView() {
    return view;
  }

  /** Returns the view's keys, as expressions over the query's source. */
  List<Expr> getKeys() {
    return keys;
  }

  List<Expr> getPulledUpConjuncts() {
    return pulledUpConjuncts;
  }

  /**
   * Identifies the rows and groups that this selects, among all readers of views with its view's
   * fingerprint. Their sources may number the columns differently, but their keys have one order.
   */
  HashCode computeSelectionHash() {
    Map<Expr, Expr> keyReferences = referenceKeys(keys);
    Hasher hasher = Hashing.sha256().newHasher().putInt(groupKeys.size());
    groupKeys.forEach(hasher::putInt);
    for (Expr conjunct : pulledUpConjuncts) {
      byte[] encoded =
          ExpressionCodec.encode(Expressions.replaceParts(conjunct, keyReferences)).toByteArray();
      hasher.putInt(encoded.length).putBytes(encoded);
    }
    return hasher.hash();
  }

  List<Integer> getGroupKeys() {
    return groupKeys;
  }

  boolean hasResidualFilter() {
    return residualFilter != null;
  }

  /** Returns whether the selected rows of one run all differ in {@code keyIndexes}. */
  boolean isUniqueBy(List<Integer> keyIndexes) {
    BitSet fixedKeys = toBitSet(keyIndexes);
    for (KeyCondition condition : conditions) {
      if (condition instanceof KeyComparison comparison
          && comparison.kind() == KeyComparison.Kind.EQUAL
          && comparison.literals().size() == 1) {
        fixedKeys.set(comparison.keyIndex());
      }
    }
    return fixedKeys.cardinality() == view.getLayout().getKeyCount();
  }

  /**
   * Returns the rows that satisfy the conditions, as ranges in which {@code keyIndexes} are
   * constant.
   */
  RowRanges findRanges(SortedRun run, List<Integer> keyIndexes) {
    return run.findRanges(conditions, toBitSet(keyIndexes));
  }

  /** Returns the {@link FilterCost} of selecting rows of {@code state}. */
  long estimateVisitCount(ViewState state) {
    if (residualFilter == null && !SearchCost.mayBeCostly(conditions)) {
      return 0;
    }
    long visitCount = 0;
    for (SortedRun run : state.getRuns()) {
      SearchCost cost = run.estimateSearchCost(conditions);
      visitCount += cost.visitCount() + (residualFilter == null ? 0 : cost.selectedRowCount());
    }
    return visitCount;
  }

  /**
   * Returns about how many rows of {@code state} are among the first {@code depth} of a selected
   * series, or 0 if the number of literals bounds those series.
   */
  long estimatePrefixRowCount(ViewState state, int depth) {
    if (Iterables.all(conditions, ViewReader::isEquality)) {
      return 0;
    }
    double rowCount = 0;
    for (SortedRun run : state.getRuns()) {
      double maxSeriesCount = 1;
      for (int keyIndex = 0; keyIndex < view.getLeadingKeyCount(); keyIndex++) {
        maxSeriesCount *= run.getKey(keyIndex).getCardinality();
      }
      double prefixShare = Math.min(1, maxSeriesCount * depth / run.getRowCount());
      rowCount += prefixShare * run.estimateSearchCost(conditions).selectedRowCount();
    }
    return (long) rowCount;
  }

  /** Applies the pulled-up conjuncts that {@link #findRanges} does not. */
  Batch filterRows(Batch rows) {
    return residualFilter == null ? rows : residualFilter.filter(rows);
  }

  /** Returns whether {@code conjunct} depends on one key, and has become a condition on it. */
  private boolean tryAddKeyPredicate(Expr conjunct) {
    Set<Expr> operands = new HashSet<>(FilterOperands.listOperands(conjunct));
    if (operands.size() != 1) {
      return false;
    }
    Expr key = Iterables.getOnlyElement(operands);
    Expr predicate =
        Expressions.replaceParts(conjunct, Map.of(key, new Expr.ColumnReference(0, key.type())));
    conditions.add(
        new KeyPredicate(
            keys.indexOf(key),
            InterruptibleFunctions.COMPILER.compile(predicate, List.of(key.type())),
            key.type().equals(Types.STRING) ? SubstringFilter.tryCreate(predicate) : null));
    return true;
  }

  /** Returns null if comparisons and substring searches decide all of the filter. */
  private FilterCost.@Nullable Keys findFilterKeys(List<Expr> residuals) {
    SortedSet<Integer> equalityKeys = new TreeSet<>();
    SortedSet<Integer> operandKeys = new TreeSet<>();
    for (Expr residual : residuals) {
      FilterOperands.listOperands(residual).forEach(key -> operandKeys.add(keys.indexOf(key)));
    }
    for (KeyCondition condition : conditions) {
      if (condition instanceof KeyPredicate predicate && predicate.prefilter() == null) {
        operandKeys.add(condition.keyIndex());
      } else if (isEquality(condition)) {
        equalityKeys.add(condition.keyIndex());
      }
    }
    return operandKeys.isEmpty()
        ? null
        : new FilterCost.Keys(List.copyOf(equalityKeys), List.copyOf(operandKeys));
  }

  private static boolean isEquality(KeyCondition condition) {
    return condition instanceof KeyComparison comparison
        && comparison.kind() == KeyComparison.Kind.EQUAL;
  }

  /** Maps each of {@code operands}, which are keys, to its column in the view's rows. */
  private Map<Expr, Expr> referenceKeys(List<Expr> operands) {
    return Maps.toMap(
        operands, operand -> new Expr.ColumnReference(keys.indexOf(operand), operand.type()));
  }

  private static BitSet toBitSet(List<Integer> indexes) {
    BitSet bits = new BitSet();
    indexes.forEach(bits::set);
    return bits;
  }
}
