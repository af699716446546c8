package io.yardmaster.benchmark.workload;

import io.yardmaster.testing.history.RowChanges;

/** A labeled batch, and the effect that it must have on its table. */
public record Load(Table table, String label, BodyFormat format, byte[] body, RowChanges changes) {}
