package io.yardmaster.benchmark;

import io.yardmaster.cli.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Edits the configuration file of a stopped node. */
final class NodeSettings {
  private NodeSettings() {}

  /** Without a {@code value}, the node gets the setting's default. */
  static void replaceSetting(Member node, String name, Optional<String> value) throws IOException {
    List<String> lines = new ArrayList<>(Files.readAllLines(node.configFile()));
    lines.removeIf(line -> line.startsWith(name + "="));
    value.ifPresent(text -> lines.add(name + "=" + text));
    Files.write(node.configFile(), lines);
  }
}
