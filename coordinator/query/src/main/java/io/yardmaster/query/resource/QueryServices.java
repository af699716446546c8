package io.yardmaster.query.resource;

import io.yardmaster.admission.Admission;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.query.dispatch.StageDispatcher;

/** What the attempts of all queries share. Every component is thread-safe. */
public record QueryServices(
    Admission admission,
    QueryMemory memory,
    StageDispatcher dispatcher,
    ScanHistory scanHistory,
    ExpressionCompiler compiler,
    int largeTabletCount,
    long largeRowCount) {}
