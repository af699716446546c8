package io.yardmaster.benchmark.production.check;

import io.yardmaster.benchmark.production.query.QueryInstance;
import io.yardmaster.benchmark.production.query.ResultRow;
import java.util.List;

/** The answer to a query, with the times at which its successful attempt started and ended. */
public record RecordedAnswer(
    QueryInstance query, long startNanos, long endNanos, List<ResultRow> rows) {}
