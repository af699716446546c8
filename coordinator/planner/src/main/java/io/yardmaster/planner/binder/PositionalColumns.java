package io.yardmaster.planner.binder;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.planner.plan.ResultColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a {@code *} that one view matches by position: with a name of a column list, with
 * a column of another operand of a set operation, with a value of a row before IN, or with an
 * ordinal. A view stores its text, so DDL can put another column there. CREATE VIEW therefore
 * stores the matched pairs, and a query fails at any other pair.
 */
final class PositionalColumns {
  /** For a query that is no view, and for a view without stored pairs. */
  static final PositionalColumns UNCHECKED = new PositionalColumns(null, Set.of());

  private final @Nullable String checkedViewName;
  private final Set<String> pairs;
  private final Set<String> starNames = new HashSet<>();

  private PositionalColumns(@Nullable String checkedViewName, Set<String> pairs) {
    this.checkedViewName = checkedViewName;
    this.pairs = pairs;
  }

  /** Returns an instance that adds each pair to {@code pairs}. */
  static PositionalColumns createCollector(Set<String> pairs) {
    return new PositionalColumns(null, pairs);
  }

  static PositionalColumns createChecker(ViewDefinition view) {
    return view.getChecksColumnPairs()
        ? new PositionalColumns(view.getName(), Set.copyOf(view.getColumnPairsList()))
        : UNCHECKED;
  }

  void addStarField(Field field) {
    if (isEnabled()) {
      starNames.add(normalizeName(field.name()));
    }
  }

  /** {@code columnNames} is a column list, or empty. A wrong length is the caller's error. */
  void matchColumnList(List<String> columnNames, Relation relation) {
    if (isEnabled() && columnNames.size() == relation.fields().size()) {
      for (int index = 0; index < columnNames.size(); index++) {
        Field field = relation.fields().get(index);
        if (needsPair(field)) {
          matchNames(List.of(normalizeName(columnNames.get(index))), listNames(field), index + 1);
        }
      }
    }
  }

  /** Equal names need no stored pair, so that a column can be added to all operands. */
  void matchOperands(Relation first, Relation other) {
    for (int index = 0; isEnabled() && index < first.fields().size(); index++) {
      Field firstField = first.fields().get(index);
      Field otherField = other.fields().get(index);
      if ((needsPair(firstField) || needsPair(otherField))
          && (checkedViewName == null
              ? !firstField.name().equalsIgnoreCase(otherField.name())
              : Collections.disjoint(listNames(firstField), listNames(otherField)))) {
        matchNames(listNames(firstField), listNames(otherField), index + 1);
      }
    }
  }

  /** IN compares the values of a row with the columns of {@code subquery} in their order. */
  void matchRowComparison(Relation subquery) {
    int columnCount = subquery.fields().size();
    if (isEnabled() && columnCount > 1) {
      matchColumnList(
          IntStream.rangeClosed(1, columnCount).mapToObj(Integer::toString).toList(), subquery);
    }
  }

  void matchOrdinal(int ordinal, SelectList.Item item) {
    Field field = item.source();
    if (isEnabled() && field != null && needsPair(field)) {
      matchNames(List.of(Integer.toString(ordinal)), listNames(field), ordinal);
    }
  }

  /** The error names no column, because the user may have no privilege on the view's tables. */
  private void matchNames(List<String> firstNames, List<String> otherNames, int ordinal) {
    if (checkedViewName == null) {
      pairs.add(formatPair(firstNames.getFirst(), otherNames.getFirst()));
    } else if (firstNames.stream()
        .flatMap(first -> otherNames.stream().map(other -> formatPair(first, other)))
        .noneMatch(pairs::contains)) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "View '%s' takes the columns of a * by position, and position=%d has another column than at its creation. Define it again with ALTER VIEW"
              .formatted(checkedViewName, ordinal));
    }
  }

  private boolean isEnabled() {
    return this != UNCHECKED;
  }

  /** A collector stores every pair, because a {@code *} can later gain any name. */
  private boolean needsPair(Field field) {
    return checkedViewName == null || starNames.contains(normalizeName(field.name()));
  }

  /** Returns the name of {@code field}, then those that it had before RENAME COLUMN. */
  private static List<String> listNames(Field field) {
    List<String> names = new ArrayList<>(List.of(field.name()));
    ResultColumn.Origin origin = field.origin();
    if (origin != null && origin.definition().getName().equalsIgnoreCase(field.name())) {
      names.addAll(origin.definition().getFormerNamesList());
    }
    names.replaceAll(PositionalColumns::normalizeName);
    return names;
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  /** Part of the stored format. */
  private static String formatPair(String firstName, String otherName) {
    return firstName + "=" + otherName;
  }
}
