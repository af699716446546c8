package io.yardmaster.server.load;

import io.yardmaster.ingest.stream.HeaderReader;
import io.yardmaster.server.http.HttpCall;
import java.util.Optional;
import java.util.regex.Pattern;

/** The kinds of Stream Load clients, by the replies that they misread. */
enum LoadSender {
  KAFKA_CONNECTOR,

  /**
   * Vector, and Logstash with group_commit: any status but Success is retried without the label.
   */
  RETRIES_WITHOUT_LABEL,

  /**
   * Logstash: any status but Success is retried under the same random label, even if it is taken.
   */
  RETRIES_TAKEN_LABEL,
  OTHER;

  private static final String KAFKA_LABEL_SEPARATOR = "__KC_";
  private static final Pattern LOGSTASH_LABEL_SUFFIX =
      Pattern.compile("_\\d{8}_\\d{6}_\\d{3}_[-0-9a-f]{36}$");

  static LoadSender identifySender(HttpCall call) {
    if (call.findHeader("authorization").isEmpty()) {
      return OTHER;
    }
    String userAgent = call.findHeader("user-agent").orElse("");
    String label = findLabel(call).orElse("");
    // With group_commit these clients send no label, and only their HTTP library identifies them.
    boolean omitsLabel =
        label.isEmpty() && new HeaderReader(call.headers()).findText("group_commit").isPresent();
    if (isKafkaLabel(label) || (omitsLabel && userAgent.startsWith("Apache-HttpClient"))) {
      return KAFKA_CONNECTOR;
    }
    boolean usesRestClient = userAgent.startsWith("rest-client/");
    if (userAgent.startsWith("Vector/") || (omitsLabel && usesRestClient)) {
      return RETRIES_WITHOUT_LABEL;
    }
    return usesRestClient && LOGSTASH_LABEL_SUFFIX.matcher(label).find()
        ? RETRIES_TAKEN_LABEL
        : OTHER;
  }

  static boolean isKafkaLabel(String label) {
    return label.contains(KAFKA_LABEL_SEPARATOR);
  }

  static Optional<String> findLabel(HttpCall call) {
    return call.findHeader("label").filter(label -> !label.isEmpty());
  }
}
