package io.yardmaster.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The duration of each test class in an earlier run. It affects only the scheduling. */
final class RecordedTimes {
  private static final long DEFAULT_SECONDS = 15;

  private final Path file;
  private final Map<String, Long> secondsByClass = new TreeMap<>();

  RecordedTimes(Path file) throws IOException {
    this.file = file;
    for (String line : Files.readAllLines(file)) {
      String[] fields = line.split(" ", -1);
      secondsByClass.put(fields[0], Long.parseLong(fields[1]));
    }
  }

  long getSeconds(TestClass testClass) {
    return secondsByClass.getOrDefault(testClass.name(), DEFAULT_SECONDS);
  }

  /** Writes the times of {@code results}, and keeps those of the other {@code existingClasses}. */
  void updateFile(List<ClassResult> results, List<TestClass> existingClasses) throws IOException {
    results.forEach(result -> secondsByClass.put(result.name(), Math.round(result.seconds())));
    secondsByClass.keySet().retainAll(existingClasses.stream().map(TestClass::name).toList());
    Files.write(
        file,
        secondsByClass.entrySet().stream()
            .map(entry -> entry.getKey() + " " + entry.getValue())
            .toList());
  }
}
