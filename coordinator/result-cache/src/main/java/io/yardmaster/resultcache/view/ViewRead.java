package io.yardmaster.resultcache.view;

import io.yardmaster.resultcache.run.RowRanges;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.List;

/** A state, and the reader that selects a query's rows from it. */
record ViewRead(ViewReader reader, ViewState state) {
  /** Pairs each of {@code readers} with the state at its index. There may be more states. */
  static List<ViewRead> pairStates(List<ViewReader> readers, List<ViewState> states) {
    List<ViewRead> reads = new ArrayList<>(readers.size());
    for (ViewReader reader : readers) {
      reads.add(new ViewRead(reader, states.get(reads.size())));
    }
    return reads;
  }

  static List<RunSelection> selectRows(List<ViewRead> reads, int groupCount) {
    List<RunSelection> selections = new ArrayList<>();
    reads.forEach(read -> selections.addAll(read.selectRows(groupCount)));
    return selections;
  }

  static long estimateVisitCount(List<ViewReader> readers, List<ViewState> states) {
    long visitCount = 0;
    for (int index = 0; index < readers.size(); index++) {
      visitCount += readers.get(index).estimateVisitCount(states.get(index));
    }
    return visitCount;
  }

  ViewRead withRuns(List<SortedRun> runs) {
    return new ViewRead(reader, new ViewState(state.getDefinition(), runs));
  }

  /** Returns the non-empty selections of the runs, by the first {@code groupCount} groups. */
  List<RunSelection> selectRows(int groupCount) {
    List<Integer> groupKeys = reader.getGroupKeys().subList(0, groupCount);
    List<RunSelection> selections = new ArrayList<>(state.getRuns().size());
    boolean isBase = true;
    for (SortedRun run : state.getRuns()) {
      RowRanges ranges = reader.findRanges(run, groupKeys);
      if (ranges.size() > 0) {
        selections.add(new RunSelection(reader, run, isBase, groupKeys, ranges));
      }
      isBase = false;
    }
    return selections;
  }
}
