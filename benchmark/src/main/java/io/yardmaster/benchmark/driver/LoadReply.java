package io.yardmaster.benchmark.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** What one attempt of a load learned. Only a success has {@code microsByPhase}. */
record LoadReply(
    Outcome outcome, long transactionId, String message, Map<String, Long> microsByPhase) {
  private static final String PHASE_SUFFIX = "TimeUs";
  private static final ObjectMapper JSON = new ObjectMapper();

  enum Outcome {
    /** This attempt is visible. */
    SUCCESS,
    /** The label is visible, by this attempt or another. */
    FINISHED,
    /** Another attempt holds the label and has not finished. */
    RUNNING,
    /** Another attempt has pre-committed the label. */
    PRECOMMITTED,
    /** This attempt will never take effect. */
    REFUSED,
    /** The coordinator answered that this attempt may still become visible. */
    PENDING,
    /** The connection broke or timed out after the request was sent. */
    UNANSWERED,
    /** No connection could be opened. */
    NOT_SENT
  }

  LoadReply(Outcome outcome) {
    this(outcome, 0, "");
  }

  LoadReply(Outcome outcome, long transactionId, String message) {
    this(outcome, transactionId, message, Map.of());
  }

  private static Map<String, Long> parsePhases(JsonNode reply) {
    Map<String, Long> microsByPhase = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> field : reply.properties()) {
      if (field.getKey().endsWith(PHASE_SUFFIX)) {
        microsByPhase.put(
            Ascii.toLowerCase(field.getKey().replace(PHASE_SUFFIX, "")), field.getValue().asLong());
      }
    }
    return microsByPhase;
  }

  static LoadReply parseResponse(int httpStatus, byte[] body) {
    JsonNode reply;
    try {
      reply = JSON.readTree(body);
    } catch (IOException e) {
      reply = JSON.missingNode();
    }
    if (reply.path("state").asText().equals("VISIBLE")) {
      return new LoadReply(Outcome.FINISHED); // The reply to the second phase.
    }
    return switch (httpStatus == 200 ? reply.path("Status").asText() : "") {
      case "Success" ->
          new LoadReply(Outcome.SUCCESS, reply.path("TxnId").asLong(), "", parsePhases(reply));
      case "Label Already Exists" ->
          new LoadReply(
              switch (reply.path("ExistingJobStatus").asText()) {
                case "FINISHED" -> Outcome.FINISHED;
                case "PRECOMMITTED" -> Outcome.PRECOMMITTED;
                default -> Outcome.RUNNING;
              });
      case "Fail" -> new LoadReply(Outcome.REFUSED, 0, "Fail: " + reply.path("Message").asText());
      case "Publish Timeout" -> new LoadReply(Outcome.PENDING, 0, "Publish Timeout");
      default ->
          new LoadReply(
              Outcome.PENDING,
              0,
              "HTTP %d: %s".formatted(httpStatus, reply.path("Message").asText(reply.toString())));
    };
  }
}
