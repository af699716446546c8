package io.yardmaster.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.server.Coordinator;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsCommandTest {
  @Test
  void matchesCommittedReference() {
    assertThat(Path.of(System.getProperty("yardmaster.root"), "docs/settings.md"))
        .as("Run: bin/yardmaster settings --format markdown > docs/settings.md")
        .hasContent(printSettings("markdown"));
  }

  @Test
  void printsConfigurationThatIsValidWithEverySettingUncommented(@TempDir Path directory)
      throws IOException {
    String uncommented = printSettings("properties").replaceAll("(?m)^#(?=\\w)", "");

    Settings.load(Files.writeString(directory.resolve("coordinator.properties"), uncommented))
        .validate(Coordinator.SETTINGS);

    assertThat(uncommented.lines().filter(line -> line.matches("\\w+=.*")))
        .hasSameSizeAs(Coordinator.SETTINGS)
        .doesNotHaveDuplicates();
  }

  private static String printSettings(String format) {
    StringWriter output = new StringWriter();
    Main.createCommandLine()
        .setOut(new PrintWriter(output))
        .execute("settings", "--format", format);
    return output.toString();
  }
}
