package io.yardmaster.statement.session;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.ResultColumn;
import java.util.List;

/** Receives a result set on the statement's thread. Blocking here slows the query down. */
public interface ResultSink {
  /** Called once, before any rows, and only by statements that have a result set. */
  void acceptColumns(List<ResultColumn> columns);

  void acceptRows(Batch batch);
}
