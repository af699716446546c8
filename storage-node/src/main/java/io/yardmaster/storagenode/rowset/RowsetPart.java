package io.yardmaster.storagenode.rowset;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One step of a rowset. The parts of a rowset apply in their order (R4). */
public sealed interface RowsetPart permits Run, Deletion {
  long getSizeBytes();

  /** Returns the runs among {@code parts}. */
  static List<Run> getRuns(List<? extends RowsetPart> parts) {
    List<Run> runs = new ArrayList<>(parts.size());
    for (RowsetPart part : parts) {
      if (part instanceof Run run) {
        runs.add(run);
      }
    }
    return runs;
  }

  /** Calls {@code visitor} for every block of {@code parts}, in order. */
  static void forEachBlock(List<RowsetPart> parts, Consumer<Block> visitor) {
    for (Run run : getRuns(parts)) {
      run.blocks().forEach(visitor);
    }
  }
}
