package io.yardmaster.adoption.legacy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import io.yardmaster.adoption.legacy.LegacyTable.Partition;
import io.yardmaster.adoption.legacy.LegacyTable.Replica;
import io.yardmaster.adoption.legacy.LegacyTable.Tablet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Replaces all of a catalog but its table definitions with the contents of a manifest. Follows
 * docs/manifest.md.
 */
record LegacyImporter(LegacyCatalog catalog) {
  void readManifest(Path file) throws IOException {
    catalog.nodes.forEach(LegacyNode::close);
    catalog.nodes.clear();
    catalog.labels.clear();
    catalog.unfinishedTransactions.clear();
    catalog.tables.replaceAll(
        table -> new LegacyTable(table.id(), table.name(), table.model(), new ArrayList<>()));
    ObjectMapper json = new ObjectMapper();
    for (String line : Files.readAllLines(file)) {
      addLine(json.readTree(line));
    }
  }

  private void addLine(JsonNode line) {
    switch (line.get("type").asText()) {
      case "header" -> {
        catalog.nextId = line.get("next_id").asLong();
        catalog.nextTxnId = line.get("next_txn_id").asLong();
      }
      case "node" ->
          catalog.nodes.add(
              new LegacyNode(
                  line.get("id").asLong(),
                  HostAndPort.fromString(line.get("address").asText()).getPort()));
      case "partition" -> getTable(line).partitions().add(decodePartition(line));
      case "transaction" ->
          catalog.unfinishedTransactions.put(line.get("txn_id").asLong(), decodeTransaction(line));
      case "label" ->
          catalog.labels.put(
              line.get("label").asText(),
              catalog.unfinishedTransactions.getOrDefault(
                  line.get("txn_id").asLong(), decodeTransaction(line)));
      default -> {}
    }
  }

  private Partition decodePartition(JsonNode line) {
    List<Tablet> tablets = new ArrayList<>();
    for (JsonNode tablet : line.get("tablets")) {
      List<Replica> replicas = new ArrayList<>();
      for (JsonNode replica : tablet.get("replicas")) {
        if (!replica.has("state")) {
          long nodeId = replica.get("node_id").asLong();
          replicas.add(
              new Replica(
                  replica.get("id").asLong(),
                  Iterables.find(catalog.nodes, node -> node.getId() == nodeId)));
        }
      }
      tablets.add(new Tablet(tablet.get("id").asLong(), replicas));
    }
    long version = line.get("visible_version").asLong();
    return new Partition(
        line.get("id").asLong(), tablets, new AtomicLong(version), new AtomicLong(version));
  }

  private LegacyTransaction decodeTransaction(JsonNode line) {
    LegacyTable table = getTable(line);
    List<Partition> partitions = new ArrayList<>();
    Map<Long, Long> versions = new HashMap<>();
    for (JsonNode entry : line.path("partitions")) {
      Partition partition =
          Iterables.find(
              table.partitions(), candidate -> candidate.id() == entry.get("id").asLong());
      partitions.add(partition);
      if (entry.has("version")) {
        versions.put(partition.id(), entry.get("version").asLong());
        partition.committedVersion().accumulateAndGet(entry.get("version").asLong(), Math::max);
      }
    }
    return new LegacyTransaction(
        line.get("txn_id").asLong(), line.path("label").asText(), table, partitions, versions);
  }

  private LegacyTable getTable(JsonNode line) {
    return catalog.getTable(line.get("table_id").asLong());
  }
}
