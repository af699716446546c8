package io.yardmaster.server.load;

import com.google.common.base.Splitter;
import io.yardmaster.ingest.stream.HeaderReader;
import io.yardmaster.server.http.BasicAuthentication;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Answers the failed loads of Doris's Spark connector with an HTTP error. With status 200, it
 * reports a failure only by interrupting its task, which often succeeds before it notices that.
 *
 * <p>With {@code doris.sink.max-retries}, it repeats a failed batch from references to one reused
 * row. Each task attempt has its own HTTP client, so a cookie marks the attempt as failed, and its
 * further loads are refused. Spark then repeats the whole task.
 */
record SparkConnectorRoute(BasicAuthentication authentication, HttpRoute delegate)
    implements HttpRoute {
  /**
   * The stage, task attempt and partition as group 1, the time in milliseconds, and from 26.1.0 a
   * sequence number.
   */
  private static final Pattern LABEL_SUFFIX =
      Pattern.compile("((?:-\\d{1,19}){3})-\\d{13}(?:-\\d{1,19})?$");

  @Override
  public CompletionStage<HttpReply> handleCall(HttpCall call) throws IOException {
    if (!isSentBySpark(call)) {
      return delegate.handleCall(call);
    }
    Optional<String> failureCookie = findFailureCookie(call);
    if (failureCookie.filter(cookie -> hasCookie(call, cookie)).isPresent()) {
      return authentication.requireUser((retry, _) -> refuseRetry(retry)).handleCall(call);
    }
    return delegate.handleCall(call).thenApply(reply -> convertFailure(reply, failureCookie));
  }

  @Override
  public HttpReply adaptRejection(Map<String, String> headers, HttpReply reply) {
    return delegate.adaptRejection(headers, reply);
  }

  /** Returns the cookie that marks the task attempt of {@code call} as failed. */
  private static Optional<String> findFailureCookie(HttpCall call) {
    return LoadSender.findLabel(call)
        .map(LABEL_SUFFIX::matcher)
        .filter(Matcher::find)
        .map(matcher -> "yardmaster_failed_attempt=task" + matcher.group(1));
  }

  private static boolean hasCookie(HttpCall call, String cookie) {
    return Splitter.on(';')
        .trimResults()
        .splitToList(call.findHeader("cookie").orElse(""))
        .contains(cookie);
  }

  private static CompletableFuture<HttpReply> refuseRetry(HttpCall call) throws IOException {
    // The task writes into a pipe, which nothing reads after a refusal before 100 Continue.
    call.body().transferTo(OutputStream.nullOutputStream());
    String message =
        "An earlier load of this Spark task failed; the executor's log has the cause. Its retry is refused because the connector repeats the wrong rows; set doris.sink.max-retries=0";
    return HttpReply.ofEnvelope(422, 1, "Fail", message).withStatus(422, message).toFuture();
  }

  private static boolean isSentBySpark(HttpCall call) {
    return call.findHeader("user-agent").orElse("").startsWith("Apache-HttpClient")
        && call.findHeader("content-type").orElse("").equals("text/plain; charset=UTF-8")
        && LoadSender.findLabel(call)
            .map(label -> LABEL_SUFFIX.matcher(label).find())
            .orElseGet(
                () ->
                    new HeaderReader(call.headers()).findText("group_commit").isPresent()
                        && call.findHeader("transfer-encoding").isPresent());
  }

  /** The connector logs only the status line of an HTTP error, so that carries the cause. */
  private static HttpReply convertFailure(HttpReply reply, Optional<String> failureCookie) {
    try {
      String status = reply.getJsonMember("Status");
      if (status.equals("Success") || status.equals("Publish Timeout")) {
        return reply;
      }
      HttpReply failure =
          reply.withStatus(
              reply.isRetryable() ? 503 : 422,
              reply.getJsonMember(status.isEmpty() ? "data" : "Message"));
      return failureCookie
          .map(cookie -> failure.withHeader("set-cookie", cookie + "; Path=/api"))
          .orElse(failure);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
