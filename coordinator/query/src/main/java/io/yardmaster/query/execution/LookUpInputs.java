package io.yardmaster.query.execution;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.query.plan.Fragmenter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The join inputs that one query has run ahead of its plan. Confined to the query's thread. */
final class LookUpInputs {
  private final long maxBytesPerInput;
  private final List<Supplier<List<String>>> descriptions = new ArrayList<>();
  private long retainedBytes;

  LookUpInputs(long maxBytesPerInput) {
    this.maxBytesPerInput = maxBytesPerInput;
  }

  /** Returns the rows of {@code attempt}, or null as soon as they are too many. */
  @Nullable List<Batch> tryReadRows(QueryAttempt attempt) {
    List<Batch> batches =
        attempt.tryReadAllRows(Fragmenter.MAX_BROADCAST_ROW_COUNT, maxBytesPerInput);
    if (batches != null) {
      retainedBytes += batches.stream().mapToLong(Batch::getRetainedBytes).sum();
    }
    descriptions.add(() -> List.of(batches == null ? "LookUp input, too large" : "LookUp input"));
    descriptions.add(() -> attempt.describeExecution().stream().map("  "::concat).toList());
    return batches;
  }

  /** Returns the memory of the rows, which each later attempt reserves. */
  long getRetainedBytes() {
    return retainedBytes;
  }

  List<String> describeExecution() {
    return descriptions.stream().flatMap(description -> description.get().stream()).toList();
  }
}
