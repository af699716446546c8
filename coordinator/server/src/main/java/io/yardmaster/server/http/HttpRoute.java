package io.yardmaster.server.http;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** Answers the requests for one method and path pattern. */
@FunctionalInterface
public interface HttpRoute {
  /**
   * By default it runs on a virtual thread of its own, so it may block. The part of the request
   * body that is unread when the reply is ready is discarded. An exception becomes an HTTP 500.
   */
  CompletionStage<HttpReply> handleCall(HttpCall call) throws IOException;

  /** Returns the reply to a request that could not be decoded beyond {@code headers}. */
  default HttpReply adaptRejection(Map<String, String> headers, HttpReply reply) {
    return reply;
  }
}
