package io.yardmaster.query.execution;

import io.yardmaster.query.dispatch.DispatchContext;
import org.jspecify.annotations.Nullable;

/**
 * What all attempts of one query share.
 *
 * @param resultCache null if the query does not use the cache
 */
record QueryContext(
    String user,
    DispatchContext dispatch,
    QueryControl control,
    MemoryAdmission memoryAdmission,
    @Nullable ResultCache resultCache) {}
