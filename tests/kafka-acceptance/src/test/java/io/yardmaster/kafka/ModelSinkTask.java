package io.yardmaster.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;

/**
 * Stands in for Doris's Kafka connector, for a topic with one partition. It has the behaviors that
 * decide whether rows are lost: a failed load discards the buffer, only the last batch is delivered
 * again, and with {@code exactly_once} it skips the offsets of visible labels.
 */
public final class ModelSinkTask extends SinkTask {
  static final String DATABASE = "kafka";
  static final int BUFFER_RECORD_COUNT = 50_000;
  private static final String SEPARATOR = "__KC_";

  private final List<SinkRecord> buffer = new ArrayList<>();
  private final List<Long> precommittedIds = new ArrayList<>();
  private Map<String, String> settings = Map.of();
  private long processedOffset = -1;
  private long loadedOffset = -1;

  @Override
  public void start(Map<String, String> settings) {
    this.settings = settings;
    if (getSetting("delivery.guarantee").equals("exactly_once")) {
      processedOffset =
          createClient()
              .executeSql(
                  "SHOW TRANSACTION FROM %s WHERE LABEL LIKE '%s%%'"
                      .formatted(DATABASE, getTopic() + SEPARATOR))
              .stream()
              .filter(row -> Objects.equals(row.get("TransactionStatus"), "VISIBLE"))
              .mapToLong(
                  row ->
                      Long.parseLong(
                          Splitter.on(SEPARATOR)
                              .splitToList(requireNonNull(row.get("Label")))
                              .get(1)))
              .max()
              .orElse(-1);
    }
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    for (SinkRecord record : records) {
      if (record.kafkaOffset() > processedOffset) {
        buffer.add(record);
        if (buffer.size() == BUFFER_RECORD_COUNT) {
          loadBuffer();
        }
        processedOffset = record.kafkaOffset();
      }
    }
    if (records.isEmpty() && !buffer.isEmpty()) {
      loadBuffer();
    }
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> currentOffsets) {
    for (long txnId : precommittedIds) {
      requireSuccess(createClient().finishTwoPhaseLoad(DATABASE, txnId, "commit"), "status");
    }
    precommittedIds.clear();
    return Map.of(new TopicPartition(getTopic(), 0), new OffsetAndMetadata(loadedOffset + 1));
  }

  @Override
  public void stop() {}

  @Override
  public String version() {
    return "1";
  }

  private void loadBuffer() {
    long lastOffset = buffer.getLast().kafkaOffset();
    String body =
        buffer.stream().map(record -> (String) record.value()).collect(Collectors.joining("\n"));
    buffer.clear();
    String label = getTopic() + SEPARATOR + lastOffset + SEPARATOR + System.currentTimeMillis();
    JsonNode reply =
        createClient()
            .sendStreamLoad(
                DATABASE,
                getTopic(),
                Map.of(
                    "label",
                    label,
                    "format",
                    "json",
                    "read_json_by_line",
                    "true",
                    "two_phase_commit",
                    "true"),
                body);
    requireSuccess(reply, "Status");
    precommittedIds.add(reply.get("TxnId").asLong());
    loadedOffset = lastOffset;
  }

  private static void requireSuccess(JsonNode reply, String statusField) {
    if (!reply.path(statusField).asText().equals("Success")) {
      throw new RetriableException(reply.toString());
    }
  }

  private CoordinatorClient createClient() {
    return new CoordinatorClient(getSetting("mysql.address"), getSetting("http.address"));
  }

  /** It is also the table's name. */
  private String getTopic() {
    return getSetting("topics");
  }

  private String getSetting(String name) {
    return requireNonNull(settings.get(name), name);
  }
}
