package io.yardmaster.resultcache.store;

import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.resultcache.delta.DeltaSource;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The dependencies of a {@link ResultCache}. Every component is thread-safe.
 *
 * @param admission supplies the clock, the memory and the queue of builds
 * @param scannerFactory returns a scanner for an image's partitions that depends on no query
 * @param advanceExecutor runs the short tasks for which a query waits
 * @param buildExecutor runs the tasks that may compute for seconds
 * @param formerTables the time since the last routed query of each table whose queries have moved
 *     to other coordinators
 * @param alertSink reports a problem to the operator
 */
public record CacheEnvironment(
    Settings settings,
    MeterRegistry meterRegistry,
    Admission admission,
    Supplier<MetadataImage> newestImage,
    DeltaSource deltas,
    Function<MetadataImage, ViewScanner> scannerFactory,
    Executor advanceExecutor,
    Executor buildExecutor,
    RandomGenerator random,
    Supplier<Map<Long, Duration>> formerTables,
    Consumer<String> alertSink) {}
