package io.yardmaster.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A test class: its module's directory relative to the project root, and its qualified name. */
record TestClass(Path module, String name) {
  private static final Pattern MODULE_ELEMENT = Pattern.compile("<module>(.+?)</module>");
  private static final Pattern TEST_SOURCE_FILE = Pattern.compile(".*Tests?\\.java");

  /** Lists the classes by module and name. Reads sources, because class files may be stale. */
  static List<TestClass> findAll(Path root) throws IOException {
    List<TestClass> classes = new ArrayList<>();
    String pom = Files.readString(root.resolve("pom.xml"));
    for (var match : MODULE_ELEMENT.matcher(pom).results().toList()) {
      Path module = Path.of(match.group(1));
      Path sourceDirectory = root.resolve(module).resolve("src/test/java");
      if (Files.isDirectory(sourceDirectory)) {
        try (Stream<Path> files = Files.walk(sourceDirectory)) {
          files
              .map(file -> sourceDirectory.relativize(file).toString())
              .filter(TEST_SOURCE_FILE.asMatchPredicate())
              .map(file -> file.replace(".java", "").replace('/', '.'))
              .sorted()
              .forEach(name -> classes.add(new TestClass(module, name)));
        }
      }
    }
    return classes;
  }

  /** Whether {@code selector} names this class or its module; {@code *} matches any text. */
  boolean matches(String selector) {
    String regex = Pattern.quote(selector).replace("*", "\\E.*\\Q");
    return Stream.of(name, getSimpleName(), module.toString(), module.getFileName().toString())
        .anyMatch(Pattern.compile(regex).asMatchPredicate());
  }

  String getSimpleName() {
    return name.substring(name.lastIndexOf('.') + 1);
  }
}
