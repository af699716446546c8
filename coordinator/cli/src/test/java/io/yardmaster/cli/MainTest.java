package io.yardmaster.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class MainTest {
  @Test
  void printsReleaseVersion() {
    StringWriter output = new StringWriter();

    int exitCode = Main.createCommandLine().setOut(new PrintWriter(output)).execute("--version");

    assertThat(exitCode).isZero();
    assertThat(output.toString()).matches("yardmaster \\d+\\.\\d+\\.\\d+\\R");
  }
}
