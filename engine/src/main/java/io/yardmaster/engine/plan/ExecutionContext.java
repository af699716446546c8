package io.yardmaster.engine.plan;

import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.operator.MemoryPool;
import java.util.function.LongSupplier;

/**
 * The environment of one execution of a plan.
 *
 * @param cancellationCheck runs between batches, and throws to stop the execution
 * @param nanoClock a monotonic clock, for statistics only
 */
public record ExecutionContext(
    ExpressionCompiler compiler,
    SourceFactory sources,
    MemoryPool memory,
    Runnable cancellationCheck,
    LongSupplier nanoClock) {}
