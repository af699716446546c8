package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The lines of a manifest as JSON trees, to make it wrong in one way. */
record ManifestEditor(List<ObjectNode> lines) {
  static ManifestEditor readFile(Path file) throws IOException {
    return new ManifestEditor(
        new ObjectMapper()
            .readerFor(ObjectNode.class)
            .<ObjectNode>readValues(Files.readString(file))
            .readAll());
  }

  ObjectNode getLine(String type, int index) {
    return lines.stream()
        .filter(line -> line.get("type").asText().equals(type))
        .toList()
        .get(index);
  }

  /** Adds the partition of an UNKNOWN_PARTITION finding, with the name {@code late}. */
  void addUnknownPartition(String findings, String values) {
    Matcher ids = Pattern.compile("lacks partition_id=(\\d+) of table_id=(\\d+)").matcher(findings);
    assertThat(ids.find()).isTrue();
    ObjectNode line =
        new ObjectMapper()
            .createObjectNode()
            .put("type", "partition")
            .put("id", Long.parseLong(ids.group(1)))
            .put("table_id", Long.parseLong(ids.group(2)))
            .put("name", "late")
            .put("values", values)
            .put("visible_version", 1);
    lines.add(lines.indexOf(getLine("partition", 0)), line);
  }

  Path writeFile(Path file) throws IOException {
    return Files.write(file, Lists.transform(lines, ObjectNode::toString));
  }
}
