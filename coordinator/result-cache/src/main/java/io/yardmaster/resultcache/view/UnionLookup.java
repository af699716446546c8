package io.yardmaster.resultcache.view;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.yardmaster.engine.vector.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Answers an aggregate from its results for disjoint parts of the rows. */
final class UnionLookup implements ViewLookup {
  private final List<AggregateLookup> parts;
  private final List<ViewDefinition> views = new ArrayList<>();

  private UnionLookup(List<AggregateLookup> parts) {
    this.parts = parts;
    parts.forEach(part -> views.addAll(part.getViews()));
  }

  /** Combines the candidates at each index. A part with fewer candidates repeats its last one. */
  static List<ViewLookup> combineCandidates(List<List<ViewLookup>> candidatesByPart) {
    int candidateCount = Collections.max(Lists.transform(candidatesByPart, List::size));
    List<Supplier<ViewLookup>> unions = new ArrayList<>();
    for (int index : RowLayout.listIndexes(0, candidateCount)) {
      List<AggregateLookup> parts =
          Lists.transform(
              candidatesByPart,
              candidates ->
                  (AggregateLookup) candidates.get(Math.min(index, candidates.size() - 1)));
      unions.add(Suppliers.memoize(() -> new UnionLookup(List.copyOf(parts))));
    }
    return Lists.transform(unions, Supplier::get);
  }

  @Override
  public List<ViewDefinition> getViews() {
    return Collections.unmodifiableList(views);
  }

  @Override
  public long estimateVisitCount(List<ViewState> states) {
    return ViewRead.estimateVisitCount(
        parts.stream().flatMap(part -> part.getReaders().stream()).toList(), states);
  }

  @Override
  public Answer computeAnswer(List<ViewState> states, WorkingMemory memory) {
    List<Batch> answers = new ArrayList<>();
    List<ViewDefinition> rebuilds = new ArrayList<>();
    int start = 0;
    for (AggregateLookup part : parts) {
      int end = start + part.getViews().size();
      switch (part.computeAnswer(states.subList(start, end), memory)) {
        case Answer.Rows(Batch rows) -> answers.add(rows);
        case Answer.Rebuild(List<ViewDefinition> newViews) -> rebuilds.addAll(newViews);
        case Answer.Unavailable unavailable -> {
          return unavailable;
        }
      }
      start = end;
    }
    return rebuilds.isEmpty()
        ? new Answer.Rows(parts.getFirst().createAnswerLayout().mergeRows(answers))
        : new Answer.Rebuild(rebuilds);
  }
}
