package io.yardmaster.storagenode.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RuleCoverageTest {
  private static final Path ROOT = Path.of(System.getProperty("yardmaster.root"));

  @Test
  void everyRuleOfTheSpecificationHasATest() throws IOException {
    Set<String> testedRules = new HashSet<>();
    try (Stream<Path> files = Files.walk(ROOT.resolve("storage-node/src/test/java"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        testedRules.addAll(findRules(file, "void ([a-z][0-9])[A-Z]"));
      }
    }

    assertThat(findRules(ROOT.resolve("protocol/SPEC.md"), "\\*\\*([A-Z][0-9])\\*\\*"))
        .isNotEmpty()
        .isSubsetOf(testedRules);
  }

  private static List<String> findRules(Path file, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1).toUpperCase(Locale.ROOT))
        .toList();
  }
}
