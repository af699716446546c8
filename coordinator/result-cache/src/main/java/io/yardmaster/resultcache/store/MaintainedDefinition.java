package io.yardmaster.resultcache.store;

import com.google.common.hash.HashCode;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.resultcache.view.BuildPlan;
import io.yardmaster.resultcache.view.ViewBuilder;
import io.yardmaster.resultcache.view.ViewDefinition;

/** The definition of entries that hold the states of {@code view}. */
public record MaintainedDefinition(ViewDefinition view) implements EntryDefinition {
  @Override
  public HashCode getFingerprint() {
    return view.getFingerprint();
  }

  @Override
  public BuildPlan getBuildPlan() {
    return new BuildPlan(view.getBuildPlan(), view.getBuildTypes());
  }

  @Override
  public EntryDefinition.Builder createBuilder() {
    ViewBuilder builder = view.createCountingBuilder();
    return new EntryDefinition.Builder() {
      @Override
      public void addBatch(Batch rows) {
        builder.addBatch(rows);
      }

      @Override
      public long getRetainedBytes() {
        return builder.getRetainedBytes();
      }

      @Override
      public boolean isCostlierThanScan(long scannedRowCount) {
        return builder.isFilterTooCostly(scannedRowCount);
      }

      @Override
      public EntryState finish() {
        return new EntryState.Maintained(builder.finish());
      }
    };
  }
}
