package io.yardmaster.adoption.legacy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import io.yardmaster.adoption.legacy.LegacyTable.Partition;
import io.yardmaster.adoption.legacy.LegacyTable.Tablet;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The legacy coordinator's metadata, and its exporter, which follows docs/manifest.md. */
final class LegacyCatalog {
  static final long CLUSTER_ID = 7_000_000_123L;
  private static final long DATABASE_ID = 5;

  /** MySQL's hash of the password "password". */
  private static final String PASSWORD_HASH = "*2470C0C06DEE42FD1618BB99005ADCA2EC9D1E19";

  final List<LegacyNode> nodes = new ArrayList<>();
  final List<LegacyTable> tables = new ArrayList<>();
  final Map<Long, LegacyTransaction> unfinishedTransactions = new TreeMap<>();
  final Map<String, LegacyTransaction> labels = new HashMap<>();
  long nextId = 9_000_000_000L;
  long nextTxnId = 1;

  LegacyTable getTable(long id) {
    return Iterables.find(tables, table -> table.id() == id);
  }

  void writeManifest(Path file) throws IOException {
    ObjectMapper json = new ObjectMapper();
    try (Writer output = Files.newBufferedWriter(file)) {
      for (Map<String, ?> line : listLines()) {
        output.write(json.writeValueAsString(new TreeMap<>(line)) + "\n");
      }
    }
  }

  private Iterable<Map<String, ?>> listLines() {
    List<Map<String, ?>> lines = new ArrayList<>();
    lines.add(
        Map.of(
            "type",
            "header",
            "format_version",
            1,
            "cluster_id",
            CLUSTER_ID,
            "next_id",
            nextId,
            "next_txn_id",
            nextTxnId));
    nodes.forEach(
        node ->
            lines.add(Map.of("type", "node", "id", node.getId(), "address", node.getAddress())));
    lines.add(
        Map.of(
            "type",
            "role",
            "name",
            "reader",
            "grants",
            List.of(Map.of("privilege", "SELECT_PRIV", "database", "freight"))));
    lines.add(
        Map.of(
            "type",
            "user",
            "name",
            "analyst",
            "password_hash",
            PASSWORD_HASH,
            "roles",
            List.of("reader")));
    lines.add(Map.of("type", "database", "id", DATABASE_ID, "name", "freight"));
    for (LegacyTable table : tables) {
      lines.add(
          Map.of(
              "type",
              "table",
              "id",
              table.id(),
              "database_id",
              DATABASE_ID,
              "ddl",
              table.formatDdl(),
              "column_ids",
              table.getColumnIds(),
              "next_column_id",
              LegacyTable.NEXT_COLUMN_ID));
      IntStream.range(0, table.partitions().size())
          .forEach(shift -> lines.add(describePartition(table, shift)));
    }
    unfinishedTransactions
        .values()
        .forEach(transaction -> lines.add(describeTransaction(transaction)));
    return Iterables.concat(
        lines,
        Iterables.transform(labels.values(), LegacyCatalog::describeLabel),
        List.of(Map.of("type", "end")));
  }

  private static Map<String, ?> describePartition(LegacyTable table, int shift) {
    Partition partition = table.partitions().get(shift);
    return Map.of(
        "type",
        "partition",
        "id",
        partition.id(),
        "table_id",
        table.id(),
        "name",
        "p" + shift,
        "values",
        "[('%d'), ('%d'))".formatted(shift, shift + 1),
        "visible_version",
        partition.visibleVersion().get(),
        "tablets",
        partition.tablets().stream().map(LegacyCatalog::describeTablet).toList());
  }

  private static Map<String, ?> describeTablet(Tablet tablet) {
    return Map.of(
        "id",
        tablet.id(),
        "replicas",
        tablet.replicas().stream()
            .map(replica -> Map.of("id", replica.id(), "node_id", replica.node().getId()))
            .toList());
  }

  private static Map<String, ?> describeTransaction(LegacyTransaction transaction) {
    return Map.of(
        "type",
        "transaction",
        "txn_id",
        transaction.id(),
        "table_id",
        transaction.table().id(),
        "label",
        transaction.label(),
        "precommit_timeout_millis",
        transaction.versions().isEmpty() ? 3_600_000 : 0,
        "partitions",
        transaction.partitions().stream()
            .map(
                partition ->
                    Map.of(
                        "id",
                        partition.id(),
                        "version",
                        transaction.versions().getOrDefault(partition.id(), 0L)))
            .toList());
  }

  private static Map<String, ?> describeLabel(LegacyTransaction transaction) {
    return Map.of(
        "type",
        "label",
        "database_id",
        DATABASE_ID,
        "table_id",
        transaction.table().id(),
        "txn_id",
        transaction.id(),
        "label",
        transaction.label());
  }
}
