package io.yardmaster.runner;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Test classes of one module, which one JVM runs in order. */
record Shard(List<TestClass> classes, long expectedSeconds) {
  /** Long enough to amortize the start of a shared cluster, short enough to balance the jobs. */
  private static final long TARGET_SECONDS = 60;

  /**
   * Splits {@code classes} into consecutive ranges, and returns the longest first. The result does
   * not depend on the machine, so the classes that share a cluster are the same everywhere.
   */
  static List<Shard> splitClasses(List<TestClass> classes, ToLongFunction<TestClass> getSeconds) {
    List<Shard> shards = new ArrayList<>();
    int startIndex = 0;
    long seconds = 0;
    for (int endIndex = 1; endIndex <= classes.size(); endIndex++) {
      TestClass lastClass = classes.get(endIndex - 1);
      seconds += getSeconds.applyAsLong(lastClass);
      if (endIndex == classes.size()
          || !classes.get(endIndex).module().equals(lastClass.module())
          || seconds + getSeconds.applyAsLong(classes.get(endIndex)) > TARGET_SECONDS) {
        shards.add(new Shard(classes.subList(startIndex, endIndex), seconds));
        startIndex = endIndex;
        seconds = 0;
      }
    }
    shards.sort(Comparator.comparingLong(Shard::expectedSeconds).reversed());
    return shards;
  }

  Path getModule() {
    return classes.getFirst().module();
  }

  String getName() {
    return getModule().getFileName() + "-" + classes.getFirst().getSimpleName();
  }
}
