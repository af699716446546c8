package io.yardmaster.acceptance.reference;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The random choices of one generated query. Literals have a generator of their own, so that one
 * {@code structure} seed gives queries that differ only in their values and can share a cached
 * plan.
 *
 * @param separatesTotalRows selects an equivalent text of the same query; see {@link Grouping}
 */
record Choices(RandomGenerator structure, RandomGenerator literals, boolean separatesTotalRows) {
  int nextInt(int bound) {
    return structure.nextInt(bound);
  }

  boolean nextChance(int percent) {
    return nextInt(100) < percent;
  }

  <T> T chooseFrom(List<T> options) {
    return options.get(nextInt(options.size()));
  }

  String chooseText(String... options) {
    return chooseFrom(List.of(options));
  }

  ValueType chooseType() {
    return nextChance(30) ? ValueType.INTEGER : chooseFrom(List.of(ValueType.values()));
  }

  /** Returns 1 to {@code maxCount} results of {@code generator}. */
  <T> List<T> generateList(int maxCount, Supplier<T> generator) {
    return Stream.generate(generator).limit(1L + nextInt(maxCount)).toList();
  }
}
