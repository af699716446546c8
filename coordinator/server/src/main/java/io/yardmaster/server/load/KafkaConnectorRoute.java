package io.yardmaster.server.load;

import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import java.io.IOException;
import java.util.concurrent.CompletionStage;

/**
 * Sends every reply to Doris's Kafka connector with the status 200. It reads no other reply, and
 * commits its offsets as if the rows were loaded, so the 503 of rule S5 would lose them.
 */
record KafkaConnectorRoute(HttpRoute loadRoute) implements HttpRoute {
  private static final String LABEL_SEPARATOR = "__KC_";

  @Override
  public CompletionStage<HttpReply> handleCall(HttpCall call) throws IOException {
    CompletionStage<HttpReply> reply = loadRoute.handleCall(call);
    return isFromConnector(call) ? reply.thenApply(original -> original.withStatus(200)) : reply;
  }

  /** With group_commit the connector sends no label, and only its HTTP library identifies it. */
  private static boolean isFromConnector(HttpCall call) {
    return call.findHeader("authorization").isPresent()
        && call.findHeader("label")
            .map(label -> label.contains(LABEL_SEPARATOR))
            .orElseGet(
                () ->
                    call.findHeader("group_commit").isPresent()
                        && call.findHeader("user-agent")
                            .orElse("")
                            .startsWith("Apache-HttpClient"));
  }
}
