package io.yardmaster.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Optional;

/**
 * Prevents cross-site request forgery. A browser adds its cached Basic credentials to a request
 * from any page, and names that page's origin in headers that other clients do not send.
 */
final class CrossOriginCheck {
  private CrossOriginCheck() {}

  /**
   * Returns a refusal if a page of another origin sent {@code call}, unless it changes no state.
   */
  static Optional<HttpReply> findRefusal(HttpMethod method, HttpCall call) {
    if (method.equals(HttpMethod.GET) || !isCrossOrigin(call)) {
      return Optional.empty();
    }
    return Optional.of(
        HttpReply.ofEnvelope(
            403,
            403,
            "Forbidden",
            "Cross-origin requests cannot use method=%s: origin=%s"
                .formatted(method, call.findHeader("origin").orElse("unknown"))));
  }

  /** Prefers the browser's own comparison, because a reverse proxy may rewrite the Host header. */
  private static boolean isCrossOrigin(HttpCall call) {
    String host = call.findHeader("host").orElse("");
    return call.findHeader("sec-fetch-site")
        .map(site -> !site.equals("same-origin") && !site.equals("none"))
        .or(() -> call.findHeader("origin").map(origin -> !hasHost(origin, host)))
        .orElse(false);
  }

  private static boolean hasHost(String origin, String host) {
    return origin.equalsIgnoreCase("http://" + host) || origin.equalsIgnoreCase("https://" + host);
  }
}
