package io.yardmaster.server.load;

import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionStage;
import java.util.regex.Pattern;

/**
 * Answers the failed loads of Doris's Spark connector with an HTTP error. With status 200, it
 * reports a failure only by interrupting its task, which often succeeds before it notices that.
 */
record SparkConnectorRoute(HttpRoute delegate) implements HttpRoute {
  /** The stage, task attempt, partition and time in milliseconds. */
  private static final Pattern LABEL_SUFFIX = Pattern.compile("(-\\d{1,19}){3}-\\d{13}$");

  @Override
  public CompletionStage<HttpReply> handleCall(HttpCall call) throws IOException {
    CompletionStage<HttpReply> reply = delegate.handleCall(call);
    return isSentBySpark(call) ? reply.thenApply(SparkConnectorRoute::convertFailure) : reply;
  }

  private static boolean isSentBySpark(HttpCall call) {
    return call.findHeader("user-agent").orElse("").startsWith("Apache-HttpClient")
        && call.findHeader("content-type").orElse("").equals("text/plain; charset=UTF-8")
        && LoadSender.findLabel(call)
            .map(label -> LABEL_SUFFIX.matcher(label).find())
            .orElseGet(
                () ->
                    call.findHeader("group_commit").isPresent()
                        && call.findHeader("transfer-encoding").isPresent());
  }

  /** The connector logs only the status line of an HTTP error, so that carries the cause. */
  private static HttpReply convertFailure(HttpReply reply) {
    try {
      String status = reply.getJsonMember("Status");
      if (status.equals("Success") || status.equals("Publish Timeout")) {
        return reply;
      }
      return reply.withStatus(
          reply.isRetryable() ? 503 : 422,
          reply.getJsonMember(status.isEmpty() ? "data" : "Message"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
