package io.yardmaster.adoption;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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

  Path writeFile(Path file) throws IOException {
    return Files.write(file, Lists.transform(lines, ObjectNode::toString));
  }
}
