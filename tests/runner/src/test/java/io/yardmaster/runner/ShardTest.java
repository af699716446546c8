package io.yardmaster.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardTest {
  @Test
  void splitsByModuleAndTimeAndReturnsLongestFirst() {
    Map<String, Long> seconds = Map.of("A", 30L, "B", 25L, "C", 200L, "D", 1L, "E", 2L, "F", 0L);
    List<TestClass> classes =
        seconds.keySet().stream()
            .sorted()
            .map(name -> new TestClass(Path.of(name.compareTo("E") < 0 ? "one" : "two"), name))
            .toList();

    List<Shard> shards = Shard.splitClasses(classes, testClass -> seconds.get(testClass.name()));

    assertThat(shards)
        .map(shard -> shard.classes().stream().map(TestClass::name).toList())
        .containsExactly(List.of("C"), List.of("A", "B"), List.of("E", "F"), List.of("D"));
  }
}
